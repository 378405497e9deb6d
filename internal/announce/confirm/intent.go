package confirm

import (
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// IntentTally decides whether the replies to one intent make its expiry the deadline of the keys of one
// replica set. Its caller must add at most one result of each replica, under the view of its Rule. In return:
//
//  1. A majority of the replicas have synced the entries, so every filter source quorum includes one.
//  2. Enough of them are settled that a filter absence quorum under an older view includes one too.
//  3. They acknowledged requests that were sent within one maxSendDelay.
//  4. A further result never revokes a confirmation.
type IntentTally struct {
	rule         Rule
	maxSendDelay time.Duration
	tally        Tally
}

// NewIntentTally returns a tally without results. maxSendDelay is the membership lease, within which
// a replica that is restored from a backup gets no filter coverage of the view.
func (r Rule) NewIntentTally(maxSendDelay time.Duration) IntentTally {
	return IntentTally{rule: r, maxSendDelay: maxSendDelay}
}

// Add counts the reply or failure of one more replica. sendDelay is from the intent's first request to the one that it answers.
func (t *IntentTally) Add(isAcknowledged, isSettled bool, sendDelay time.Duration) {
	if isAcknowledged && sendDelay < t.maxSendDelay {
		t.tally.Add(true, isSettled)
	}
}

// IsConfirmed is false for a Rule without members.
func (t *IntentTally) IsConfirmed() bool {
	return t.rule.Quorums.IsIntentConfirmed(min(t.rule.MemberCount, keyspace.ReplicaCount), t.tally.acknowledgedCount, t.tally.settledCount)
}
