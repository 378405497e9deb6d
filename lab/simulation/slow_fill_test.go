package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
)

func (n *network) countNotFound(contents [][]byte) (missingCount int) {
	for _, content := range contents {
		if n.expectOutcome(n.newClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			missingCount++
		}
	}
	return missingCount
}

// The fill of v2 takes about two lifetimes at this rate.
func TestRecordsOutlastAFillThatIsSlowerThanTheirLeases(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(12_000, 1)
	n.moveToNewOnly()
	n.Run(n.Config.RecordLifetime)
	missingCount := n.countNotFound(contents[:50])
	knownbug.ExpectFailure(t, 202, func(t testing.TB) {
		if missingCount > 0 {
			t.Errorf("%d of 50 ids of a running provider are NOT_FOUND", missingCount)
		}
	})
}

func TestOldProviderRenewsV2UntilItHasFilledV1(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(5_000, 1)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(phase)
	}
	n.execute(policy.CommandResumeOldWrites)
	n.Run(n.Config.RecordLifetime + 5*time.Second)
	if unfilledCount, missingCount := n.countLapsed(oldVersion, contents), n.countNotFound(contents[:50]); unfilledCount == 0 || missingCount > 0 {
		t.Errorf("%d of 50 ids are NOT_FOUND while v1 lacks %d, expected none during an unfinished fill", missingCount, unfilledCount)
	}
	n.Run(16 * n.Config.RecordLifetime)
	if unfilledCount, lapsedCount := n.countLapsed(oldVersion, contents), n.countLapsed(newVersion, contents); unfilledCount > 0 || lapsedCount != len(contents) {
		t.Errorf("v1 lacks %d ids and v2 lacks %d, expected 0 and %d", unfilledCount, lapsedCount, len(contents))
	}
}

func TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(5_000, 1)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(phase)
	}
	n.execute(policy.CommandResumeOldWrites)
	n.Run(n.Config.GetHorizon() + 15*time.Second)
	newMissingCount, oldMissingCount := n.countNotFound(contents[:50]), 0
	for _, content := range contents[:50] {
		if n.expectOutcome(n.oldClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			oldMissingCount++
		}
	}
	knownbug.ExpectFailure(t, 202, func(t testing.TB) {
		if oldMissingCount > 0 || newMissingCount > 0 {
			t.Errorf("of 50 ids of a running provider, %d are NOT_FOUND for an old reader and %d for a new one", oldMissingCount, newMissingCount)
		}
	})
}
