package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each wave takes the closest replicas, so the third leaves 3 of the first 20.
func TestRepeatedLossOfAThirdOfAReplicaSetNeedsNoWaiver(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 39)
	absent := n.NewContents(1)
	for _, count := range []int{5, 6, 6} {
		simtest.Crash(n.GetReplicas(simtest.OldVersion, absent[0])[:count]...)
		n.Run(15 * time.Second)
	}
	n.Run(removalDelay)
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(time.Minute)
	n.ExpectAbsent(absent, n.OldClient)
}

func TestLossOfFifteenReplicasBlocksAbsenceOnlyUntilTheyAreDeclaredCrashed(t *testing.T) {
	n := simtest.NewNetwork(t, 36, 0)
	absent := n.NewContents(1)
	simtest.Crash(n.GetReplicas(simtest.OldVersion, absent[0])[:15]...)
	n.Run(3 * n.Config.MembershipLease)
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	result := n.OldClient.Find(absent[0])
	n.MustExecute(policy.CommandWaive)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(absent, n.OldClient)
	knownbug.ExpectFailure(t, 16, func(t testing.TB) {
		if result.Outcome != lookup.NotFound {
			t.Errorf("before the waiver the lookup ended %s, expected %s", result.Outcome, lookup.NotFound)
		}
	})
}

// The 5 surviving replicas have the same stores as if the content were absent.
func TestStoredRecordOnFifteenReplicasThatAreDeclaredCrashedIsNotReportedMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 36, 0)
	content := n.NewContents(1)[0]
	replicas := n.GetReplicas(simtest.OldVersion, content)
	n.Partition(replicas[15:])
	if results, err := n.OldClient.Provide(content); err != nil || !results[0].IsStored {
		t.Fatalf("the announce returned %+v and %v, expected STORED", results, err)
	}
	simtest.Crash(replicas[:15]...)
	n.OldClient.Crash()
	n.Heal()
	n.Run(3 * n.Config.MembershipLease)
	for _, step := range []struct {
		command  policy.CommandKind
		expected lookup.Outcome
	}{{policy.CommandDeclareCrashed, lookup.Unavailable}, {policy.CommandWaive, lookup.NotFound}} {
		n.MustExecute(step.command)
		n.Run(3 * n.Config.MembershipLease)
		if result := replicas[15].Find(content); result.Outcome != step.expected {
			t.Errorf("after command %v the lookup ended %s, expected %s", step.command, result.Outcome, step.expected)
		}
	}
}
