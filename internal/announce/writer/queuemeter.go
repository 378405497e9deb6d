package writer

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
)

// journal/write-flow-on-machines.md has the measurements behind these values.
const (
	// targetQueueDelay is the delay that a bulk transfer may add to most round trips.
	targetQueueDelay = 10 * time.Millisecond
	// decileStep is the rise of queueMeter.decile for each sample above it.
	decileStep = 100 * time.Microsecond
	maxDecile  = 5 * time.Millisecond
	// minRetransmissionDelay is the transport's wait for a reply, beyond a round trip.
	minRetransmissionDelay = 40 * time.Millisecond
	// maxUnqueuedRoundTrip exceeds that of intercontinental routes.
	maxUnqueuedRoundTrip = 350 * time.Millisecond
	// baselinePeriod is how long a round trip counts as the lowest, since routes change.
	baselinePeriod = 20 * time.Second
	// minSteadyCount is the samples in a row that show a longer route.
	minSteadyCount = 8
)

// queueMeter measures how much longer than its lowest a round trip to a server takes.
type queueMeter struct {
	router *routing.Router
	// baselines has the lowest round trip to each server in the period that ends at
	// periodEnd, and previousBaselines that in the period before.
	baselines, previousBaselines map[identity.Endpoint]time.Duration
	periodEnd                    time.Duration
	// decile is the lowest decile of the delays. It is about 0 on links that are often
	// idle, and otherwise measures jitter. It stays below twice smallDecile, its last value
	// while the provider sent too little to cause a queue, which is halved in each period.
	decile, smallDecile time.Duration
	// lastDelay is that of the last sample. The steadyCount since steadyTime were about steadyDelay.
	lastDelay, steadyDelay, steadyTime time.Duration
	steadyCount                        int
}

// measureLateness returns the queueing delay in roundTrip, in multiples of its target.
// isIdle means that the provider sends too little to cause a queue.
func (m *queueMeter) measureLateness(server identity.Endpoint, roundTrip time.Duration, isIdle bool) int {
	baseline, isKnown := m.updateBaseline(server, roundTrip)
	if !isKnown { // an estimate is too rough to show a short queue
		baseline = maxUnqueuedRoundTrip
	}
	delay, lastDelay := max(roundTrip-baseline, 0), m.lastDelay
	if isKnown {
		// Among a server's first 10 samples, over a tenth lower its baseline, whatever the jitter.
		// Only a drop beyond any jitter counts, since that shows a former queue.
		if roundTrip >= baseline || baseline-roundTrip > 10*maxDecile {
			m.updateDecile(delay, isIdle)
		}
		m.detectLongerRoute(delay, roundTrip)
	}
	lateness := int(max(delay-10*m.decile, 0) / targetQueueDelay)
	if m.lastDelay = delay; lastDelay <= minRetransmissionDelay && (!isKnown || delay > baseline+minRetransmissionDelay) {
		return 0 // a lost packet, since so long a queue would have delayed the last sample too
	}
	return lateness
}

// detectLongerRoute adds to all baselines a long delay that has not changed for two round
// trips. The provider has slowed down meanwhile, which would have shortened a queue.
func (m *queueMeter) detectLongerRoute(delay, roundTrip time.Duration) {
	now := m.router.Uptime()
	if m.steadyCount++; delay < flow.LateDelay || (delay-m.steadyDelay).Abs() > targetQueueDelay {
		m.steadyDelay, m.steadyTime, m.steadyCount = delay, now, 0
	}
	if m.steadyCount < minSteadyCount || now-m.steadyTime < 2*roundTrip {
		return
	}
	m.steadyDelay = 0
	for _, baselines := range []map[identity.Endpoint]time.Duration{m.baselines, m.previousBaselines} {
		for server := range baselines {
			baselines[server] += delay
		}
	}
}

// updateBaseline returns the lowest round trip to server before this one.
func (m *queueMeter) updateBaseline(server identity.Endpoint, roundTrip time.Duration) (baseline time.Duration, isKnown bool) {
	if now := m.router.Uptime(); now >= m.periodEnd {
		if m.previousBaselines = m.baselines; now >= m.periodEnd+baselinePeriod {
			m.previousBaselines = nil
		}
		m.baselines, m.periodEnd = map[identity.Endpoint]time.Duration{}, now+baselinePeriod
		m.smallDecile /= 2
	}
	current, hasCurrent := m.baselines[server]
	m.baselines[server] = min(cmp.Or(current, roundTrip), roundTrip)
	if previous, hasPrevious := m.previousBaselines[server]; hasPrevious {
		return min(cmp.Or(current, previous), previous), true
	}
	if !hasCurrent {
		return m.router.GetMeasuredRoundTrip(server)
	}
	return current, true
}

func (m *queueMeter) updateDecile(delay time.Duration, isIdle bool) {
	if delay > m.decile {
		m.decile = min(m.decile+decileStep, maxDecile)
	} else {
		m.decile = max(m.decile-9*decileStep, 0)
	}
	if isIdle {
		m.smallDecile = m.decile
	}
	m.decile = min(m.decile, 2*m.smallDecile)
}
