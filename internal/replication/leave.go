package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// departure is the work that overlapping calls of Leave share. It goes on until it
// is complete or refused, or its last call has timed out.
type departure struct {
	isPermanent bool
	isComplete  bool
	// timeout is that of the first call.
	timeout time.Duration
	// missingStep is what a call that times out reports.
	missingStep string
	calls       []*leaveCall
}

type leaveCall struct {
	cancelTimeout func()
	done          func(error)
}

// Leave removes the server from the keyspace and waits until so many replicas have
// its records that no copy is urgent. A permanent leave waits for an absence quorum;
// if all its calls fail, the server is a member again. Any other leave ends a permanent
// one that is in progress, and is never reversed.
func (h *Holder) Leave(isPermanent bool, timeout time.Duration, done func(error)) {
	previous, errStopping := h.departure, fmt.Errorf("keyspace %d: the server is stopping", h.version)
	switch {
	case previous != nil && isPermanent && !previous.isPermanent:
		done(errStopping)
		return
	case previous != nil && previous.isComplete:
		done(nil)
		return
	case previous == nil || len(previous.calls) == 0 || previous.isPermanent != isPermanent:
		h.departure = &departure{isPermanent: isPermanent, timeout: timeout, missingStep: "no coordinator confirmed the departure"}
	}
	d, call := h.departure, &leaveCall{done: done}
	d.calls = append(d.calls, call)
	call.cancelTimeout = h.Router.AfterFunc(timeout, func() {
		err := fmt.Errorf("keyspace %d: %s within %v", h.version, d.missingStep, timeout)
		if len(d.calls) == 1 {
			h.endDeparture(d, err)
			return
		}
		d.calls = slices.DeleteFunc(d.calls, func(other *leaveCall) bool { return other == call })
		done(fmt.Errorf("%w; another call is still waiting for that", err))
	})
	if d == previous {
		return
	}
	if previous != nil {
		h.endDeparture(previous, errStopping)
	}
	h.Member.Leave(isPermanent, func(err error) {
		fail := func() { h.endDeparture(d, fmt.Errorf("leave keyspace %d: %w", h.version, err)) }
		switch {
		case err != nil && isPermanent:
			fail()
		case err != nil:
			d.missingStep = "the remaining replicas did not take this server's records"
			h.pushToSurvivors(timeout, fail)
		default:
			d.missingStep = "the successors did not take over this server's records"
			h.handOffAllKeys(d)
		}
	})
	h.Router.AfterFunc(timeout/2, func() { // the coordinators or the successors may never answer
		if len(d.calls) > 0 && !isPermanent {
			h.pushToSurvivors(timeout, func() {})
		}
	})
}

// endDeparture answers the calls of d, unless it has ended.
func (h *Holder) endDeparture(d *departure, err error) {
	calls := d.calls
	if len(calls) == 0 {
		return
	}
	if d.calls, d.isComplete = nil, err == nil; err != nil && d.isPermanent && h.departure == d {
		h.departure = nil
		h.Member.Rejoin()
	}
	for _, call := range calls {
		call.cancelTimeout()
		call.done(err)
	}
}

// handOffAllKeys completes d once replicas have every record that no earlier handoff has
// passed on. The server may be the last source of its former keys, so those need as many
// replicas as its own. The three parts run at once, so that a slow region delays no other.
func (h *Holder) handOffAllKeys(d *departure) {
	// The credential is the last view that listed the server, even if it has left already.
	ownKeys := h.Member.GetKeysIn(h.Member.GetCredential())
	formerKeys := h.Member.GetCoveredKeys().Subtract(ownKeys)
	remainingCount := 3
	finish := func() {
		remainingCount--
		switch v := h.Member.GetView(); {
		case remainingCount > 0:
		case v != nil && v.GetReplicaCount() < h.Router.Network.GetQuorums().GetSourceQuorum():
			h.pushToSurvivors(d.timeout, func() { h.endDeparture(d, nil) })
		default:
			h.endDeparture(d, nil)
		}
	}
	if !h.selectHoldsBeyondView(ownKeys).IsEmpty() { // the successors' copies must still reach this server
		remainingCount++
		h.Router.AfterFunc(min(h.Router.Network.RequestTimeout, d.timeout/4), finish)
	}
	h.handOffGoal(d, ownKeys, finish)
	h.handOffGoal(d, formerKeys, finish)
	h.handOffStrays(d, keyspace.FullSet().Subtract(ownKeys).Subtract(formerKeys), finish)
}

// handOffGoal runs done once enough replicas of each key in goal have caught up, unless d ends first.
func (h *Holder) handOffGoal(d *departure, goal keyspace.Set, done func()) {
	if len(d.calls) == 0 {
		return
	}
	t := &transfer{holder: h, remaining: goal, goal: goal, sampleCount: h.getUrgentCount() + 1 + quorum.SpareCount}
	if t.isUrgent = d.isPermanent || !h.selectHoldsBeyondView(goal).IsEmpty(); t.isUrgent {
		t.sampleCount = keyspace.ReplicaCount
	}
	t.getQuorum = func(v *view.View) int {
		count := min(v.GetReplicaCount(), h.Router.Network.GetQuorums().GetAbsenceQuorum(v.GetReplicaCount()))
		if d.isPermanent {
			return count
		}
		return min(count, h.getUrgentCount()+1)
	}
	t.done = func(transferred keyspace.Set) {
		if goal = goal.Subtract(transferred); goal.IsEmpty() {
			done()
		} else {
			h.Router.AfterFunc(2*h.Router.GetHedgeDelay(), func() { h.handOffGoal(d, goal, done) })
		}
	}
	t.visitNextRegion()
}

// handOffStrays runs done once a stray quorum has each record in keys, unless d ends first.
func (h *Holder) handOffStrays(d *departure, keys keyspace.Set, done func()) {
	if len(d.calls) == 0 {
		return
	}
	strayQuorum := h.Router.Network.GetQuorums().GetStrayQuorum()
	t := &transfer{holder: h, remaining: keys, sampleCount: strayQuorum, isUrgent: d.isPermanent}
	t.getQuorum = func(v *view.View) int { return min(v.GetReplicaCount(), strayQuorum) }
	t.pushRecords(func(remaining keyspace.Set) {
		if remaining.IsEmpty() {
			done()
		} else {
			h.Router.AfterFunc(2*h.Router.GetHedgeDelay(), func() { h.handOffStrays(d, remaining, done) })
		}
	})
}

// pushRecords makes one pass, and returns the keys that need another. They are empty
// if the store has no record in the keys that were not transferred.
func (t *transfer) pushRecords(done func(remaining keyspace.Set)) {
	h, keys := t.holder, t.remaining
	t.done = func(transferred keyspace.Set) {
		local, hasRecords := h.newSelection(keys.Subtract(transferred), h.Router.GetRetentionCutoff()), false
		var err error
		h.Router.Offload(func() {
			err = local.scan(record.Range{}, func(*record.Record) bool { hasRecords = true; return false })
		}, func() {
			if err == nil && !hasRecords {
				local.keys = keyspace.Set{}
			}
			done(local.keys)
		})
	}
	t.visitNextRegion()
}

// unlistedPush is the progress of pushOwnKeys.
type unlistedPush struct{ retryCount int }

// pushOwnKeys follows the loss of the listing, as to a full disk. No reader asks this server
// any more, but it can still pass on the records that few other replicas have. It
// tries until it has, or holds a lease again.
func (h *Holder) pushOwnKeys() {
	if h.unlistedPush != nil {
		return
	}
	state := &unlistedPush{}
	h.unlistedPush = state
	var push func(keys keyspace.Set)
	push = func(keys keyspace.Set) {
		t := &transfer{holder: h, remaining: keys, sampleCount: quorum.MinHolderCount, isObsolete: func() bool { return h.unlistedPush != state }}
		t.getQuorum = func(v *view.View) int { return min(v.GetReplicaCount(), quorum.MinHolderCount) }
		t.pushRecords(func(remaining keyspace.Set) {
			h.Router.AfterFunc(flow.GetBackoff(h.Router.GetHedgeDelay(), h.Router.Network.MembershipLease, state.retryCount), func() {
				if state.retryCount++; !remaining.IsEmpty() && h.unlistedPush == state && !h.Member.HasLeft() {
					push(remaining)
				}
			})
		})
	}
	push(keyspace.FullSet())
}
