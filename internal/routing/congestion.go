package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// pathDelaySampleCount is the replies over which pathDelay is smoothed: about one lookup's.
	pathDelaySampleCount = 16
	// maxPathDelaySample keeps a few stalled servers from setting pathDelay.
	maxPathDelaySample = time.Second
)

// pathDelay is the excess over their baselines that all servers' replies have although
// nothing is overloaded, as on a link with jitter or after a move to a slower one.
type pathDelay struct{ estimate, recentMean time.Duration }

// subtractFrom returns what is left of delay for queues. isIdle means that neither this
// peer's requests nor the server's load can have caused it.
func (p *pathDelay) subtractFrom(delay time.Duration, isIdle bool) time.Duration {
	sample := min(delay, maxPathDelaySample)
	if p.recentMean += (sample - p.recentMean) / (4 * pathDelaySampleCount); isIdle {
		p.estimate += (sample - p.estimate) / pathDelaySampleCount
	}
	p.estimate = min(p.estimate, p.recentMean)
	return max(delay-p.estimate, 0)
}

// recordQueueDelay sets reply.IsLate, and steers the limiter by it.
func (r *Router) recordQueueDelay(server identity.Endpoint, reply *Reply) {
	if r.isRelayed(server) {
		return
	}
	if delay, isKnown := r.latencies.measureQueueDelay(server, reply.RoundTrip, r.Limiter.IsAtMinimum()); isKnown {
		delay = r.pathDelay.subtractFrom(delay, r.Limiter.IsAtMinimum() && reply.Threshold == 0)
		if reply.IsLate = delay >= flow.LateDelay; wire.IsAwaited(reply.Query) {
			r.Limiter.AddReply(delay)
		}
	}
}

// measureQueueDelay returns the excess of sample over the server's baseline. That rises
// only if mayRise, when this peer's own requests are too few to fill a queue and the
// path may have changed instead.
func (l *latencies) measureQueueDelay(server identity.Endpoint, sample time.Duration, mayRise bool) (delay time.Duration, isKnown bool) {
	e, hasEstimate := l.get(server)
	baseline := e.baseline.Duration()
	if baseline == 0 && e.isMeasured {
		baseline = e.getRoundTrip()
	} else if baseline == 0 && hasEstimate {
		baseline = e.getRoundTrip()*3/2 + maxHintError/2
	}
	delay, isKnown = max(sample-baseline, 0), baseline != 0
	if !isKnown || delay == 0 {
		baseline = sample
	} else if mayRise {
		baseline += delay / 8
	}
	if hasEstimate { // else the next sample is the first baseline
		e.baseline = wire.NewRoundTrip(baseline - time.Microsecond)
		l.current[getLatencyKey(server)] = e
	}
	return delay, isKnown
}
