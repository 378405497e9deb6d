package flow

import (
	"container/list"
	"time"
)

const (
	minLimit = 1
	// calmLimit applies from the first prompt reply on.
	calmLimit = 128
	maxLimit  = 2048
	// Without that reply, no operation starts after firstReplyMargin and two round trips.
	firstReplyMargin = 20 * time.Millisecond
	// The steps are for each reply, of which a lookup has 21. In one round of lookups the
	// limit thus falls by a third, rises by a sixth, or more than doubles.
	decreaseStep     = 1.0 / 64
	increaseStep     = 1.0 / 128
	calmIncreaseStep = 1.0 / 16
	// overloadStep is for each operation, and halves the limit in one round.
	overloadStep = 0.5
	// smallLimit is the lowest while only the caller itself is slow. Below it the callers
	// are many, and take overloadStep before replies are late.
	smallLimit = 4
	// congestionMemory is how long the limit rises slowly after congestion.
	congestionMemory = 3 * time.Second
	// arrivalPeriod is the time over which arrivals are compared with starts.
	arrivalPeriod = 250 * time.Millisecond
	// maxExcessPeriodCount tells a burst, which is queued, from a rate that cannot be served.
	maxExcessPeriodCount = 3
	// minExcessLength is more than one slow operation queues at a low rate.
	minExcessLength = 4
	// A queue that reaches minBurstLength within those periods is a program's batch, which
	// may take maxBurstPeriodCount to arrive.
	minBurstLength      = 64
	maxBurstPeriodCount = 16
	// maxSaturatedWait is the wait that starts an overload while most servers are saturated,
	// and maxCongestedWait while some are.
	maxSaturatedWait = 200 * time.Millisecond
	maxCongestedWait = 500 * time.Millisecond
	// maxOverloadedWait is how long an operation waits during an overload.
	maxOverloadedWait = 100 * time.Millisecond
	// overloadMemory is how long an overload lasts after the arrival of the last refused operation.
	overloadMemory = 3 * time.Second
	// The last slot stays idle for idleFactor times the queue delay beyond PromptDelay.
	idleFactor = 16
	// maxIdleTime ends the effects of an overload within seconds.
	maxIdleTime = 1500 * time.Millisecond
)

// Limiter admits a caller's own operations. Its limit on those in flight falls while
// most replies are late or busy, and rises otherwise.
type Limiter struct {
	// Clock returns a monotonic time.
	Clock func() time.Duration
	// RoundTrip is the mean of the calls while no server is saturated.
	RoundTrip time.Duration
	feedback

	window Window
	demand demand
	probe  pathProbe
	limit  float64
	// calmTime is the end of congestionMemory, and overloadEnd that of overloadMemory.
	calmTime, overloadEnd time.Duration
	// waiters has a *waiter for each waiting task of window.
	waiters list.List
	// hasBurst means that a batch has arrived since the queue was last empty.
	hasBurst bool

	// periodWaitingCount is the waiters at periodStart.
	periodStart        time.Duration
	periodWaitingCount int
	// excessPeriodCount is the latest periods in a row in which the queue grew under congestion.
	excessPeriodCount int
}

type waiter struct {
	arrivalTime time.Duration
	// refuse is nil if the operation waits for as long as it takes.
	refuse func()
}

// Submit runs start once there is room, or else refuse. Either may run before it
// returns. start must call release when the operation has ended, or only waits. An
// operation whose refuse is nil waits until it is canceled.
func (l *Limiter) Submit(start func(release func()), refuse func()) (cancel func()) {
	now, load := l.Clock(), l.window.GetLoad()
	switch l.demand.addArrival(load+l.waiters.Len(), now); {
	case now < l.calmTime:
	case load == 0:
		l.lateShare = 0
		l.setLimit(minLimit)
	case now < l.demand.startTime+2*l.RoundTrip+firstReplyMargin:
		l.setLimit(max(l.limit, float64(min(load+1, calmLimit))))
	}
	l.refuseExcess(now)
	var cancelTask func()
	added := &waiter{arrivalTime: now}
	l.hasBurst = l.hasBurst && l.HasWaiters()
	element := l.waiters.PushBack(added)
	l.hasBurst = l.hasBurst || l.waiters.Len() >= minBurstLength && now-l.getOldestWaiter().arrivalTime < maxExcessPeriodCount*arrivalPeriod
	cancel = func() {
		l.waiters.Remove(element)
		cancelTask()
	}
	if refuse != nil {
		added.refuse = func() {
			cancel()
			refuse()
		}
	}
	cancelTask = l.window.Submit(1, func(release func()) {
		l.waiters.Remove(element)
		if l.isExcess(added, l.Clock()) {
			release()
			refuse()
		} else {
			start(release)
		}
	})
	return cancel
}

// getOldestWaiter needs HasWaiters.
func (l *Limiter) getOldestWaiter() *waiter {
	oldest, _ := l.waiters.Front().Value.(*waiter)
	return oldest
}

func (l *Limiter) refuseExcess(now time.Duration) {
	if now-l.periodStart >= arrivalPeriod {
		switch count := l.waiters.Len(); {
		case count < max(minExcessLength, l.periodWaitingCount):
			l.excessPeriodCount = 0
		case (now < l.calmTime || l.limit == maxLimit) && l.demand.hasGrownSince(l.periodStart):
			l.excessPeriodCount++
			l.startPathProbe(now)
		}
		l.periodStart, l.periodWaitingCount = now, l.waiters.Len()
		if l.excessPeriodCount >= maxBurstPeriodCount || l.excessPeriodCount >= maxExcessPeriodCount && !l.hasBurst && !l.IsProbingPath() && !l.hasSpareCapacity() {
			l.overloadEnd = now + overloadMemory
		}
	}
	for l.HasWaiters() && l.isExcess(l.getOldestWaiter(), now) {
		l.getOldestWaiter().refuse()
	}
}

// isExcess reports whether w must be refused, and then prolongs the overload.
func (l *Limiter) isExcess(w *waiter, now time.Duration) bool {
	maxWait, isLimited := l.getMaxWait(now)
	if w.refuse == nil || !isLimited || now-w.arrivalTime < maxWait {
		return false
	}
	l.overloadEnd = max(l.overloadEnd, w.arrivalTime+overloadMemory)
	return true
}

func (l *Limiter) getMaxWait(now time.Duration) (maxWait time.Duration, isLimited bool) {
	switch hasGrown := l.demand.hasGrownSince(now - overloadMemory); {
	case now < l.overloadEnd:
		return maxOverloadedWait, true
	case l.hasBurst || now >= l.calmTime:
		return 0, false
	case l.wasOverloaded(now):
		return maxOverloadedWait, true
	case l.hasSpareCapacity():
		return 0, false
	case hasGrown && now < l.networkSaturationEnd:
		return maxSaturatedWait, true
	default:
		return maxCongestedWait, hasGrown && now < l.saturationEnd && now >= l.localDelayEnd && l.waiters.Len() >= minExcessLength
	}
}

func (l *Limiter) wasOverloaded(now time.Duration) bool {
	return l.overloadEnd > 0 && now < l.overloadEnd+saturationMemory
}

// AddReply records how long a call spent in queues, and the threshold that its server named.
func (l *Limiter) AddReply(queueDelay time.Duration, threshold Threshold) {
	if l.limit == 0 { // no operation has been submitted
		return
	}
	now := l.Clock()
	l.addReply(queueDelay, threshold, now)
	l.cancelPathProbe(queueDelay)
	l.adaptLimit(now)
}

// AddRefusal records a full queue at a server, or first requests that are overdue.
func (l *Limiter) AddRefusal() {
	if l.limit == 0 {
		return
	}
	now := l.Clock()
	l.addSample(true, now)
	l.adaptLimit(now)
}

// StartOverload follows an operation that servers have refused for good. It is for a
// caller with too few operations to have a queue, and must not fail a burst.
func (l *Limiter) StartOverload() {
	if l.waiters.Len() < minExcessLength {
		l.overloadEnd = max(l.overloadEnd, l.Clock()+overloadMemory)
	}
}

// RaiseLimit follows each reply that is not known to have waited for PromptDelay.
func (l *Limiter) RaiseLimit() {
	if l.limit > 0 && l.limit < calmLimit && l.Clock() >= l.calmTime {
		l.setLimit(calmLimit)
	}
}

func (l *Limiter) adaptLimit(now time.Duration) {
	switch load := float64(l.window.GetLoad()); {
	case l.IsCongested():
		l.calmTime = now + congestionMemory
		l.setLimit(min(l.limit, load+1) - decreaseStep)
	case now < l.calmTime:
		l.setLimit(min(l.limit+increaseStep, max(l.limit, load+1)))
	case l.limit < 2*load:
		l.setLimit(l.limit + calmIncreaseStep)
	}
	if l.limit < smallLimit && !l.wasOverloaded(now) && now < l.localDelayEnd {
		l.setLimit(smallLimit)
	}
}

// EndOperation precedes the release of an operation that has ended, and returns the
// mean time by which to delay it, from 0 to twice that. That is a limit below 1: even
// one operation of each of many callers overloads their servers.
// isSilent means that no server has replied.
func (l *Limiter) EndOperation(isSilent bool) (idleTime time.Duration) {
	delay := l.queueDelay
	if isSilent {
		delay = maxDelaySample
	}
	if !l.IsOverloaded() || delay < PromptDelay || !isSilent && !l.HasSaturatedServers() {
		return 0
	}
	if l.calmTime = l.Clock() + congestionMemory; delay >= LateDelay || l.limit < smallLimit {
		l.setLimit(min(l.limit, float64(l.window.GetLoad())) - overloadStep)
	}
	if int(l.limit) > minLimit {
		return 0
	}
	idleTime = min(idleFactor*(delay-PromptDelay), maxIdleTime)
	l.overloadEnd = max(l.overloadEnd, l.Clock()+2*idleTime) // so that no operation waits for the slot
	return idleTime
}

func (l *Limiter) setLimit(limit float64) {
	if l.limit = min(max(limit, minLimit), maxLimit); l.IsProbingPath() {
		l.limit = min(l.limit, smallLimit)
	}
	l.window.SetLimit(int(l.limit))
}

// IsOverloaded reports whether the limiter refuses operations.
func (l *Limiter) IsOverloaded() bool {
	now := l.Clock()
	return l.HasWaiters() && l.isExcess(l.getOldestWaiter(), now) || now < l.overloadEnd
}

// HasSaturatedServers reports whether servers have recently named thresholds. Requests
// that only save time, or exceed a quorum, are then not worth their load.
func (l *Limiter) HasSaturatedServers() bool { return l.Clock() < l.saturationEnd }

// HasWaiters reports whether an operation waits to start.
func (l *Limiter) HasWaiters() bool { return l.waiters.Len() > 0 }

// IsAtMinimum reports whether so few operations run that they cannot be what delays replies.
func (l *Limiter) IsAtMinimum() bool { return l.window.GetLoad() <= smallLimit }
