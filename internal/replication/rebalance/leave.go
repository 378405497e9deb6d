package rebalance

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// The first values of departure.missingStep.
const (
	missingSpreadStep  = "too few other replicas took this server's records"
	missingRemovalStep = "no coordinator confirmed the departure"
)

// filterTimeoutCount is the request timeouts for which a departure waits for the key filters of its successors.
const filterTimeoutCount = 5

// departure is the work that overlapping calls of Leave share. It goes on until it
// is complete or refused, or its last call has timed out.
type departure struct {
	isPermanent bool
	isComplete  bool
	// startTime and timeout are those of the first call.
	startTime, timeout time.Duration
	// missingStep is what a call that times out reports.
	missingStep string
	calls       []*leaveCall
	// firstPutCount is that of the store before a first push under the lease, or nil if there was none.
	firstPutCount *uint64
}

type leaveCall struct {
	cancelTimeout func()
	done          func(error)
}

// Leave removes the server from the keyspace and waits until so many replicas have
// its records that no copy is urgent. A permanent leave waits for an absence quorum;
// if all its calls fail, the server is a member again. Any other leave ends a permanent
// one that is in progress, and is never reversed.
func (rb *Rebalancer) Leave(isPermanent bool, timeout time.Duration, done func(error)) {
	previous, errStopping := rb.departure, fmt.Errorf("keyspace %d: the server is stopping", rb.Version)
	switch {
	case previous != nil && isPermanent && !previous.isPermanent:
		done(errStopping)
		return
	case previous != nil && previous.isComplete:
		done(nil)
		return
	case previous == nil || len(previous.calls) == 0 || previous.isPermanent != isPermanent:
		rb.departure = &departure{startTime: rb.Router.Uptime(), isPermanent: isPermanent, timeout: timeout, missingStep: missingSpreadStep}
	}
	d, call := rb.departure, &leaveCall{done: done}
	d.calls = append(d.calls, call)
	call.cancelTimeout = rb.Router.AfterFunc(timeout, func() {
		err := fmt.Errorf("keyspace %d: %s within %v", rb.Version, d.missingStep, timeout)
		if len(d.calls) == 1 {
			rb.endDeparture(d, err)
			return
		}
		d.calls = slices.DeleteFunc(d.calls, func(other *leaveCall) bool { return other == call })
		done(fmt.Errorf("%w; another call is still waiting for that", err))
	})
	if d == previous {
		return
	}
	if previous != nil {
		rb.endDeparture(previous, errStopping)
	}
	rb.startDeparture(d)
}

// startDeparture makes the first push while the server still renews, so that a large store costs no lease.
func (rb *Rebalancer) startDeparture(d *departure) {
	hasGivenUpLease := false
	giveUpLease := func(isSpread bool) {
		if !hasGivenUpLease && len(d.calls) > 0 {
			hasGivenUpLease = true
			rb.leaveMembership(d, isSpread)
		}
	}
	rb.Router.AfterFunc(d.timeout/2, func() { // the replicas, the coordinators or the successors may never answer
		if len(d.calls) > 0 && !d.isPermanent {
			giveUpLease(false)
			rb.pushToSurvivors(d.timeout, func() {})
		}
	})
	switch {
	case d.isPermanent && rb.IsRedundant():
		giveUpLease(true)
	case rb.Member.IsLeased():
		d.firstPutCount = new(rb.Records.GetPutCount())
		rb.spreadBeforeLeave(d, false, giveUpLease)
	default:
		giveUpLease(false)
	}
}

// leaveMembership has the server removed, and then hands off. isSpread means that no spreadBeforeLeave
// is needed, unless a write has arrived since the first one began. That may have missed it.
func (rb *Rebalancer) leaveMembership(d *departure, isSpread bool) {
	isPermanent, timeout := d.isPermanent, d.timeout
	replicate := func(done func()) {
		remove := func() {
			d.missingStep = missingRemovalStep
			done()
		}
		finish := func(isComplete bool) {
			if isComplete {
				remove()
			} else {
				d.missingStep = missingSpreadStep
				rb.repeatSpreadBeforeLeave(d, remove)
			}
		}
		if isSpread && d.firstPutCount != nil && *d.firstPutCount != rb.Records.GetPutCount() {
			d.missingStep = missingSpreadStep
			rb.spreadBeforeLeave(d, false, finish)
		} else {
			finish(isSpread)
		}
	}
	d.missingStep = missingRemovalStep
	rb.Member.Leave(isPermanent, replicate, func(err error) {
		fail := func() { rb.endDeparture(d, fmt.Errorf("leave keyspace %d: %w", rb.Version, err)) }
		switch {
		case err != nil && isPermanent:
			fail()
		case err != nil:
			d.missingStep = "the remaining replicas did not take this server's records"
			rb.pushToSurvivors(timeout, fail)
		default:
			d.missingStep = "the successors did not take over this server's records"
			rb.handOffAllKeys(d)
		}
	})
}

// endDeparture answers the calls of d, unless it has ended.
func (rb *Rebalancer) endDeparture(d *departure, err error) {
	calls := d.calls
	if len(calls) == 0 {
		return
	}
	if d.calls, d.isComplete = nil, err == nil; err != nil && d.isPermanent && rb.departure == d {
		rb.departure = nil
		rb.Member.Rejoin()
	}
	for _, call := range calls {
		call.cancelTimeout()
		call.done(err)
	}
}

// handOffAllKeys completes d once replicas have every record that no earlier handoff has
// passed on. The server may be the last source of its former keys, so those need as many
// replicas as its own. The parts run at once, so that a slow region delays no other.
func (rb *Rebalancer) handOffAllKeys(d *departure) {
	// The credential is the last view that listed the server, even if it has left already.
	ownKeys := rb.Member.GetKeysIn(rb.Member.GetCredential())
	formerKeys := rb.Member.GetCoveredKeys().Subtract(ownKeys)
	remainingCount := 4
	finish := func() {
		remainingCount--
		switch v := rb.Member.GetView(); {
		case remainingCount > 0:
		case v != nil && v.GetReplicaCount() < rb.Router.Network.GetQuorums().GetSourceQuorum():
			rb.pushToSurvivors(d.timeout, func() { rb.endDeparture(d, nil) })
		default:
			rb.endDeparture(d, nil)
		}
	}
	if !rb.recovery.SelectHoldsBeyondView(ownKeys).IsEmpty() { // the successors' copies must still reach this server
		remainingCount++
		rb.Router.AfterFunc(min(rb.Router.Network.RequestTimeout, d.timeout/4), finish)
	}
	rb.filter.WaitForFilterSuccessors(ownKeys.Union(formerKeys), min(filterTimeoutCount*rb.Router.Network.RequestTimeout, d.timeout/3), finish)
	rb.handOffGoal(d, ownKeys, finish)
	rb.handOffGoal(d, formerKeys, finish)
	rb.handOffStrays(d, keyspace.FullSet().Subtract(ownKeys).Subtract(formerKeys), finish)
}

// retryDelayDivisor bounds the share by which the waits between attempts prolong a departure.
const retryDelayDivisor = 8

// getRetryDelay grows with the age of d, so its attempts back off exponentially.
func (rb *Rebalancer) getRetryDelay(d *departure) time.Duration {
	return max(min((rb.Router.Uptime()-d.startTime)/retryDelayDivisor, rb.Router.Network.MembershipLease), 2*rb.Router.GetHedgeDelay())
}

// handOffGoal runs done once enough replicas of each key in goal have caught up, unless d ends first.
func (rb *Rebalancer) handOffGoal(d *departure, goal keyspace.Set, done func()) {
	if len(d.calls) == 0 {
		return
	}
	t := &transfer{rebalancer: rb, remaining: goal, goal: goal, sampleCount: rb.GetUrgentCount() + 1 + quorum.SpareCount}
	if t.isUrgent = d.isPermanent || !rb.recovery.SelectHoldsBeyondView(goal).IsEmpty(); t.isUrgent {
		t.sampleCount = keyspace.ReplicaCount
	}
	t.getQuorum = func(v *view.View) int {
		count := min(v.GetReplicaCount(), rb.Router.Network.GetQuorums().GetAbsenceQuorum(v.GetReplicaCount()))
		if d.isPermanent {
			return count
		}
		return min(count, rb.GetUrgentCount()+1)
	}
	t.done = func(transferred keyspace.Set) {
		if goal = goal.Subtract(transferred); goal.IsEmpty() {
			done()
		} else {
			rb.Router.AfterFunc(rb.getRetryDelay(d), func() { rb.handOffGoal(d, goal, done) })
		}
	}
	t.visitNextRegion()
}

// handOffStrays runs done once a stray quorum has each record in keys, unless d ends first.
func (rb *Rebalancer) handOffStrays(d *departure, keys keyspace.Set, done func()) {
	if len(d.calls) == 0 {
		return
	}
	strayQuorum := rb.Router.Network.GetQuorums().GetStrayQuorum()
	t := &transfer{rebalancer: rb, remaining: keys, sampleCount: strayQuorum, isUrgent: d.isPermanent}
	t.getQuorum = func(v *view.View) int { return min(v.GetReplicaCount(), strayQuorum) }
	t.pushRecords(func(remaining keyspace.Set) {
		if remaining.IsEmpty() {
			done()
		} else {
			rb.Router.AfterFunc(rb.getRetryDelay(d), func() { rb.handOffStrays(d, remaining, done) })
		}
	})
}

// pushRecords makes one pass, and returns the keys that need another. They are empty
// if the store has no record in the keys that were not transferred.
func (t *transfer) pushRecords(done func(remaining keyspace.Set)) {
	rb, keys := t.rebalancer, t.remaining
	t.done = func(transferred keyspace.Set) {
		local, hasRecords := rb.reconciler.NewSelection(keys.Subtract(transferred), rb.Router.GetRetentionCutoff()), false
		var err error
		rb.Router.Offload(func() {
			err = local.Scan(record.Range{}, func(*record.Record) bool { hasRecords = true; return false })
		}, func() {
			if err == nil && !hasRecords {
				local.Keys = keyspace.Set{}
			}
			done(local.Keys)
		})
	}
	t.visitNextRegion()
}
