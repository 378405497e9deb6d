package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestStoppedProviderLapsesInBothKeyspacesTogetherAfterARaisedLifetime(t *testing.T) {
	const formerLifetime = 80 * time.Second
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(formerLifetime, 36*time.Second))
	content := n.Store(n.OldClient, 1)[0]
	n.WaitForPhase("prefer-new")
	n.Run(formerLifetime)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=1h", "reannounce_interval=36s"))
	getDifference := func() time.Duration {
		return n.GetStoredExpiry(simtest.OldVersion, content).Sub(n.GetStoredExpiry(simtest.NewVersion, content)).Abs()
	}
	n.RunUntil(n.Config.ReannounceInterval, func() bool { return getDifference() > formerLifetime })
	n.OldClient.Crash()
	n.ExpectOutcome(n.NewClient, content, lookup.Found)
	knownbug.ExpectFailure(t, 11, func(t testing.TB) {
		if difference := getDifference(); difference > n.Config.ReannounceInterval {
			t.Errorf("the expiries in v1 and v2 differ by %v, expected at most %v", difference, n.Config.ReannounceInterval)
		}
	})
}
