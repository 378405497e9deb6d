package confirm

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

func TestIntentConfirmationsSatisfyTheInvariants(t *testing.T) {
	visitTallies(func(rule Rule, replies Tally) {
		tally, replicaCount := rule.NewIntentTally(time.Second), min(rule.MemberCount, keyspace.ReplicaCount)
		for index := range replicaCount {
			wasConfirmed := tally.IsConfirmed()
			if tally.Add(index < replies.acknowledgedCount, index < replies.settledCount, 0); wasConfirmed && !tally.IsConfirmed() {
				t.Fatalf("%+v with %+v: result %d revoked the confirmation", rule, replies, index)
			}
		}
		meetsSources := replicaCount-replies.acknowledgedCount < rule.Quorums.GetFilterSourceQuorum(replicaCount) && 2*replies.acknowledgedCount > replicaCount
		meetsReaders := replicaCount-replies.settledCount < rule.Quorums.GetFilterAbsenceQuorum(replicaCount)
		if tally.IsConfirmed() != (meetsSources && meetsReaders) {
			t.Fatalf("%+v with %+v is confirmed: %t; intersects sources: %t, intersects readers: %t", rule, replies, tally.IsConfirmed(), meetsSources, meetsReaders)
		}
	})
}

func TestLateRequestConfirmsNoIntent(t *testing.T) {
	for lastDelay, expected := range map[time.Duration]bool{time.Second - 1: true, time.Second: false} {
		tally := Rule{MemberCount: keyspace.ReplicaCount}.NewIntentTally(time.Second)
		for range keyspace.ReplicaCount / 2 {
			tally.Add(true, true, 0)
		}
		if tally.Add(true, true, lastDelay); tally.IsConfirmed() != expected {
			t.Errorf("with a last request after %v the intent is confirmed: %t, expected %t", lastDelay, tally.IsConfirmed(), expected)
		}
	}
}
