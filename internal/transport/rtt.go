package transport

import "time"

const (
	// initialRetransmitTimeout exceeds most intercontinental round trips.
	initialRetransmitTimeout = 350 * time.Millisecond
	// minRetransmitMargin covers scheduling delays and a typical handler.
	minRetransmitMargin = 50 * time.Millisecond
	// maxRetransmitTimeout is far below callRetention, so polls keep a call cached.
	maxRetransmitTimeout = 2 * time.Second
)

// rttEstimator smooths round-trip samples as in RFC 6298.
type rttEstimator struct {
	mean, deviation time.Duration
}

// addSample ignores a sample that is not positive.
func (e *rttEstimator) addSample(sample time.Duration) {
	sample = min(sample, maxRetransmitTimeout)
	switch {
	case sample <= 0:
	case e.mean == 0:
		e.mean, e.deviation = sample, sample/2
	default:
		e.deviation += ((e.mean - sample).Abs() - e.deviation) / 4
		e.mean += (sample - e.mean) / 8
	}
}

// getTimeout returns the retransmission timeout after timeoutCount consecutive timeouts.
func (e *rttEstimator) getTimeout(timeoutCount int) time.Duration {
	timeout := initialRetransmitTimeout
	if e.mean != 0 {
		timeout = e.mean + max(4*e.deviation, minRetransmitMargin)
	}
	return min(timeout<<min(timeoutCount, 8), maxRetransmitTimeout)
}
