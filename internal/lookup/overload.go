package lookup

import (
	"encoding/binary"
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
	// thresholds is the highest that distinct servers have named, in descending order.
	thresholds [quorum.MinHolderCount]flow.ServerThreshold
	// quorumThreshold is that of a server which has held up the quorum.
	quorumThreshold flow.ServerThreshold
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
	l.cancelWait, l.release = func() {}, func() {}
	if !l.shedIfForecast() {
		l.timer.Schedule(l.options.Timeout - l.options.Timeout/startDeadlineDivisor)
		l.cancelWait = l.Router.Limiter.Submit(l.admit, func() { l.shed(localOverloadReason) })
	}
	return l.stop
}

func (l *lookup) admit(release func()) {
	if l.shedIfForecast() {
		release()
		return
	}
	now := l.Router.Uptime()
	l.options.Timeout -= now - l.startTime
	l.startTime, l.release, l.isAdmitted = now, release, true
	l.timer.Stop()
	l.timer.Schedule(min(l.Router.GetHedgeDelay(), l.options.Timeout))
	l.startSearches()
}

func (l *lookup) shedIfForecast() bool {
	isRefused := l.forecast.Refuses(l.priority, l.Router.Uptime())
	if isRefused {
		l.shed(networkOverloadReason)
	}
	return isRefused
}

// shed ends a lookup that has sent nothing, in a later callback.
func (l *lookup) shed(reason string) {
	l.shedReason = reason
	l.timer.Schedule(0)
}

// releaseIfWaiting frees the limiter's slot once the lookup mostly waits for a few servers.
// A congested network keeps it for longer, since that is what slows the caller down.
func (l *lookup) releaseIfWaiting() {
	if l.attempt >= wideAttempt && (l.hasReply && !l.Router.Limiter.IsCongested() || l.getAge() >= l.Router.Network.RequestTimeout/2) {
		l.release()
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

// recordService notes a read by a server of the key's region.
func (l *lookup) recordService(from identity.Endpoint, reply *routing.Reply) {
	if l.servedCount == 0 && l.pauseCount > 0 {
		clear(l.thresholds[:]) // they were named before the pause
	}
	if l.servedCount++; !reply.Authoritative.IsEmpty() {
		l.budget.Earn(1)
		l.refundRetry()
	}
	named := l.addThreshold(from, reply.Threshold)
	if l.resumeTime, l.quorumThreshold = 0, (flow.ServerThreshold{}); reply.IsLate {
		l.quorumThreshold = named
	}
}

// recordFailure notes a call that failed with err. If servers refuse the lookup's
// priority it pauses, in case they have only stalled, and then ends.
func (l *lookup) recordFailure(from identity.Endpoint, err error) {
	failure := wire.GetBusyFailure(err)
	if failure == nil || failure.Threshold == 0 || l.isDone {
		return
	}
	l.refusedCount++
	if l.addThreshold(from, failure.Threshold); l.servedCount > 0 || l.thresholds[routing.RaceWidth-1].Threshold == 0 || l.isPaused() {
		return
	}
	l.updateForecast()
	if l.isBridged || l.pauseCount == maxPauseCount || l.forecast.Refuses(l.priority, l.Router.Uptime()) {
		l.shedReason = networkOverloadReason
		return
	}
	delay := flow.GetBackoff(firstPause, l.options.Timeout, 2*l.pauseCount)
	l.pauseCount, l.resumeTime = l.pauseCount+1, l.Router.Uptime()+delay
	for _, s := range l.searches {
		if s != nil {
			s.pause(delay)
		}
	}
	l.release()
}

// recordLateReply follows the end of the lookup. The most loaded servers answer last.
func (l *lookup) recordLateReply(from identity.Endpoint, reply *routing.Reply) {
	if reply != nil && reply.Threshold > 0 {
		l.addThreshold(from, reply.Threshold)
		l.updateForecast()
	}
}

func (l *lookup) isPaused() bool { return l.Router.Uptime() < l.resumeTime }

// addThreshold counts a server once, however often it replies.
func (l *lookup) addThreshold(from identity.Endpoint, threshold flow.Threshold) flow.ServerThreshold {
	named := flow.ServerThreshold{Server: binary.BigEndian.Uint64(from.ID[:]), Threshold: threshold}
	moved := named
	for index, present := range l.thresholds {
		if moved.Threshold > present.Threshold {
			moved, l.thresholds[index] = present, moved
		}
		if present.Server == named.Server {
			break
		}
	}
	return named
}

// isSilent reports whether reads are overdue, and none has been served.
func (l *lookup) isSilent() bool {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && l.servedCount == 0 && direct.reads.CountOverdue(l.Router) > 0 {
			return true
		}
	}
	return false
}

// isProbing reports whether the servers may be overloaded, so that the lookup should
// not ask all of them before one has admitted it.
func (l *lookup) isProbing() bool {
	isEarly := l.attempt < wideAttempt || l.getAge() < l.Router.Network.RequestTimeout/2
	return l.servedCount == 0 && (l.refusedCount > 0 || isEarly && (l.Router.Limiter.IsCongested() || l.isSilent()))
}

// canWiden reports whether a walk beyond the replicas is worth its requests: not while
// the replicas may merely be slow.
func (l *lookup) canWiden() bool {
	return !l.isBridged && !l.Router.Limiter.IsCongested() && l.getAge() >= slowLookupAge
}

// updateForecast records the threshold of as many servers as can deny a quorum. If the
// quorum is slow, the most loaded of them may not have answered at all. The sample of a
// long lookup is as old as its replies.
func (l *lookup) updateForecast() {
	if l.servedCount+l.refusedCount < len(l.thresholds) {
		return
	}
	if !l.isDone && l.servedCount > 0 && l.getAge() >= slowLookupAge {
		l.quorumThreshold = l.thresholds[0]
	}
	position := l.Schemes[0].Locate(l.multihash)
	l.forecast.AddSample(binary.BigEndian.Uint64(position[:]), l.thresholds[len(l.thresholds)-1].Threshold, l.quorumThreshold, min(l.Router.Uptime(), l.startTime+slowLookupAge))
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
