package announce

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
)

// journal/write-back-pressure.md has the measurements behind these values.
const (
	// minWindow and maxWindow bound the bytes of the requests that start in one round trip.
	minWindow     = 32 << 10
	maxWindow     = 32 << 20
	initialWindow = 128 << 10
	// Short transfers of maxBurstSize in all, about 100 ids, bypass the window once in burstPeriod.
	maxBurstSize = 640 << 10
	burstPeriod  = time.Minute
	// targetQueueDelay is the delay that a bulk transfer may add to most round trips.
	targetQueueDelay = 10 * time.Millisecond
	// maxLateness bounds the weight of a sample, in multiples of its target.
	maxLateness = 8
	// The window doubles in a round trip from a score of minFastGrowthScore. A prompt sample
	// adds 1 and a late one takes latePenalty, so that a lost packet alone does not end that.
	minFastGrowthScore = 64
	latePenalty        = 16
	maxScore           = minFastGrowthScore + latePenalty
	// requestsPerWindow makes requests small on a slow link, where a lookup waits behind each.
	requestsPerWindow = 8
	// minStoreSize keeps the cost of a request and its fsync below that of its records.
	minStoreSize = 8000
	// maxStoreSize keeps a Store, with a view, in datagrams.
	maxStoreSize = 56_000
	// decileStep is the rise of throttle.decile for each sample above it.
	decileStep = 100 * time.Microsecond
	maxDecile  = 8 * time.Millisecond
	// minRetransmissionDelay is the transport's wait for a reply, beyond a round trip.
	minRetransmissionDelay = 40 * time.Millisecond
	// maxUnqueuedRoundTrip exceeds that of intercontinental routes.
	maxUnqueuedRoundTrip = 350 * time.Millisecond
	// baselinePeriod is how long a round trip counts as the lowest, since routes change.
	baselinePeriod = 20 * time.Second
	// fullServerMemory is how long short transfers ask for room after a server had none.
	fullServerMemory = time.Minute
)

// throttle fits a provider's large requests to the links on their way. Its window
// follows how much longer than its lowest a round trip to each server takes.
type throttle struct {
	router *routing.Router
	// maxRate is in bytes per second, or 0 for no limit.
	maxRate      int
	nextSendTime time.Duration
	// pacer has one request at a time wait for nextSendTime and for window.
	pacer, window flow.Window
	// limit bounds the load of window and excessSize, which is from enterAtOnce.
	limit, excessSize int

	// baselines has the lowest round trip to each server in the period that ends at
	// periodEnd, and previousBaselines that in the period before.
	baselines, previousBaselines map[identity.Endpoint]time.Duration
	periodEnd                    time.Duration
	// decile is the lowest decile of the delays. It is about 0 on links that are often
	// idle, and otherwise measures jitter. It stays below twice smallDecile, its last value
	// while limit was too small to cause a queue.
	decile, smallDecile time.Duration
	// score is high while nearly all samples are prompt.
	score int
	// hasMetQueue means that score has been low once. The window then grows by a quarter instead of doubling.
	hasMetQueue bool
	// unprobedSize is the bytes that were sent since the last probe, without a Reserve.
	unprobedSize int
	// burstSize is the bytes that have bypassed the window in the period that ends at burstEnd.
	burstSize int
	burstEnd  time.Duration
	// fullServerEnd is fullServerMemory after a server was last full.
	fullServerEnd time.Duration
}

func newThrottle(router *routing.Router, maxRate int) *throttle {
	t := &throttle{router: router, maxRate: maxRate, score: maxScore}
	t.setLimit(initialWindow)
	return t
}

func (t *throttle) setLimit(limit int) {
	t.limit = min(max(limit, minWindow), maxWindow)
	t.window.SetLimit(t.limit - t.excessSize)
}

// enterAtOnce counts size bytes that are sent whether or not there is room.
func (t *throttle) enterAtOnce(size int) (release func(isSent bool)) {
	t.chargeRate(size)
	t.excessSize += size
	t.setLimit(t.limit)
	return func(bool) {
		t.excessSize -= size
		t.setLimit(t.limit)
	}
}

// getStoreSize returns the size at which a Store is full.
func (t *throttle) getStoreSize() int {
	return min(max(t.limit/requestsPerWindow, minStoreSize), maxStoreSize)
}

// submit runs send once there is room for size bytes, unless *isStopped by then. send
// must call release, and say whether it has sent them; only the first call counts.
// getSize runs when the request is the next one.
func (t *throttle) submit(getSize func() int, isStopped *bool, send func(release func(isSent bool))) {
	t.pacer.Submit(1, func(releasePacer func()) {
		enter := func() {
			if *isStopped {
				releasePacer()
				return
			}
			size := getSize()
			t.window.Submit(size, func(releaseWindow func()) {
				defer releasePacer()
				if *isStopped {
					releaseWindow()
					return
				}
				charge := t.chargeRate(size)
				send(func(isSent bool) {
					if !isSent {
						t.nextSendTime -= charge
					}
					charge = 0
					releaseWindow()
				})
			})
		}
		if delay := t.nextSendTime - t.router.Uptime(); delay > 0 {
			t.router.AfterFunc(delay, enter)
		} else {
			enter()
		}
	})
}

// chargeRate postpones the next request, and returns by how much.
func (t *throttle) chargeRate(size int) (charge time.Duration) {
	if t.maxRate > 0 {
		charge = time.Duration(size) * time.Second / time.Duration(t.maxRate)
		t.nextSendTime = max(t.nextSendTime, t.router.Uptime()-targetQueueDelay) + charge
	}
	return charge
}

func (t *throttle) recordFullServer()   { t.fullServerEnd = t.router.Uptime() + fullServerMemory }
func (t *throttle) hasFullServer() bool { return t.router.Uptime() < t.fullServerEnd }

// isCalm reports whether nearly all samples are prompt.
func (t *throttle) isCalm() bool { return t.score >= minFastGrowthScore }

// takeBurst reports whether size bytes may bypass the window, and then counts them.
func (t *throttle) takeBurst(size int) bool {
	if now := t.router.Uptime(); now >= t.burstEnd {
		t.burstSize, t.burstEnd = 0, now+burstPeriod
	}
	if t.maxRate > 0 || !t.isCalm() || t.burstSize+size > maxBurstSize {
		return false
	}
	t.burstSize += size
	return true
}

// takeProbedSize counts a request of size bytes. If a probe is due, it returns the bytes since the last one.
func (t *throttle) takeProbedSize(size int) (probedSize int) {
	if t.unprobedSize += size; t.unprobedSize >= t.limit/requestsPerWindow {
		probedSize, t.unprobedSize = t.unprobedSize, 0
	}
	return probedSize
}

// recordOverdueProbe makes requests wait for a sample soon, since a full link gives none.
func (t *throttle) recordOverdueProbe() { t.score = max(t.score-latePenalty, 0) }

// addSample takes the round trip of a small request that preceded size bytes.
func (t *throttle) addSample(server identity.Endpoint, roundTrip time.Duration, size int) {
	lateness := t.measureLateness(server, roundTrip)
	switch t.score = min(t.score+1, maxScore); {
	case lateness > 0:
		t.score = max(t.score-latePenalty*lateness, 0)
		t.hasMetQueue = t.hasMetQueue || !t.isCalm()
		t.setLimit(t.limit - size*lateness/8)
	case t.window.GetWaitingCount() == 0:
	case t.isCalm() && t.hasMetQueue:
		t.setLimit(t.limit + size/4)
	case t.isCalm():
		t.setLimit(t.limit + size)
	default:
		t.setLimit(t.limit + size/8)
	}
}

// measureLateness returns the queueing delay in roundTrip, in multiples of its target.
func (t *throttle) measureLateness(server identity.Endpoint, roundTrip time.Duration) int {
	baseline, isKnown := t.updateBaseline(server, roundTrip)
	if !isKnown { // an estimate is too rough to show a short queue
		return min(int(roundTrip/maxUnqueuedRoundTrip), 1)
	}
	delay := max(roundTrip-baseline, 0)
	t.updateDecile(delay)
	lateness := int(delay / (targetQueueDelay + 10*t.decile))
	if delay > baseline+minRetransmissionDelay { // a lost packet says nothing about the length of a queue
		return min(lateness, 1)
	}
	return min(lateness, maxLateness)
}

// updateBaseline returns the lowest round trip to server before this one.
func (t *throttle) updateBaseline(server identity.Endpoint, roundTrip time.Duration) (baseline time.Duration, isKnown bool) {
	if now := t.router.Uptime(); now >= t.periodEnd {
		if t.previousBaselines = t.baselines; now >= t.periodEnd+baselinePeriod {
			t.previousBaselines = nil
		}
		t.baselines, t.periodEnd = map[identity.Endpoint]time.Duration{}, now+baselinePeriod
	}
	current, hasCurrent := t.baselines[server]
	t.baselines[server] = min(cmp.Or(current, roundTrip), roundTrip)
	if previous, hasPrevious := t.previousBaselines[server]; hasPrevious {
		return min(cmp.Or(current, previous), previous), true
	}
	if !hasCurrent {
		return t.router.GetMeasuredRoundTrip(server)
	}
	return current, true
}

func (t *throttle) updateDecile(delay time.Duration) {
	if delay > t.decile {
		t.decile = min(t.decile+decileStep, maxDecile)
	} else {
		t.decile = max(t.decile-9*decileStep, 0)
	}
	if t.limit <= 2*minWindow {
		t.smallDecile = t.decile
	}
	t.decile = min(t.decile, 2*t.smallDecile)
}

// getOverdueDelay returns the time after which a small request to server is lost or in a long queue.
func (t *throttle) getOverdueDelay(server identity.Endpoint) time.Duration {
	return overdueMargin + min(2*t.router.GetOverdueDelay(server), t.router.Network.RequestTimeout/4)
}
