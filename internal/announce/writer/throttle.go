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
	// minWindow and maxWindow bound the bytes of the requests that start in one round trip.
	minWindow     = 8000
	maxWindow     = 32 << 20
	initialWindow = 256 << 10
	// jitterWindow is left by delays up to maxLateness, which may be jitter that is not yet measured.
	jitterWindow = 32 << 10
	// The window grows fast from a score of minFastGrowthScore. A prompt sample adds 1
	// and a late one takes latePenalty, so that one alone does not end that.
	minFastGrowthScore = 64
	latePenalty        = 16
	maxScore           = minFastGrowthScore + latePenalty
	// maxLateness bounds the weight of a sample, in multiples of its target.
	maxLateness = 4
	// minAdmissionLateness exceeds the delay that the first contacts of one provider cause each other.
	minAdmissionLateness = 10
	// fixedDecrease keeps late samples below a fifth while requests have minStoreSize.
	fixedDecrease = 3000
	// requestsPerWindow makes requests small on a slow link, where a lookup waits behind each.
	requestsPerWindow = 8
	// minStoreSize keeps the cost of a request and its fsync below that of its records.
	minStoreSize = 8000
	// MaxStoreSize keeps a Store, with a view, in datagrams.
	MaxStoreSize = 56_000
	// minQueueSampleCount is the samples in a row beyond maxLateness that take the window below jitterWindow.
	// A queue on the link delays every packet, and a busy server only its own.
	minQueueSampleCount = 3
	// holdSampleCount is the replies, about those of two regions, in which holdTime falls to a third.
	holdSampleCount = 64
	// linkSampleCount is about the replies in linkRoundTrip.
	linkSampleCount = 16
	// maxHoldTime bounds the delay that a slow server adds to the retransmissions to the others.
	maxHoldTime = time.Second
	// rateCheckInterval is how often a waiting request reads the rate limit again.
	rateCheckInterval = time.Second
)

// Throttle fits a provider's large requests to the links on their way. Its window
// shrinks while round trips show a queue or many packets are lost, and grows otherwise.
type Throttle struct {
	router   *routing.Router
	meter    queueMeter
	loss     lossMeter
	capacity capacityMeter
	// busy counts the replies that report a queue, and denials those that refuse a place in it.
	busy, denials busyMeter
	retries       retryPacer
	// getMaxRate returns bytes per second, or 0 for no limit. rate is its last result.
	getMaxRate   func() int
	rate         int
	nextSendTime time.Duration
	// nextLeaseTime is nextSendTime for requests with only leases, which no Store postpones.
	nextLeaseTime time.Duration
	// pacer has one request at a time wait for nextSendTime and for window. leasePacer
	// does so for those with only leases, so that no queue of Stores outlasts an expiry.
	pacer, leasePacer, window flow.Window
	limit                     int
	// score is high while nearly all samples are prompt.
	score int
	// queueSampleCount is the latest samples in a row that were beyond maxLateness.
	queueSampleCount int
	// hasMetQueue means that score has been low once. The window then grows by a quarter instead of doubling.
	hasMetQueue bool
	// unprobedSize is the bytes that were sent since the last probe.
	unprobedSize int
	// answeredTime is when the latest request that has given a sample was sent.
	answeredTime time.Duration
	// holdTime is about the longest time that one of the last Stores has spent in its server.
	holdTime time.Duration
	// linkRoundTrip is the mean of the rest of their round trips.
	linkRoundTrip time.Duration
}

// NewThrottle takes a function that returns the rate limit in bytes per second, or 0 for none.
func NewThrottle(router *routing.Router, getMaxRate func() int) *Throttle {
	t := &Throttle{router: router, meter: queueMeter{router: router}, retries: retryPacer{router: router}, getMaxRate: getMaxRate, score: maxScore}
	t.setLimit(initialWindow)
	return t
}

// GetAnsweredTime returns the uptime at which the latest answered probe was sent.
func (t *Throttle) GetAnsweredTime() time.Duration { return t.answeredTime }

func (t *Throttle) setLimit(limit int) {
	t.limit = min(max(limit, minWindow), maxWindow)
	t.window.SetLimit(t.limit)
}

// GetStoreSize returns the size at which a Store is full.
func (t *Throttle) GetStoreSize() int {
	return max(t.getWindowShare(), min(t.capacity.getSize(), contendedStoreSize))
}

// getWindowShare returns the size of a request on a link whose rate the window has found.
func (t *Throttle) getWindowShare() int {
	return min(max(t.limit/requestsPerWindow, minStoreSize), MaxStoreSize)
}

// submit runs send once there is room for a request to server, unless *isStopped by then.
// getSize runs when the request is the next one. send must call release, any number of times,
// once the request has arrived.
func (t *Throttle) submit(server identity.Endpoint, hasOnlyLeases bool, getSize func() int, isStopped *bool, send func(release func())) {
	pacer, nextTime := &t.pacer, &t.nextSendTime
	if hasOnlyLeases {
		pacer, nextTime = &t.leasePacer, &t.nextLeaseTime
	}
	pacer.Submit(1, func(releasePacer func()) {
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
				if t.chargeRate(&t.nextSendTime, size); hasOnlyLeases {
					t.chargeRate(&t.nextLeaseTime, size)
				}
				if t.loss.addRequest(size, t.limit) {
					t.halveLimit()
				}
				send(t.releaseWhenOverdue(server, size, releaseWindow))
			})
		}
		t.waitUntil(nextTime, *nextTime, enter)
	})
}

// waitUntil runs done at the uptime *nextTime, which may move closer meanwhile but no further than maxEndTime.
func (t *Throttle) waitUntil(nextTime *time.Duration, maxEndTime time.Duration, done func()) {
	t.updateRate()
	switch delay := min(*nextTime, maxEndTime) - t.router.Uptime(); {
	case delay > rateCheckInterval:
		t.router.AfterFunc(rateCheckInterval, func() { t.waitUntil(nextTime, maxEndTime, done) })
	case delay > 0:
		t.router.AfterFunc(delay, done)
	default:
		done()
	}
}

// updateRate applies a higher limit to the bytes that have been charged. At a low
// rate, the wait after one request could otherwise outlast the deadline of a fill.
func (t *Throttle) updateRate() {
	rate, now := t.getMaxRate(), t.router.Uptime()
	for _, nextTime := range []*time.Duration{&t.nextSendTime, &t.nextLeaseTime} {
		if rate > t.rate && *nextTime > now {
			*nextTime = now + time.Duration(float64(*nextTime-now)*float64(t.rate)/float64(rate))
		}
	}
	t.rate = rate
}

// releaseWhenOverdue keeps slow or silent servers from filling the window. If no later
// request has been answered by then, the link is full, and the window shrinks by size.
// While servers keep requests for longer than the links do, a request leaves the window when its reply would otherwise have come.
func (t *Throttle) releaseWhenOverdue(server identity.Endpoint, size int, releaseWindow func()) (release func()) {
	sendTime := t.router.Uptime()
	roundTrip := max(min(t.router.GetOverdueDelay(server), t.router.Network.RequestTimeout/8), t.meter.baselines[server])
	delay := overdueMargin + 2*roundTrip
	isHeld := t.holdTime > max(t.linkRoundTrip, flow.PromptDelay) && t.linkRoundTrip < delay
	if isHeld {
		delay = max(t.linkRoundTrip, targetQueueDelay)
	}
	cancelTimer := t.router.AfterFunc(delay, func() {
		if !isHeld && t.answeredTime < sendTime && t.hasWaiters() {
			t.setLimit(t.limit - size)
		}
		releaseWindow()
	})
	return func() {
		cancelTimer()
		releaseWindow()
	}
}

// chargeRate postpones *nextTime by the time that size bytes take.
func (t *Throttle) chargeRate(nextTime *time.Duration, size int) {
	if t.updateRate(); t.rate > 0 {
		*nextTime = max(*nextTime, t.router.Uptime()-targetQueueDelay) + time.Duration(size)*time.Second/time.Duration(t.rate)
	}
}

func (t *Throttle) hasWaiters() bool { return t.pacer.GetLoad()+t.leasePacer.GetLoad() > 0 }

// takeProbedSize counts a request of size bytes. If a probe is due, it returns the bytes since the last one.
func (t *Throttle) takeProbedSize(size int) (probedSize int) {
	if t.unprobedSize += size; t.unprobedSize >= t.GetStoreSize() {
		probedSize, t.unprobedSize = t.unprobedSize, 0
	}
	return probedSize
}

// addSample takes the reply to a probe that stands for size bytes, or with 0 that to a request for admission.
func (t *Throttle) addSample(server identity.Endpoint, sendTime time.Duration, holdMilliseconds uint32, size int) {
	t.answeredTime = max(t.answeredTime, sendTime)
	lateness := t.meter.measureLateness(server, t.getLinkRoundTrip(sendTime, holdMilliseconds), t.getWindowShare() == minStoreSize)
	if t.queueSampleCount++; lateness <= maxLateness {
		t.queueSampleCount = 0
	}
	if size > 0 {
		t.adjustLimit(lateness, size)
	} else if lateness >= minAdmissionLateness {
		t.adjustLimit(lateness, minStoreSize)
	}
}

// addDelivery takes the reply to a Store of size bytes.
func (t *Throttle) addDelivery(server identity.Endpoint, sendTime time.Duration, holdMilliseconds uint32, size int) {
	if delay := t.getLinkRoundTrip(sendTime, holdMilliseconds) - t.meter.baselines[server]; delay >= 0 { // or the baseline has a queue
		t.capacity.addDelivery(size, delay, t.router.Uptime())
	}
}

// addHoldTime takes the reply to any Store.
func (t *Throttle) addHoldTime(sendTime time.Duration, holdMilliseconds uint32) {
	sample := t.getLinkRoundTrip(sendTime, holdMilliseconds)
	t.linkRoundTrip = cmp.Or(t.linkRoundTrip, sample)
	t.linkRoundTrip += (sample - t.linkRoundTrip) / linkSampleCount
	t.holdTime = max(t.holdTime-t.holdTime/holdSampleCount, min(time.Duration(holdMilliseconds)*time.Millisecond, maxHoldTime))
}

// getLinkRoundTrip leaves out the time in the server, whose admission limits its own queue.
func (t *Throttle) getLinkRoundTrip(sendTime time.Duration, holdMilliseconds uint32) time.Duration {
	return max(t.router.Uptime()-sendTime-time.Duration(holdMilliseconds)*time.Millisecond, time.Microsecond)
}

func (t *Throttle) adjustLimit(lateness, size int) {
	t.score = max(min(t.score+1, maxScore)-latePenalty*lateness, 0)
	isCalm := t.score >= minFastGrowthScore
	switch t.hasMetQueue = t.hasMetQueue || !isCalm; {
	case lateness > 0:
		t.decreaseLimit(lateness, size)
	case !t.hasWaiters():
	case !t.hasMetQueue:
		t.setLimit(t.limit + size)
	case isCalm:
		t.setLimit(t.limit + size/4)
	case t.limit < jitterWindow:
		t.setLimit(t.limit + size/32)
	default:
		t.setLimit(t.limit + size/8)
	}
}

func (t *Throttle) halveLimit() {
	t.score, t.hasMetQueue = 0, true
	t.capacity.recordLoss(t.router.Uptime())
	t.setLimit(t.limit / 2)
}

// decreaseLimit weighs long delays most on a slow link. On a fast one they come mostly from schedulers.
func (t *Throttle) decreaseLimit(lateness, size int) {
	floor := min(t.limit, jitterWindow)
	if t.queueSampleCount >= minQueueSampleCount && t.capacity.getSize() < contendedStoreSize {
		floor = minWindow
	}
	lateness = min(lateness, maxLateness)
	t.setLimit(max(t.limit-lateness*(size/8+lateness*fixedDecrease*minStoreSize/t.GetStoreSize()), floor))
}
