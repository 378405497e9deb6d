package quorum

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestIndirectPullsStandForAtMostFaultCountSources(t *testing.T) {
	rules := Rules{FaultCount: 5}
	for _, testCase := range []struct {
		indirectCount, unpulledCount int
		isVerified                   bool
	}{{0, 0, true}, {5, 0, true}, {6, 0, false}, {0, 1, false}, {1, 1, false}} {
		evidence := PullEvidence{Rules: rules, ReplicaCount: keyspace.ReplicaCount}
		for index := range keyspace.ReplicaCount - 1 {
			evidence.Pulls = append(evidence.Pulls, Pull{
				ReplicaKeys: keyspace.FullSet(), RequiredKeys: keyspace.FullSet(),
				IndirectKeys: selectKeys(index < testCase.indirectCount), PulledKeys: selectKeys(index >= testCase.indirectCount+testCase.unpulledCount),
			})
		}
		if isVerified := !evidence.SelectVerified(keyspace.FullSet(), 1).IsEmpty(); isVerified != testCase.isVerified {
			t.Errorf("%+v: the keys are verified: %t", testCase, isVerified)
		}
	}
}
