package flow

import (
	"container/list"
	"time"
)

const (
	minLimit = 1
	// LateDelay is the time in queues from which a reply counts as late.
	LateDelay    = 100 * time.Millisecond
	initialLimit = 128
	maxLimit     = 2048
	// The steps are for each reply, of which a lookup has 21. In one round of lookups the
	// limit thus falls by a third, rises by a sixth, or more than doubles.
	decreaseStep     = 1.0 / 64
	increaseStep     = 1.0 / 128
	calmIncreaseStep = 1.0 / 16
	// congestionMemory is how long the limit rises slowly after congestion.
	congestionMemory = 3 * time.Second
	minSampleWeight  = 1.0 / 32
	maxSampleWeight  = 1.0 / 3
	// arrivalPeriod is the time over which arrivals are compared with starts.
	arrivalPeriod = 250 * time.Millisecond
	// maxExcessPeriodCount tells a burst, which is queued, from a rate that cannot be served.
	maxExcessPeriodCount = 3
	// A queue of minBurstLength is a program's batch, which may take maxBurstPeriodCount to arrive.
	minBurstLength      = 64
	maxBurstPeriodCount = 16
	// maxOverloadedWait is how long an operation waits at such a rate.
	maxOverloadedWait = 200 * time.Millisecond
	// overloadMemory is how long that shorter wait lasts after the last refusal.
	overloadMemory = 2 * time.Second
)

// Limiter admits a caller's own operations. Its limit on those in flight falls while
// most replies are late or busy, and rises otherwise.
type Limiter struct {
	// Clock returns a monotonic time.
	Clock func() time.Duration

	window Window
	limit  float64
	// lateShare is smoothed over replies.
	lateShare float64
	// sampleTime is that of the last reply, and calmTime the end of congestionMemory.
	sampleTime, calmTime time.Duration
	// waiters has a *waiter for each waiting task of window.
	waiters list.List

	// periodWaitingCount is the waiters at periodStart.
	periodStart        time.Duration
	periodWaitingCount int
	// excessPeriodCount is the latest periods in a row in which the queue grew under congestion.
	excessPeriodCount int
	// overloadEnd is until when waiters are refused after maxOverloadedWait.
	overloadEnd time.Duration
}

type waiter struct {
	arrivalTime time.Duration
	refuse      func()
}

// Submit runs start once there is room, or else refuse. Either may run before it
// returns. start must call release when the operation has ended, or only waits.
func (l *Limiter) Submit(start func(release func()), refuse func()) (cancel func()) {
	now := l.Clock()
	if l.limit < initialLimit && now >= l.calmTime && l.window.GetLoad() == 0 {
		l.lateShare = 0
		l.setLimit(initialLimit)
	}
	l.refuseExcess(now)
	var cancelTask func()
	added := &waiter{arrivalTime: now}
	element := l.waiters.PushBack(added)
	cancel = func() {
		l.waiters.Remove(element)
		cancelTask()
	}
	added.refuse = func() {
		cancel()
		refuse()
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

func (l *Limiter) refuseExcess(now time.Duration) {
	if now-l.periodStart >= arrivalPeriod {
		switch count := l.waiters.Len(); {
		case count == 0 || count < l.periodWaitingCount:
			l.excessPeriodCount = 0
		case now < l.calmTime || l.limit == maxLimit:
			l.excessPeriodCount++
		}
		l.periodStart, l.periodWaitingCount = now, l.waiters.Len()
		if l.excessPeriodCount >= maxBurstPeriodCount || l.excessPeriodCount >= maxExcessPeriodCount && l.waiters.Len() < minBurstLength {
			l.overloadEnd = now + overloadMemory
		}
	}
	for l.waiters.Len() > 0 {
		oldest, _ := l.waiters.Front().Value.(*waiter)
		if !l.isExcess(oldest, now) {
			return
		}
		oldest.refuse()
	}
}

// isExcess reports whether w must be refused, and then prolongs the overload.
func (l *Limiter) isExcess(w *waiter, now time.Duration) bool {
	if now-w.arrivalTime < maxOverloadedWait || now >= l.overloadEnd {
		return false
	}
	l.overloadEnd = now + overloadMemory
	return true
}

// AddReply records how long a request and its reply spent in queues.
func (l *Limiter) AddReply(queueDelay time.Duration) { l.addSample(queueDelay >= LateDelay) }

// AddRefusal records a busy reply, or first requests that are overdue.
func (l *Limiter) AddRefusal() { l.addSample(true) }

// addSample weighs a sample by the time since the last one. An operation's first request
// goes alone, and its reply comes in time to hold back the next operation.
func (l *Limiter) addSample(isLate bool) {
	if l.limit == 0 {
		return
	}
	now := l.Clock()
	weight := min(max(float64(now-l.sampleTime)/float64(LateDelay), minSampleWeight), maxSampleWeight)
	if l.lateShare, l.sampleTime = l.lateShare*(1-weight), now; isLate {
		l.lateShare += weight
	}
	switch load := float64(l.window.GetLoad()); {
	case l.IsCongested():
		l.calmTime = now + congestionMemory
		l.setLimit(min(l.limit, load+1) - decreaseStep)
	case now < l.calmTime:
		l.setLimit(min(l.limit+increaseStep, max(l.limit, load+1)))
	case l.limit < max(initialLimit, 2*load):
		l.setLimit(max(l.limit+calmIncreaseStep, initialLimit))
	}
}

func (l *Limiter) setLimit(limit float64) {
	l.limit = min(max(limit, minLimit), maxLimit)
	l.window.SetLimit(int(l.limit))
}

// IsCongested reports whether most recent replies were late or busy.
func (l *Limiter) IsCongested() bool { return l.lateShare > 0.5 }

// IsAtMinimum reports whether so few operations run that they cannot be what delays replies.
func (l *Limiter) IsAtMinimum() bool { return l.window.GetLoad() <= minLimit }
