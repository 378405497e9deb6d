// Package confirm decides whether the replies to a write confirm a record in one keyspace.
// A record is STORED once every required keyspace has confirmed it.
//
// The package does no I/O, and reads no clock, timeout or window, so pacing, batching and retries
// cannot change a verdict. Its callers must give a Tally at most one reply of each server, and
// only replies to requests under one view. In return, with F as the fault count:
//
//  1. At most F replicas of the view lack a confirmed record, so any F+1 of them have it.
//  2. A confirmed record has at least 3 holders, so every absence quorum includes one.
//  3. Three of its holders are settled, so an absence quorum under an older view includes one too.
//  4. A split does not lower the quorum: suspects count as replicas that do not reply.
//  5. A further reply never revokes a confirmation.
//  6. Nothing is confirmed without a view.
package confirm

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
)

// Tally counts the servers that have made some records durable.
type Tally struct{ HolderCount, acknowledgedCount, settledCount int }

// Add counts the receipt of one more server.
func (t *Tally) Add(isAcknowledged, isSettled bool) {
	t.HolderCount++
	if isAcknowledged {
		t.acknowledgedCount++
	}
	if isSettled {
		t.settledCount++
	}
}

// SubtractRefusals returns the tally of a record that refusalCount of the counted servers have
// refused. It assumes that those were acknowledged and settled, which errs towards unconfirmed.
func (t Tally) SubtractRefusals(refusalCount int) Tally {
	return Tally{t.HolderCount - refusalCount, t.acknowledgedCount - refusalCount, t.settledCount - refusalCount}
}

// Rule is the write quorum of one view. A Rule without members confirms nothing.
type Rule struct {
	Quorums quorum.Rules
	// MemberCount and SuspectCount are those of the view.
	MemberCount, SuspectCount int
}

// GetWriteQuorum returns the acknowledgements that a confirmation needs.
func (r Rule) GetWriteQuorum() int {
	return r.Quorums.GetWriteQuorum(min(r.MemberCount+r.SuspectCount, keyspace.ReplicaCount))
}

// IsConfirmed reports whether t confirms its records.
func (r Rule) IsConfirmed(t Tally) bool {
	return r.Quorums.IsConfirmed(min(r.MemberCount, keyspace.ReplicaCount), t.acknowledgedCount, t.settledCount) &&
		t.acknowledgedCount >= r.GetWriteQuorum()
}

// IsExtended takes the servers that acknowledged a lease, whether or not they hold its records. It reports whether
// 3 holders of any confirmed record are among them, although up to F of them may lack that record.
func (r Rule) IsExtended(t Tally) bool {
	return r.IsConfirmed(t) && t.acknowledgedCount >= r.Quorums.GetMinMemberCount()
}

// HasReachedAll reports whether every server has acknowledged, in a view that has too few for IsConfirmed and no suspect.
// That confirms no record, but leaves no holder without a lease or a withdrawal.
func (r Rule) HasReachedAll(t Tally) bool {
	return r.MemberCount > 0 && r.MemberCount < r.Quorums.GetMinMemberCount() && r.SuspectCount == 0 && t.acknowledgedCount >= r.MemberCount
}

// IsRaisedBySuspects reports whether suspects raise the quorum of a view that has enough members without them.
func (r Rule) IsRaisedBySuspects() bool {
	return r.SuspectCount > 0 && r.MemberCount < keyspace.ReplicaCount && r.MemberCount >= r.Quorums.GetMinMemberCount()
}
