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
//  4. A further result never changes a verdict other than IntentPending.
type IntentTally struct {
	rule         Rule
	maxSendDelay time.Duration
	resultCount  int
	tally        Tally
}

// IntentVerdict is the state of an IntentTally.
type IntentVerdict uint8

// The verdicts.
const (
	IntentPending IntentVerdict = iota
	IntentConfirmed
	// IntentFailed means that the outstanding results cannot confirm the intent.
	IntentFailed
)

// NewIntentTally returns a tally without results. maxSendDelay is the membership lease, within which
// a replica that is restored from a backup gets no filter coverage of the view.
func (r Rule) NewIntentTally(maxSendDelay time.Duration) IntentTally {
	return IntentTally{rule: r, maxSendDelay: maxSendDelay}
}

// Add counts the reply or failure of one more replica. sendDelay is from the intent's first request to the one that it answers.
func (t *IntentTally) Add(isAcknowledged, isSettled bool, sendDelay time.Duration) {
	if t.resultCount++; isAcknowledged && sendDelay < t.maxSendDelay {
		t.tally.Add(true, isSettled)
	}
}

// GetVerdict returns IntentFailed for a Rule without members.
func (t *IntentTally) GetVerdict() IntentVerdict {
	replicaCount := min(t.rule.MemberCount, keyspace.ReplicaCount)
	isConfirmedWith := func(addedCount int) bool {
		return t.rule.Quorums.IsIntentConfirmed(replicaCount, t.tally.acknowledgedCount+addedCount, t.tally.settledCount+addedCount)
	}
	switch {
	case isConfirmedWith(0):
		return IntentConfirmed
	case isConfirmedWith(replicaCount - t.resultCount):
		return IntentPending
	}
	return IntentFailed
}
