package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// recordQueueDelay sets reply.IsLate, and steers the limiter by it.
func (r *Router) recordQueueDelay(server identity.Endpoint, reply *Reply) {
	if r.isRelayed(server) {
		return
	}
	if delay, isKnown := r.latencies.measureQueueDelay(server, reply.RoundTrip, r.Limiter.IsAtMinimum()); isKnown {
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
