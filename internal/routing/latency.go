package routing

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minHedgeDelay keeps scheduling noise from causing extra requests.
	minHedgeDelay = 50 * time.Millisecond
	// initialRoundTrip is a typical wide-area round trip.
	initialRoundTrip = 100 * time.Millisecond
	// maxHintError is the largest uncertainty with which a hint is still used.
	maxHintError = 60 * time.Millisecond
	// minRoundTripGain keeps measurement noise from changing a choice.
	minRoundTripGain = 10 * time.Millisecond
	// maxGenerationSize holds every server of a network of 60,000.
	maxGenerationSize = 1 << 16
)

// estimate is the round trip to one server.
type estimate struct {
	microseconds uint32
	// baseline is the round trip without queues, or 0 before the first sample.
	baseline wire.RoundTrip
	// isMeasured is false for a value that follows from another server's hint.
	isMeasured bool
	// wasOverruled means that a hint has replaced a measurement, which happens only
	// once, since some paths are slower than a detour.
	wasOverruled bool
}

func (e estimate) getRoundTrip() time.Duration {
	return time.Duration(e.microseconds) * time.Microsecond
}

// latencies is what a peer knows about round trips.
type latencies struct {
	// current replaces previous when it is full, which evicts the servers that
	// have had no update for a generation.
	current, previous map[uint64]estimate
	// mean and deviation are smoothed over all servers.
	mean, deviation time.Duration
	// unknownMean is smoothed over the servers that had no estimate. It exceeds mean,
	// because a peer prefers near servers among those that it knows.
	unknownMean time.Duration
	// lateness is the smoothed excess of a sample over its server's estimate.
	lateness time.Duration
	// minimum follows the lowest recent samples.
	minimum time.Duration
	// timeout is the estimate of a server whose last call timed out.
	timeout time.Duration
}

func newLatencies(timeout time.Duration) latencies {
	return latencies{current: map[uint64]estimate{}, mean: initialRoundTrip, unknownMean: initialRoundTrip, minimum: initialRoundTrip, timeout: timeout}
}

// getLatencyKey includes the address, so that a false one cannot discredit a server.
func getLatencyKey(server identity.Endpoint) uint64 {
	ip := server.Address.Addr().As16()
	return binary.LittleEndian.Uint64(server.ID[:]) ^ binary.LittleEndian.Uint64(ip[:]) ^ binary.LittleEndian.Uint64(ip[8:]) ^ uint64(server.Address.Port())
}

func (l *latencies) get(server identity.Endpoint) (estimate, bool) {
	key := getLatencyKey(server)
	e, isKnown := l.current[key]
	if !isKnown {
		e, isKnown = l.previous[key]
	}
	return e, isKnown
}

func (l *latencies) set(server identity.Endpoint, roundTrip time.Duration, isMeasured bool) {
	old, _ := l.get(server)
	if len(l.current) >= maxGenerationSize {
		l.current, l.previous = map[uint64]estimate{}, l.current
	}
	l.current[getLatencyKey(server)] = estimate{uint32(min(roundTrip.Microseconds(), math.MaxUint32)), old.baseline, isMeasured, old.wasOverruled || old.isMeasured && !isMeasured}
}

// addSample returns the new estimate. It falls at once and rises slowly, because
// retransmissions and queues only ever add to a round trip.
func (l *latencies) addSample(server identity.Endpoint, sample time.Duration) time.Duration {
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / 8
	l.mean += (sample - l.mean) / 8
	l.minimum = min(sample, l.minimum+l.minimum/256+time.Microsecond)
	if old, isKnown := l.get(server); !isKnown {
		l.unknownMean += (sample - l.unknownMean) / 8
	} else if old.isMeasured {
		excess := max(sample-old.getRoundTrip(), 0)
		l.lateness += (excess - l.lateness) / 32
		sample -= excess - excess/8
	}
	l.set(server, sample, true)
	return sample
}

// interpretHint returns the round trip to server, given that to a responder and
// the responder's hint. The true value lies between their difference and their
// sum, so the result is reliable only if one of them is small. A measurement
// stands unless it is far above the sum, as after a retransmission or an overload.
func (l *latencies) interpretHint(server identity.Endpoint, responder time.Duration, hint wire.RoundTrip) (roundTrip time.Duration, isFromHint bool) {
	isReliable := hint != 0 && min(responder, hint.Duration()) <= maxHintError
	if e, _ := l.get(server); e.isMeasured && (!isReliable || e.wasOverruled || e.getRoundTrip() >= l.timeout || !isFaster(responder+hint.Duration(), e.getRoundTrip())) {
		return e.getRoundTrip(), false
	}
	if hint == 0 {
		return max(responder, l.mean), false
	}
	return time.Duration(math.Hypot(float64(responder), float64(hint.Duration()))), isReliable
}

// addHint stores a reliable result of interpretHint, and returns any.
func (l *latencies) addHint(server identity.Endpoint, responder time.Duration, hint wire.RoundTrip) time.Duration {
	roundTrip, isFromHint := l.interpretHint(server, responder, hint)
	if isFromHint {
		l.set(server, roundTrip, false)
	}
	return roundTrip
}

// addFailure makes other servers preferable until the next sample.
func (l *latencies) addFailure(server identity.Endpoint, isTimeout bool) {
	if e, _ := l.get(server); isTimeout {
		l.set(server, l.timeout, true)
	} else {
		l.set(server, min(2*e.getRoundTrip()+hopCost, l.timeout), true)
	}
}

// newHint returns the measured round trip to server, or 0.
func (l *latencies) newHint(server identity.Endpoint) wire.RoundTrip {
	if e, _ := l.get(server); e.isMeasured {
		return wire.NewRoundTrip(e.getRoundTrip())
	}
	return 0
}

// isFaster reports whether a is enough below b to be worth a change.
func isFaster(a, b time.Duration) bool { return a+a/4+minRoundTripGain < b }

// EstimateRoundTrip returns the round trip to server, or else what an unknown
// server is expected to take, and false. After a timeout it is the request timeout and false.
func (r *Router) EstimateRoundTrip(server identity.Endpoint) (roundTrip time.Duration, isKnown bool) {
	if e, isKnown := r.latencies.get(server); isKnown {
		return e.getRoundTrip(), e.getRoundTrip() < r.Network.RequestTimeout
	}
	return max(r.latencies.mean, r.latencies.unknownMean), false
}

// GetMeasuredRoundTrip is EstimateRoundTrip without the values that follow from hints.
func (r *Router) GetMeasuredRoundTrip(server identity.Endpoint) (roundTrip time.Duration, isKnown bool) {
	e, _ := r.latencies.get(server)
	return e.getRoundTrip(), e.isMeasured && e.getRoundTrip() < r.Network.RequestTimeout
}

// IsNear reports whether no server is known to be much faster than roundTrip.
func (r *Router) IsNear(roundTrip time.Duration) bool {
	return !isFaster(r.latencies.minimum*3/2, roundTrip)
}

// GetHedgeDelay returns the wait after which few replies of any server still arrive.
func (r *Router) GetHedgeDelay() time.Duration {
	return min(max(r.latencies.mean+3*r.latencies.deviation, minHedgeDelay), r.Network.RequestTimeout/2)
}

// GetOverdueDelay returns the wait after which the reply of server is probably lost.
func (r *Router) GetOverdueDelay(server identity.Endpoint) time.Duration {
	if r.IsOverloadConfirmed() && r.HasOverloadSigns() {
		return r.Network.RequestTimeout / 2
	}
	roundTrip, isKnown := r.EstimateRoundTrip(server)
	if !isKnown {
		roundTrip = r.latencies.mean
	}
	if r.NeedsHandshake(server) {
		roundTrip *= 2
	}
	return min(roundTrip+roundTrip/4+2*minRoundTripGain+max(3*r.latencies.lateness, r.getExpectedQueueDelay()), r.Network.RequestTimeout/2)
}
