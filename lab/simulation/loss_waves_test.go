package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
)

// Each wave takes the closest replicas, so the third leaves 3 of the first 20.
func TestRepeatedLossOfAThirdOfAReplicaSetNeedsNoWaiver(t *testing.T) {
	n := newSettledNetwork(t, 39)
	absent := n.newContents(1)
	for _, count := range []int{5, 6, 6} {
		crash(n.getReplicas(oldVersion, absent[0])[:count]...)
		n.Run(15 * time.Second)
	}
	n.Run(removalDelay)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(time.Minute)
	n.expectAbsent(absent, n.oldClient)
}

func TestLossOfFifteenReplicasBlocksAbsenceOnlyUntilTheyAreDeclaredCrashed(t *testing.T) {
	n := newNetwork(t, 36, 0)
	absent := n.newContents(1)
	crash(n.getReplicas(oldVersion, absent[0])[:15]...)
	n.Run(3 * n.Config.MembershipLease)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	result := n.oldClient.Find(absent[0])
	n.execute(policy.CommandWaive)
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(absent, n.oldClient)
	knownbug.ExpectFailure(t, 16, func(t testing.TB) {
		if result.Outcome != lookup.NotFound {
			t.Errorf("before the waiver the lookup ended %s, expected %s", result.Outcome, lookup.NotFound)
		}
	})
}

// The 5 surviving replicas have the same stores as if the content were absent.
func TestStoredRecordOnFifteenReplicasThatAreDeclaredCrashedIsNotReportedMissing(t *testing.T) {
	n := newNetwork(t, 36, 0)
	content := n.newContents(1)[0]
	replicas := n.getReplicas(oldVersion, content)
	n.Partition(replicas[15:])
	if results, err := n.oldClient.Provide(content); err != nil || !results[0].IsStored {
		t.Fatalf("the announce returned %+v and %v, expected STORED", results, err)
	}
	crash(replicas[:15]...)
	n.oldClient.Crash()
	n.Heal()
	n.Run(3 * n.Config.MembershipLease)
	for _, step := range []struct {
		command  policy.CommandKind
		expected lookup.Outcome
	}{{policy.CommandDeclareCrashed, lookup.Unavailable}, {policy.CommandWaive, lookup.NotFound}} {
		n.execute(step.command)
		n.Run(3 * n.Config.MembershipLease)
		if result := replicas[15].Find(content); result.Outcome != step.expected {
			t.Errorf("after command %v the lookup ended %s, expected %s", step.command, result.Outcome, step.expected)
		}
	}
}
