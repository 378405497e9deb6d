package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

// The fill of v2 takes about two lifetimes at this rate.
func TestRecordsOutlastAFillThatIsSlowerThanTheirLeases(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(12_000, 1)
	n.moveToNewOnly()
	n.Run(n.Config.RecordLifetime)
	missingCount := 0
	for _, content := range contents[:50] {
		if n.expectOutcome(n.newClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			missingCount++
		}
	}
	knownbug.ExpectFailure(t, 202, func(t testing.TB) {
		if missingCount > 0 {
			t.Errorf("%d of 50 ids of a running provider are NOT_FOUND", missingCount)
		}
	})
}
