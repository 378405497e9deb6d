package lookup

import (
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// firstPause follows the first refusals of a lookup's priority. Each further one is
	// four times as long, and maxPauseCount of them end the lookup.
	firstPause    = 250 * time.Millisecond
	maxPauseCount = 2
	// slowLookupAge is above the p99 of calm lookups across continents.
	slowLookupAge = 750 * time.Millisecond
	// overloadTimeout and two calm round trips end a lookup of a peer that refuses others.
	overloadTimeout = 550 * time.Millisecond
	// silentRetryCost is for the retransmissions and relayed attempts of a read that
	// repeats one without a reply.
	silentRetryCost = 3
	// startDeadlineDivisor gives the share of its timeout that a lookup needs in order to start.
	startDeadlineDivisor = 8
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
	// isServedLate means that servers are saturated, and no served read was prompt.
	isServedLate                bool
	overloadTimer, silenceTimer *host.Timer
	// servedCount and refusedCount count the reads that were served, and the refusals of priority.
	servedCount, refusedCount int
	pauseCount                int
	resumeTime                time.Duration
	// isAbandoned is shared with the transport of each query.
	isAbandoned atomic.Bool
	// shedReason is set if overload has ended the lookup.
	shedReason string
}

const (
	networkOverloadReason = "the servers are overloaded and refuse a share of all lookups; retry in a few seconds"
	localOverloadReason   = "this peer's lookups arrive faster than servers answer them; make fewer at a time, or retry in a few seconds"
)

// start queues the lookup. Its result comes in a later callback.
func (l *lookup) start() (cancel func()) {
	l.timer = host.NewTimer(l.Router, l.handleTimer)
	l.preferenceTimer = host.NewTimer(l.Router, l.startSearches)
	l.overloadTimer = host.NewTimer(l.Router, l.shedIfOverloaded)
	l.silenceTimer = host.NewTimer(l.Router, l.releaseIfUnreachable)
	l.release = func() {}
	l.timer.Schedule(l.options.Timeout - l.options.Timeout/startDeadlineDivisor)
	refuse := l.timer.Expedite
	if l.hasLongTimeout = l.options.isTimeoutLong(); l.hasLongTimeout {
		refuse = nil
	}
	l.cancelWait = l.Router.Limiter.Submit(l.admit, refuse)
	return l.stop
}

func (l *lookup) admit(release func()) {
	now := l.Router.Uptime()
	l.overloadTimer.Schedule(max(overloadTimeout+2*l.Router.Limiter.RoundTrip-(now-l.startTime), 0))
	l.options.Timeout -= now - l.startTime
	l.startTime, l.release, l.isAdmitted = now, release, true
	l.timer.Stop()
	l.timer.Schedule(min(l.Router.GetHedgeDelay(), l.options.Timeout))
	l.startSearches()
}

func (l *lookup) canShed() bool { return !l.hasLongTimeout && l.Router.Limiter.IsOverloaded() }

// shedIfOverloaded ends a slow lookup whose slot would serve a refused one better.
func (l *lookup) shedIfOverloaded() {
	if !l.canShed() {
		l.overloadTimer.Schedule(flow.LateDelay)
		return
	}
	l.shedReason = networkOverloadReason
	l.evaluate()
}

// releaseAfterIdleTime frees the limiter's slot. The random delay keeps peers from acting in phase.
func (l *lookup) releaseAfterIdleTime() {
	if !l.isAdmitted {
		return
	}
	if idleTime := l.Router.Limiter.EndOperation(!l.hasReply && l.refusedCount == 0); idleTime > 0 {
		l.Router.AfterFunc(time.Duration(l.Router.Random().Int64N(int64(2*idleTime))), l.release)
	} else {
		l.release()
	}
}

// releaseIfWaiting frees the limiter's slot once the lookup mostly waits for a few servers.
// A congested network keeps it for longer, since that is what slows the caller down.
func (l *lookup) releaseIfWaiting() {
	if l.releaseIfUnreachable(); l.attempt >= wideAttempt && !l.Router.Limiter.IsOverloaded() && (l.hasReply && !l.Router.Limiter.IsCongested() || l.getAge() >= l.getProbeTimeout()) {
		l.release()
	}
}

// releaseIfUnreachable frees the slot of a lookup whose replicas are silent while other
// servers are prompt. If such lookups fill all slots, only probes can show that.
func (l *lookup) releaseIfUnreachable() {
	switch {
	case !l.isSilent():
	case l.Router.HasPromptReplySince(l.startTime):
		l.release()
	case l.Router.Limiter.HasWaiters():
		l.Router.ProbeSilence(l.startTime)
		l.silenceTimer.Schedule(flow.PromptDelay)
	}
}

func (l *lookup) getAge() time.Duration { return l.Router.Uptime() - l.startTime }

// getPriority returns the priority of the next request. Once a replica has admitted
// the lookup, a refusal elsewhere would only waste the work of the others.
func (l *lookup) getPriority() flow.Priority {
	if l.servedCount > 0 {
		return 0
	}
	return l.priority
}

// recordService notes a read by a server of the key's region. Thresholds miss the queues
// outside a server's process, so under overload as many slow reads as deny a quorum end the lookup.
func (l *lookup) recordService(reply *routing.Reply) {
	limiter := &l.Router.Limiter
	l.isServedLate = (l.servedCount == 0 || l.isServedLate) && reply.QueueDelay >= flow.PromptDelay && limiter.HasSaturatedServers()
	if l.servedCount++; l.isServedLate && l.servedCount >= quorum.MinHolderCount && limiter.IsCongested() && l.canShed() {
		l.shedReason = networkOverloadReason
	}
	if l.resumeTime, l.hasThreshold = 0, l.hasThreshold || reply.Threshold > 0; !reply.Authoritative.IsEmpty() {
		l.budget.Earn(1)
		l.refundRetry()
	}
}

// recordFailure notes a call that failed with err. If two servers refuse the lookup's
// priority it pauses, in case they have only stalled, and then ends unless it hasLongTimeout.
func (l *lookup) recordFailure(from identity.Endpoint, err error) {
	failure := wire.GetBusyFailure(err)
	if failure == nil || failure.Threshold == 0 || l.isDone {
		return
	}
	if l.refusedCount++; l.refusedCount == 1 {
		l.firstRefuser = from.ID
	}
	if l.hasSecondRefuser = l.hasSecondRefuser || from.ID != l.firstRefuser; l.servedCount > 0 || !l.hasSecondRefuser || l.isPaused() {
		return
	}
	if l.pauseCount == maxPauseCount && l.hasLongTimeout {
		// A lasting threshold would refuse the same priority until the timeout.
		l.priority = flow.DrawPriority(l.Router.Random())
		l.pauseSearches(l.Router.Network.RequestTimeout)
		return
	}
	if l.pauseCount == maxPauseCount {
		l.Router.Limiter.StartOverload()
	}
	if l.isBridged || l.pauseCount == maxPauseCount || l.canShed() {
		l.shedReason = networkOverloadReason
		return
	}
	l.pauseSearches(flow.GetBackoff(firstPause, l.options.Timeout, 2*l.pauseCount))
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
	return !l.isBridged && !l.Router.Limiter.IsCongested() && l.getAge() >= slowLookupAge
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
	now := l.Router.Uptime()
	if !l.budget.CanSpend(1, now) || !l.Router.RetryBudget.TrySpend(1, now) {
		return false
	}
	l.budget.Spend(1)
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
