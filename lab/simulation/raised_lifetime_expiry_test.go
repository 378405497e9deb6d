package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

func TestStoppedProviderLapsesInBothKeyspacesTogetherAfterARaisedLifetime(t *testing.T) {
	const formerLifetime = 80 * time.Second
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(formerLifetime, 36*time.Second))
	content := n.store(n.oldClient, 1)[0]
	n.waitForPhase("prefer-new")
	n.Run(formerLifetime)
	n.configure(newChange(t, "record_lifetime=1h", "reannounce_interval=36s"))
	getDifference := func() time.Duration {
		return n.getStoredExpiry(oldVersion, content).Sub(n.getStoredExpiry(newVersion, content)).Abs()
	}
	n.RunUntil(n.Config.ReannounceInterval, func() bool { return getDifference() > formerLifetime })
	n.oldClient.Crash()
	n.expectOutcome(n.newClient, content, lookup.Found)
	knownbug.ExpectFailure(t, 11, func(t testing.TB) {
		if difference := getDifference(); difference > n.Config.ReannounceInterval {
			t.Errorf("the expiries in v1 and v2 differ by %v, expected at most %v", difference, n.Config.ReannounceInterval)
		}
	})
}
