package lookup

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// firstPause follows the first refusals of a lookup's priority. Each further one is four
	// times as long, up to half of flow.OverloadDelay.
	firstPause = 250 * time.Millisecond
	// releaseCount is the served reads after which a lookup no longer counts as in flight, so
	// that a proof which waits for a few replicas delays no other lookup.
	releaseCount = 3 * keyspace.ReplicaCount / 4
	// slowLookupAge is above the p99 of calm lookups across continents.
	slowLookupAge = 750 * time.Millisecond
	// silentRetryCost is for the retransmissions and relayed attempts of a read that
	// repeats one without a reply.
	silentRetryCost = 3
	// minRunTime, or half of a shorter timeout, is what a lookup needs in order to start.
	minRunTime = DefaultTimeout / 8
)

// newLookupBudget lets a failing lookup repeat about one round of reads in 10 s. Each
// answer with authority earns two more, so the retries that succeed pay for the rest.
func newLookupBudget() flow.Budget {
	return flow.Budget{Share: 2, Rate: 1, Burst: 2 * quorum.MinHolderCount}
}

// overload is what a lookup knows about the load of its peer and of the servers.
type overload struct {
	priority flow.Priority
	// cancelWait ends the wait for the limiter, and release frees the slot that follows.
	cancelWait, release func()
	// queueTime is the part of the timeout that the wait has taken.
	queueTime time.Duration
	// cancelPreview and releasePreview do the same for the preview, and may be nil.
	cancelPreview, releasePreview func()
	// hasPreview means that the preview has begun.
	hasPreview bool
	// isAmongSaturatedServers is Limiter.HasSaturatedServers at the start.
	isAmongSaturatedServers bool
	// slotServedCount is servedCount when the lookup got its last slot.
	slotServedCount int
	// awaitsRepeat means that it waits for a slot in order to ask all replicas again.
	awaitsRepeat bool
	// budget bounds the retries of this lookup, as the router's does those of all.
	// The debt of a walk is apart, since it would stop every repeated read.
	budget, walkBudget flow.Budget
	// paidCount is the requests that the router's budget has paid for, less the refunds.
	paidCount int
	// hasLongTimeout means that the caller prefers a late answer to an early refusal.
	hasLongTimeout bool
	// firstRefuser is the first server that has refused priority.
	firstRefuser     identity.PeerID
	hasSecondRefuser bool
	// hasThreshold means that a served read has named one.
	hasThreshold bool
	// servedCount and refusedCount count the reads that were served, and the refusals of priority.
	servedCount, refusedCount int
	pauseCount                int
	resumeTime                time.Duration
	// demand is shared with the transport of each query.
	demand flow.Demand
	// shedReason is set if overload has ended the lookup.
	shedReason  string
	secondStage stageState
	// stageReason says why the second stage is shed.
	stageReason string
}

const (
	networkOverloadReason = "the servers are overloaded and refuse a share of all lookups; retry in a few seconds"
	localOverloadReason   = "this peer's lookups arrive faster than servers answer them; make fewer at a time, or retry in a few seconds"
)

// start queues the lookup. Its result comes in a later callback.
func (l *lookup) start() (cancel func()) {
	l.timer = host.NewTimer(l.Router, l.handleTimer)
	l.preferenceTimer = host.NewTimer(l.Router, l.startSearches)
	l.timer.Schedule(l.getStartDeadline())
	l.isAmongSaturatedServers = l.Router.Limiter.HasSaturatedServers()
	refuse, refusePreview := func() { l.Router.AfterFunc(0, l.handleRefusal) }, l.timer.Expedite
	if l.hasLongTimeout = l.options.isTimeoutLong(); l.hasLongTimeout {
		refuse, refusePreview = nil, nil
	}
	if l.cancelWait = l.Router.Limiter.Submit(l.admit, refuse); !l.isAdmitted && l.hasStages() {
		l.cancelPreview = l.Router.PreviewLimiter.Submit(l.startPreview, refusePreview)
	}
	return l.stop
}

// handleRefusal follows that of a slot.
func (l *lookup) handleRefusal() {
	switch {
	case l.isDone || l.isAdmitted:
	case l.cancelPreview != nil && l.hasStages():
		l.shedSecondStage(localOverloadReason)
	default:
		l.timer.Expedite()
	}
}

// getStartDeadline returns the age after which the rest of the timeout is too short for a round of reads.
func (l *lookup) getStartDeadline() time.Duration {
	return l.options.Timeout - min(l.options.Timeout/2, minRunTime)
}

// startPreview runs the first stage of a lookup that has no slot, so that its first
// provider does not wait for the proofs of other lookups.
func (l *lookup) startPreview(release func()) {
	if l.releasePreview, l.hasPreview = release, true; l.secondStage == stageShed {
		l.admit(nil)
	} else {
		l.startSearches()
	}
}

func (l *lookup) endPreview() {
	if l.cancelPreview != nil {
		l.cancelPreview()
	}
	l.releaseAfterIdleTime(&l.Router.PreviewLimiter, &l.releasePreview)
}

// admit starts the timers. release is nil if the second stage is shed, and the lookup keeps the slot of its preview.
func (l *lookup) admit(release func()) {
	l.release, l.isAdmitted = release, true
	l.restartClock()
	if l.servedCount == 0 && l.isOverloadConfirmed() && l.Router.IsBackingOff() && !l.Router.IsAwaitingAdmission() {
		l.shedReason = networkOverloadReason
		l.timer.Expedite()
		return
	}
	l.fansOut = l.shouldFanOut()
	if release != nil {
		l.endPreview()
	}
	l.advanceSearches()
	l.startSearches()
}

// restartClock follows a wait for admission, which must not count as a wait for replies.
func (l *lookup) restartClock() {
	waitTime := l.getAge()
	l.queueTime, l.options.Timeout = l.queueTime+waitTime, l.options.Timeout-waitTime
	if l.startTime, l.attempt = l.startTime+waitTime, 0; l.answerTime != 0 {
		l.answerTime = l.startTime
	}
	l.timer.Stop()
	l.timer.Schedule(min(l.Router.GetHedgeDelay(), l.options.Timeout))
}

func (l *lookup) canShed() bool { return !l.hasLongTimeout && l.Router.PreviewLimiter.IsOverloaded() }

// isOverloadConfirmed reports whether the servers say that an excess has lasted, and this peer's own lookups are too few to cause it.
func (l *lookup) isOverloadConfirmed() bool {
	return !l.hasLongTimeout && l.Router.Limiter.IsAtMinimum() && l.Router.IsOverloadConfirmed()
}

// releaseSlot frees the slots that the lookup holds.
func (l *lookup) releaseSlot() {
	l.endPreview()
	l.releaseAfterIdleTime(&l.Router.Limiter, &l.release)
}

// releaseAfterIdleTime frees a slot of limiter, unless *slot is nil. The random delay keeps peers from acting in phase.
func (l *lookup) releaseAfterIdleTime(limiter *flow.Limiter, slot *func()) {
	release := *slot
	if *slot = nil; release == nil {
		return
	}
	if idleTime := limiter.GetIdleTime(!l.hasReply && l.refusedCount == 0); idleTime > 0 {
		l.Router.AfterFunc(time.Duration(l.Router.Random().Int64N(int64(2*idleTime))), release)
	} else {
		release()
	}
}

// releaseIfWaiting runs when replies are overdue. They are in no queue if a later query has had a prompt one.
func (l *lookup) releaseIfWaiting() {
	if l.servedCount-l.slotServedCount >= releaseCount || l.Router.HasPromptReplySince(l.startTime) || l.getAge() >= l.Router.Network.RequestTimeout {
		l.releaseSlot()
	} else if l.Router.Limiter.HasWaiters() {
		l.Router.ProbeIfSilent()
	}
}

// acquireSlot reports whether the lookup may ask all replicas now. A slow one first needs
// a slot again, and its searches advance once it has that.
func (l *lookup) acquireSlot() bool {
	if !l.tryStartSecondStage() {
		return false
	}
	if l.release == nil && !l.awaitsRepeat && l.attempt >= wideAttempt {
		l.awaitsRepeat = true
		l.cancelWait = l.Router.Limiter.SubmitRepeat(func(release func()) {
			l.awaitsRepeat, l.release, l.slotServedCount = false, release, l.servedCount
			l.advanceSearches()
		})
	}
	return !l.awaitsRepeat
}

func (l *lookup) advanceSearches() {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect {
			direct.timer.Schedule(0)
		}
	}
}

// isCongested reports whether most recent replies were late, or none arrives.
func (l *lookup) isCongested() bool { return l.Router.Limiter.IsCongested() || l.Router.IsSilent() }

func (l *lookup) getAge() time.Duration { return l.Router.Uptime() - l.startTime }

// isCommitted reports whether a refusal would waste the work of other replicas: one has served
// the lookup, and it settles a claim or asks all of them.
func (l *lookup) isCommitted() bool {
	return l.servedCount > 0 && (len(l.collector.records) > 0 || !l.isRestricted())
}

// getPriority returns the priority of the next request.
func (l *lookup) getPriority() flow.Priority {
	if l.isCommitted() {
		return 0
	}
	return l.priority
}

// recordService notes a read by a server of the key's region.
func (l *lookup) recordService(reply *routing.Reply) {
	if !l.isAdmitted && len(l.listProvingSearches()) == 0 { // its first stage needs another keyspace, and so a slot
		l.endPreview()
	}
	if l.servedCount++; l.servedCount-l.slotServedCount == releaseCount && !l.Router.Limiter.IsOverloaded() {
		l.releaseSlot()
	}
	if l.resumeTime, l.hasThreshold = 0, l.hasThreshold || reply.Threshold > 0; !reply.Authoritative.IsEmpty() {
		l.budget.Earn(1)
		l.refundRetry()
	}
}

// recordFailure notes a call that failed with err. If two servers refuse the lookup's
// priority it pauses, in case the excess is brief. It ends only if its peer is overloaded.
func (l *lookup) recordFailure(from identity.Endpoint, err error) {
	failure := wire.GetBusyFailure(err)
	if !l.isCommitted() && (errors.Is(err, host.ErrTimeout) || failure != nil && failure.IsLasting) && l.isOverloadConfirmed() {
		l.shedReason = networkOverloadReason
	}
	if failure == nil || failure.Threshold == 0 || l.isDone {
		return
	}
	if l.refusedCount++; l.refusedCount == 1 {
		l.firstRefuser = from.ID
	}
	if l.hasSecondRefuser = l.hasSecondRefuser || from.ID != l.firstRefuser; l.isCommitted() || !l.hasSecondRefuser || l.isPaused() {
		return
	}
	if l.isBridged || l.canShed() {
		l.shedReason = networkOverloadReason
		return
	}
	// A lasting threshold would refuse the same priority until the timeout.
	if l.pauseCount > 0 {
		l.priority = flow.DrawPriority(l.Router.Random())
	}
	l.pauseSearches(flow.GetBackoff(firstPause, flow.OverloadDelay/2, 2*l.pauseCount))
	l.pauseCount++
}

func (l *lookup) pauseSearches(delay time.Duration) {
	l.resumeTime = l.Router.Uptime() + delay
	for _, s := range l.searches {
		if s != nil {
			s.pause(delay)
		}
	}
}

func (l *lookup) isPaused() bool { return l.Router.Uptime() < l.resumeTime }

// canWiden reports whether a walk beyond the replicas is worth its requests: not while
// the replicas may merely be slow.
func (l *lookup) canWiden() bool {
	return !l.isBridged && !l.isCongested() && l.getAge() >= slowLookupAge
}

// canWalk reports whether the budgets allow a walk. The router itself paces one that follows silence.
func (l *lookup) canWalk(followsSilence bool) bool {
	now := l.Router.Uptime()
	return l.walkBudget.CanSpend(1, now) && (followsSilence || l.Router.RetryBudget.CanSpend(1, now))
}

// chargeWalk pays for a request of such a walk, on credit if need be.
func (l *lookup) chargeWalk() {
	l.walkBudget.Spend(1)
	l.Router.RetryBudget.Spend(1)
	l.paidCount++
}

// tryRetry pays for a read beyond the first attempt if both budgets allow it.
func (l *lookup) tryRetry() bool {
	if !l.budget.CanSpend(1, l.Router.Uptime()) || !l.tryPeerRetry() {
		return false
	}
	l.budget.Spend(1)
	return true
}

// tryPeerRetry pays for such a read from the router's budget alone.
func (l *lookup) tryPeerRetry() bool {
	if !l.Router.RetryBudget.TrySpend(1, l.Router.Uptime()) {
		return false
	}
	l.paidCount++
	return true
}

// refundRetry follows an answer with authority, which a calm lookup would have needed too.
func (l *lookup) refundRetry() {
	if l.paidCount > 0 {
		l.paidCount--
		l.Router.RetryBudget.Refund(1)
	}
}
