package confirm

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestIntentVerdictsSatisfyTheInvariants(t *testing.T) {
	visitTallies(func(rule Rule, replies Tally) {
		tally, replicaCount := rule.NewIntentTally(time.Second), min(rule.MemberCount, keyspace.ReplicaCount)
		verdict := tally.GetVerdict()
		for index := range replicaCount {
			rank := replicaCount - 1 - index // the failures come first
			tally.Add(rank < replies.acknowledgedCount, rank < replies.settledCount, 0)
			if verdict != IntentPending && tally.GetVerdict() != verdict {
				t.Fatalf("%+v with %+v: result %d changed the verdict %d to %d", rule, replies, index, verdict, tally.GetVerdict())
			}
			verdict = tally.GetVerdict()
		}
		meetsSources := replicaCount-replies.acknowledgedCount < rule.Quorums.GetFilterSourceQuorum(replicaCount) && 2*replies.acknowledgedCount > replicaCount
		meetsReaders := replicaCount-replies.settledCount < rule.Quorums.GetFilterAbsenceQuorum(replicaCount)
		if verdict == IntentPending || (verdict == IntentConfirmed) != (meetsSources && meetsReaders) {
			t.Fatalf("%+v with %+v has the verdict %d; intersects sources: %t, intersects readers: %t", rule, replies, verdict, meetsSources, meetsReaders)
		}
	})
}

func TestLateRequestConfirmsNoIntent(t *testing.T) {
	for lastDelay, expected := range map[time.Duration]IntentVerdict{time.Second - 1: IntentConfirmed, time.Second: IntentPending} {
		tally := Rule{MemberCount: keyspace.ReplicaCount}.NewIntentTally(time.Second)
		for range keyspace.ReplicaCount / 2 {
			tally.Add(true, true, 0)
		}
		if tally.Add(true, true, lastDelay); tally.GetVerdict() != expected {
			t.Errorf("with a last request after %v the verdict is %d, expected %d", lastDelay, tally.GetVerdict(), expected)
		}
	}
}
