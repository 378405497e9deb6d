package quorum

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestFilterQuorumsIntersectEveryConfirmedIntent(t *testing.T) {
	for _, rules := range []Rules{{}, {HasSmallFilterQuorum: true}} {
		for count := 1; count <= keyspace.ReplicaCount; count++ {
			intentQuorum, sourceQuorum, absenceQuorum := rules.GetIntentQuorum(count), rules.GetFilterSourceQuorum(count), rules.GetFilterAbsenceQuorum(count)
			if intentQuorum+sourceQuorum <= count || sourceQuorum > FilterSourceQuorum || absenceQuorum < FilterSourceQuorum {
				t.Errorf("%+v gives %d replicas P = %d, Q = %d and R = %d", rules, count, intentQuorum, sourceQuorum, absenceQuorum)
			}
			for settledCount := range count + 1 {
				if isConfirmed := rules.IsIntentConfirmed(count, count, settledCount); isConfirmed != (settledCount+absenceQuorum > count) || rules.IsIntentConfirmed(count, intentQuorum-1, settledCount) {
					t.Errorf("under %+v, %d settled of %d replicas confirm an intent: %t, with R = %d", rules, settledCount, count, isConfirmed, absenceQuorum)
				}
			}
		}
	}
}
