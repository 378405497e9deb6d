package transport

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

const (
	// initialRetransmitTimeout exceeds most intercontinental round trips.
	initialRetransmitTimeout = 350 * time.Millisecond
	// The margins cover scheduling delays and a typical handler, which waits for
	// an fsync if the call is authenticated.
	anonymousRetransmitMargin     = 20 * time.Millisecond
	authenticatedRetransmitMargin = 50 * time.Millisecond
	// minReorderDelay is the shortest wait for a fragment that others have overtaken.
	minReorderDelay = 15 * time.Millisecond
	// maxRetransmitTimeout is far below callRetention, so polls keep a call cached.
	maxRetransmitTimeout = 2 * time.Second
)

// rttEstimator smooths round-trip samples as in RFC 6298, but starts with a
// smaller deviation: most sessions have one sample, and an early poll is cheap.
type rttEstimator struct {
	mean, deviation time.Duration
}

func (e *rttEstimator) addSample(sample time.Duration) {
	if sample = min(max(sample, tick), maxRetransmitTimeout); e.mean == 0 {
		e.mean, e.deviation = sample, sample/32
		return
	}
	e.deviation += ((e.mean - sample).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// getTimeout returns the retransmission timeout after timeoutCount consecutive timeouts.
func (e *rttEstimator) getTimeout(options *CallOptions, timeoutCount int) time.Duration {
	timeout, margin := initialRetransmitTimeout, anonymousRetransmitMargin
	if options.Authenticated {
		margin = authenticatedRetransmitMargin
	}
	if e.mean != 0 {
		timeout = e.mean + max(4*e.deviation, margin)
	} else if options.ExpectedRoundTrip > 0 {
		timeout = options.ExpectedRoundTrip*5/4 + margin
	}
	maxTimeout := maxRetransmitTimeout
	if options.Demand.IsCritical() {
		maxTimeout = max(timeout, flow.CriticalInterval)
	}
	if !options.Authenticated && timeoutCount > 1 {
		timeoutCount += timeoutCount - 1 // many readers ask one slow server at the same time
	}
	return min(flow.GetBackoff(timeout, maxTimeout, timeoutCount)+options.ExpectedHandlingTime, maxRetransmitTimeout)
}

// getReorderDelay returns how long to wait for the rest of a flight. An authenticated
// call may be a large write, so it also allows for a busy peer that reads late.
func (e *rttEstimator) getReorderDelay(options *CallOptions) time.Duration {
	delay := max(e.mean/8, minReorderDelay)
	if options.Authenticated {
		return max(delay, min(4*e.deviation, maxRetransmitTimeout/8))
	}
	return delay
}

// latenessEstimator is the mean time by which responses, from any server, came after
// their retransmission timeout. Most sessions have too few samples to show an
// overload, in which each early retransmission adds to the delay that caused it. A
// lost packet or a dead server gives no sample, and so delays no other call.
type latenessEstimator struct{ mean time.Duration }

func (e *latenessEstimator) addSample(sample, timeout time.Duration) {
	// The bound keeps one slow server from delaying the calls to all others.
	lateness := min(max(sample-timeout, 0), 4*e.mean+anonymousRetransmitMargin)
	e.mean += (lateness - e.mean) / 16
}

// extendTimeout adds a margin for the present lateness.
func (e *latenessEstimator) extendTimeout(timeout time.Duration) time.Duration {
	return min(timeout+2*e.mean, maxRetransmitTimeout)
}

// timeoutPolicy has what the calls of a client add to the timeouts of their sessions. The zero value is ready.
type timeoutPolicy struct {
	lateness latenessEstimator
	// margins is by CallOptions.Kind. A mean covers neither a long tail of delays nor a slow handler.
	margins []flow.Margin
}

func (p *timeoutPolicy) getMargin(options *CallOptions) *flow.Margin {
	if missingCount := int(options.Kind) + 1 - len(p.margins); missingCount > 0 {
		p.margins = append(p.margins, make([]flow.Margin, missingCount)...)
	}
	return &p.margins[options.Kind]
}

// getTimeout returns the retransmission timeout after timeoutCount consecutive timeouts.
func (p *timeoutPolicy) getTimeout(rtt *rttEstimator, options *CallOptions, timeoutCount int) time.Duration {
	timeout := rtt.getTimeout(options, timeoutCount)
	if options.IsUrgent || options.Demand.IsCritical() {
		return p.lateness.extendTimeout(timeout)
	}
	return max(p.lateness.extendTimeout(timeout), min(timeout+p.getMargin(options).Get(), maxRetransmitTimeout))
}

// ReplyTiming describes the start of a call's reply.
type ReplyTiming struct {
	// Delay is the time since the first flight.
	Delay time.Duration
	// IsLossless means that the reply answers that flight, or that a poll has met the running handler.
	IsLossless bool
	// IsRetransmitted means that the call has had a timeout.
	IsRetransmitted bool
}

// addReply must precede the reply's sample of rtt.
func (p *timeoutPolicy) addReply(rtt *rttEstimator, options *CallOptions, timing ReplyTiming, now time.Duration) {
	if timing.IsLossless {
		p.getMargin(options).AddReply(timing.Delay-rtt.getTimeout(options, 0), now)
	} else if timing.IsRetransmitted {
		p.getMargin(options).AddLoss()
	}
}
