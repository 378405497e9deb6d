package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

// countEarlyMisses withdraws contents, and returns how many are NOT_FOUND before their expiry once v1 is complete.
func (n *network) countEarlyMisses(contents [][]byte) (missCount int) {
	n.t.Helper()
	n.withdraw(n.newClient, contents)
	if n.Run(5 * time.Second); n.countLapsed(oldVersion, contents) == 0 {
		n.t.Fatal("v1 has all withdrawn ids, expected an unfinished fill")
	}
	n.waitForCompleteV1()
	for _, content := range contents {
		if n.oldClient.Find(content).Outcome == lookup.NotFound && n.getStoredExpiry(newVersion, content).After(n.Now()) {
			missCount++
		}
	}
	return missCount
}

func TestRecordWithdrawnDuringAFillOfV1IsFoundUntilItsExpiry(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(10*time.Minute, 270*time.Second))
	contents := n.startFillAtRate(n.newClient, oldVersion, 0)[:100]
	n.Run(n.Config.ReannounceInterval / 2)
	missCount := n.countEarlyMisses(contents)
	if missCount > 0 {
		t.Errorf("%d of %d withdrawn ids are NOT_FOUND before their expiry", missCount, len(contents))
	}
}
