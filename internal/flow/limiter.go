package flow

import (
	"container/list"
	"time"
)

const (
	// OverloadDelay is how long an excess must last before any operation is refused.
	OverloadDelay = 2500 * time.Millisecond
	// minExcessLength is more than one slow operation queues at a low rate.
	minExcessLength = 4
	// excessDelay is a queue that no caller's limit aims for, so some of them cannot go lower.
	excessDelay = 2 * LateDelay
	// maxOverloadedWait is how long an operation waits during an overload.
	maxOverloadedWait = 100 * time.Millisecond
	// overloadMemory is how long an overload lasts after the arrival of the last refused operation.
	overloadMemory = 3 * time.Second
	// The last slot stays idle for idleFactor times the queue delay beyond PromptDelay.
	idleFactor = 16
	// maxIdleTime ends the effects of an overload within seconds.
	maxIdleTime = 1500 * time.Millisecond
)

// Limiter admits a caller's own operations, in order, up to a limit on those in flight.
// It refuses none until it is overloaded: an operation has waited for OverloadDelay while
// replies were queueing, and the backlog still grows. A burst, a pool of workers, a stall
// and a longer path each lack one of these conditions, so they only delay operations.
type Limiter struct {
	// Clock returns a monotonic time.
	Clock func() time.Duration
	// RoundTrip is the mean of the calls while no server is saturated.
	RoundTrip time.Duration
	feedback

	window  Window
	repeats repeatWindow
	probe   pathProbe
	// limit is 0 until the first operation. From calmTime on, a prompt reply raises it to calmLimit.
	limit                 float64
	calmTime, overloadEnd time.Duration
	// busyTime is that of the last arrival that found the limiter idle and calm.
	busyTime time.Duration
	// waiters has a *waiter for each waiting task of window.
	waiters list.List
	// backlogCount is the operations that have arrived, less those that have run. Those that
	// give up after OverloadDelay stay in it until the queue is empty. peakCount is its maximum since then.
	backlogCount, peakCount int
	// queueingTime is a clock that runs only while replies arrive and have met queues.
	queueingTime time.Duration
	// excessTime is since when saturated servers have had excessDelay, or 0.
	excessTime time.Duration
}

type waiter struct {
	// queueingTime is that of the limiter at arrivalTime.
	arrivalTime, queueingTime time.Duration
	// refuse is nil if the operation waits for as long as it takes.
	refuse func()
}

// Submit runs start once there is room, or else refuse. Either may run before it
// returns. start must call release when the operation has ended, or only waits. An
// operation whose refuse is nil waits until it is canceled.
func (l *Limiter) Submit(start func(release func()), refuse func()) (cancel func()) {
	now := l.Clock()
	l.awaitFirstReply(now)
	l.detectOverload(now)
	for l.HasWaiters() && l.isExcess(l.getOldestWaiter(), now) {
		l.getOldestWaiter().refuse()
	}
	var cancelTask func()
	added := &waiter{arrivalTime: now, queueingTime: l.queueingTime}
	element := l.waiters.PushBack(added)
	cancel = func() {
		count := l.waiters.Len()
		if l.waiters.Remove(element); l.waiters.Len() < count && l.Clock()-now < OverloadDelay {
			l.backlogCount--
		}
		cancelTask()
	}
	if refuse != nil {
		added.refuse = func() {
			cancel()
			refuse()
		}
	}
	cancelTask = l.window.Submit(1, func(release func()) {
		if l.waiters.Remove(element); l.isExcess(added, l.Clock()) {
			release()
			refuse()
			return
		}
		isReleased := false
		start(func() {
			if !isReleased {
				isReleased = true
				l.backlogCount--
				release()
			}
		})
	})
	return cancel
}

// getOldestWaiter needs HasWaiters.
func (l *Limiter) getOldestWaiter() *waiter {
	oldest, _ := l.waiters.Front().Value.(*waiter)
	return oldest
}

// getQueueingWait returns how long the oldest waiter has waited while replies were queueing.
func (l *Limiter) getQueueingWait() time.Duration {
	if !l.HasWaiters() {
		return 0
	}
	return l.queueingTime - max(l.getOldestWaiter().queueingTime, l.probe.pathChangeTime)
}

// detectOverload counts an arrival.
func (l *Limiter) detectOverload(now time.Duration) {
	if !l.HasWaiters() {
		l.backlogCount, l.peakCount, l.probe.hasFoundQueue = l.window.GetLoad(), 0, false
	}
	if l.backlogCount++; l.backlogCount <= l.peakCount {
		return
	}
	if l.peakCount = l.backlogCount; l.getQueueingWait() >= OverloadDelay && l.waiters.Len() >= minExcessLength && !l.IsProbingPath() {
		l.startOverload(now)
	}
}

// isExcess reports whether w must be refused, and then prolongs the overload.
func (l *Limiter) isExcess(w *waiter, now time.Duration) bool {
	if w.refuse == nil || now >= l.overloadEnd || now-w.arrivalTime < maxOverloadedWait {
		return false
	}
	l.overloadEnd = max(l.overloadEnd, w.arrivalTime+overloadMemory)
	return true
}

func (l *Limiter) startOverload(now time.Duration) {
	l.overloadEnd = max(l.overloadEnd, now+overloadMemory)
}

// detectSharedOverload follows a reply that came elapsed after the last one. A caller with few
// operations has no backlog of its own, and sees that of all callers in the servers' queues.
func (l *Limiter) detectSharedOverload(elapsed, now time.Duration) {
	switch {
	case l.queueDelay < excessDelay || !l.hasSaturatedMajority() || !l.IsAtMinimum():
		l.excessTime = 0
	case l.excessTime == 0 || elapsed > saturationMemory:
		l.excessTime = now - l.queueDelay
	case now-l.excessTime >= OverloadDelay:
		l.startOverload(now)
	}
}

// GetIdleTime returns the mean time by which to delay the release of an operation that has
// ended, from 0 to twice that. That is a limit below 1: even one operation of each of many
// callers overloads their servers. isSilent means that no server has replied.
func (l *Limiter) GetIdleTime(isSilent bool) time.Duration {
	delay := l.queueDelay
	if isSilent {
		delay = maxDelaySample
	}
	if !l.IsOverloaded() || delay < PromptDelay || int(l.limit) > 1 {
		return 0
	}
	idleTime := min(idleFactor*(delay-PromptDelay), maxIdleTime)
	l.startOverload(l.Clock() + idleTime) // so that no operation waits for the slot
	return idleTime
}

// IsOverloaded reports whether the limiter refuses operations.
func (l *Limiter) IsOverloaded() bool { return l.Clock() < l.overloadEnd }

// HasWaiters reports whether an operation waits to start.
func (l *Limiter) HasWaiters() bool { return l.waiters.Len() > 0 }
