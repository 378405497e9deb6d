package flow

import (
	"math"
	"time"
)

const (
	// pathProbeDelay is the queueing wait after which a delay that no server reports is tested.
	pathProbeDelay = OverloadDelay / 8
	// pathProbeSampleCount is the replies, none of them prompt, that show a longer path.
	pathProbeSampleCount = 8
	// pathProbeTimeout lets the operations in flight end on a path of over a second.
	pathProbeTimeout = 4 * time.Second
)

// pathProbe tells a longer path from a queue that the caller's own operations cause. It
// holds the operations in flight at smallLimit, which empties such a queue.
type pathProbe struct {
	deadline time.Duration
	// drainTime is when the load had fallen to smallLimit, or math.MaxInt64.
	drainTime time.Duration
	// sampleCount is the replies to requests sent since drainTime, and minDelay their lowest delay.
	sampleCount int
	minDelay    time.Duration
	// hasFoundQueue means that a probe of the present backlog has shown no longer path.
	hasFoundQueue bool
	// pathChangeTime is the Limiter.queueingTime at which the last one was shown.
	pathChangeTime time.Duration
}

// IsProbingPath reports whether few operations run only to measure the path.
func (l *Limiter) IsProbingPath() bool { return l.probe.deadline != 0 && l.Clock() < l.probe.deadline }

// updatePathProbe starts a probe, or ends it at a reply which shows that the cause was a queue.
func (l *Limiter) updatePathProbe(queueDelay, now time.Duration) {
	switch p := &l.probe; {
	case queueDelay < PromptDelay || l.hasSaturatedMajority():
		p.deadline = 0
	case !p.hasFoundQueue && now >= l.overloadEnd && l.getQueueingWait() >= pathProbeDelay:
		p.deadline, p.drainTime, p.sampleCount, p.minDelay, p.hasFoundQueue = now+pathProbeTimeout, math.MaxInt64, 0, math.MaxInt64, true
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
	increase = p.minDelay
	*p, l.calmTime, l.lateShare, l.queueDelay = pathProbe{pathChangeTime: l.queueingTime}, 0, 0, 0
	l.setLimit(max(l.limit, calmLimit))
	return increase
}
