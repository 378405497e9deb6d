package flow

import (
	"math"
	"time"
)

const (
	// pathProbeSampleCount is the replies, none of them prompt, that show a longer path.
	pathProbeSampleCount = 8
	// pathProbeTimeout delays an overload by no more than a burst does.
	pathProbeTimeout = maxBurstPeriodCount * arrivalPeriod
)

// pathProbe tells a longer path from a queue that the caller's own operations cause. It
// holds the limit at smallLimit, which empties such a queue.
type pathProbe struct {
	deadline, nextStartTime time.Duration
	// drainTime is when the load had fallen to smallLimit, or math.MaxInt64.
	drainTime time.Duration
	// sampleCount is the replies to requests sent since drainTime, and minDelay their lowest delay.
	sampleCount   int
	minDelay      time.Duration
	previousLimit float64
}

// IsProbingPath reports whether the limit is low only to measure the path.
func (l *Limiter) IsProbingPath() bool { return l.probe.deadline != 0 && l.Clock() < l.probe.deadline }

// startPathProbe precedes an overload for which no server is responsible.
func (l *Limiter) startPathProbe(now time.Duration) {
	if now < l.probe.nextStartTime || l.HasSaturatedServers() || l.wasOverloaded(now) {
		return
	}
	l.probe = pathProbe{
		deadline: now + pathProbeTimeout, nextStartTime: now + saturationMemory,
		drainTime: math.MaxInt64, minDelay: math.MaxInt64, previousLimit: l.limit,
	}
	l.setLimit(smallLimit)
}

// cancelPathProbe ends a probe at a reply which shows that the cause was a queue.
func (l *Limiter) cancelPathProbe(queueDelay time.Duration) {
	if l.IsProbingPath() && (queueDelay < PromptDelay || l.HasSaturatedServers()) {
		l.probe.deadline = 0
		l.setLimit(l.probe.previousLimit)
	}
}

// AddPathSample follows AddReply for a request sent at sendTime. It returns the time by
// which the path has become longer, once a probe has shown that, and otherwise 0.
func (l *Limiter) AddPathSample(sendTime, queueDelay time.Duration) (increase time.Duration) {
	p := &l.probe
	if !l.IsProbingPath() {
		return 0
	}
	if l.IsAtMinimum() {
		p.drainTime = min(p.drainTime, l.Clock())
	}
	if sendTime >= p.drainTime {
		p.sampleCount, p.minDelay = p.sampleCount+1, min(p.minDelay, queueDelay)
	}
	if p.sampleCount < pathProbeSampleCount {
		return 0
	}
	p.deadline, l.calmTime, l.lateShare, l.excessPeriodCount = 0, 0, 0, 0
	l.hasBurst = l.HasWaiters()
	l.setLimit(calmLimit)
	return p.minDelay
}
