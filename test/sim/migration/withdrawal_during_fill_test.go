package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// countEarlyMisses withdraws contents, and returns how many are NOT_FOUND before their expiry once v1 is complete.
func countEarlyMisses(n *simtest.Network, contents [][]byte) (missCount int) {
	n.T.Helper()
	n.WithdrawAtExpiry(n.NewClient, contents)
	if n.Run(5 * time.Second); n.CountLapsed(simtest.OldVersion, contents) == 0 {
		n.T.Fatal("v1 has all withdrawn ids, expected an unfinished fill")
	}
	waitForCompleteV1(n)
	for _, content := range contents {
		if n.OldClient.Find(content).Outcome == lookup.NotFound && n.GetStoredExpiry(simtest.NewVersion, content).After(n.Now()) {
			missCount++
		}
	}
	return missCount
}

func TestRecordWithdrawnDuringAFillOfV1IsFoundUntilItsExpiry(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
	contents := startFillAtRate(n, n.NewClient, simtest.OldVersion, 0)[:100]
	n.Run(n.Config.ReannounceInterval / 2)
	missCount := countEarlyMisses(n, contents)
	if missCount > 0 {
		t.Errorf("%d of %d withdrawn ids are NOT_FOUND before their expiry", missCount, len(contents))
	}
}
