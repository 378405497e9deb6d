package transport

import (
	"math"
	"time"
)

const (
	// bundleDelay is the longest wait of a request for others to the same server.
	bundleDelay = 4 * time.Millisecond
	// repeatWindowLength and slowWindowLength are the requests over which bundlePolicy averages. A lookup has 20.
	repeatWindowLength, slowWindowLength = 512, 2048
	// minRepeatShare is 1 - 1/e. From it on, bundles halve the datagrams of requests at random times.
	minRepeatShare = 0.63
	// Round trips count as slow from when slowShare exceeds the first until it falls below the second.
	// Bundles relieve busy servers, which lowers the share.
	slowEntryShare, slowExitShare = 0.2, 0.03
	// maxRequestPause is the time without a request after which bundlePolicy starts again.
	maxRequestPause = 16 * bundleDelay
)

// bundlePolicy lets requests wait for a bundle only while that halves their datagrams, and
// distance or load makes round trips longer than the wait. See journal/bundles.md.
type bundlePolicy struct {
	// repeatShare is of the requests that follow another of their session within bundleDelay.
	repeatShare float64
	// slowShare is of the round trips that exceed bundleDelay, without their wait for a bundle.
	slowShare         float64
	hasSlowRoundTrips bool
	// sendTime is when the latest bundles are due.
	lastRequestTime, sendTime time.Time
}

// addToShare returns the exponential moving average after one more sample.
func addToShare(share, windowLength float64, isCounted bool) float64 {
	if share -= share / windowLength; isCounted {
		share += 1 / windowLength
	}
	return share
}

// addRequest takes the time of the session's previous request. It returns how long the request would wait, or 0 to send it now.
func (p *bundlePolicy) addRequest(now, previousTime time.Time) (wait time.Duration) {
	if now.Sub(p.lastRequestTime) > maxRequestPause {
		p.repeatShare = 0
	}
	p.repeatShare, p.lastRequestTime = addToShare(p.repeatShare, repeatWindowLength, now.Sub(previousTime) < bundleDelay), now
	if p.repeatShare < minRepeatShare || !p.hasSlowRoundTrips {
		return 0
	}
	if !now.Before(p.sendTime) {
		p.sendTime = now.Add(bundleDelay)
	}
	return p.sendTime.Sub(now)
}

func (p *bundlePolicy) addRoundTrip(roundTrip time.Duration) {
	p.slowShare = addToShare(p.slowShare, slowWindowLength, roundTrip > bundleDelay)
	p.hasSlowRoundTrips = p.slowShare >= slowEntryShare || p.hasSlowRoundTrips && p.slowShare >= slowExitShare
}

// shouldBundle follows the first recordFlight of call. It needs the lock.
func (c *client) shouldBundle(call *outboundCall) bool {
	if !call.options.MayBundle {
		return false
	}
	session := call.session
	wait := c.bundlePolicy.addRequest(call.startTime, session.bundleCallTime)
	if session.bundleCallTime = call.startTime; session.handshake != nil || !session.hasToken() {
		wait = 0
	}
	call.bundleWait = wait
	return wait > 0
}

// GetBundleLoad estimates how many calls with CallOptions.MayBundle one server gets during the wait for a bundle.
// It is proportional to their rate, or 0 while round trips are too short for that wait. Requests are bundled from a load of 1.
func (t *Transport) GetBundleLoad() float64 {
	t.client.mutex.Lock()
	defer t.client.mutex.Unlock()
	if p := &t.client.bundlePolicy; p.hasSlowRoundTrips {
		return -math.Log(1 - min(p.repeatShare, 0.999))
	}
	return 0
}
