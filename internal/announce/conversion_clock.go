package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// outageFailureCount is the consecutive failed requests that a few dead delegates do not explain.
const outageFailureCount = 2 * wire.DelegateCount

// conversionClock measures the timeouts of conversions. It stops while a request waits for the throttle, since a
// rate limit is no failure. During an outage it runs on, because the retries alone would keep the throttle busy.
type conversionClock struct {
	host host.Host
	// waits has the requests for which the clock is stopped, since stopTime.
	waits    []*throttleWait
	stopTime time.Duration
	// stoppedDuration is the sum of the earlier stops.
	stoppedDuration time.Duration
	// failureCount is the failed requests since the last reply.
	failureCount int
}

type throttleWait struct{ resumeTimer func() }

// getTime returns the uptime minus the stops.
func (c *conversionClock) getTime() time.Duration {
	if len(c.waits) > 0 {
		return c.stopTime - c.stoppedDuration
	}
	return c.host.Uptime() - c.stoppedDuration
}

// startWait stops the clock and pauses timer, until the first call of end or an outage.
func (c *conversionClock) startWait(timer *pausableTimer) (end func()) {
	if c.failureCount >= outageFailureCount {
		return func() {}
	}
	if len(c.waits) == 0 {
		c.stopTime = c.host.Uptime()
	}
	wait := &throttleWait{timer.pause()}
	c.waits = append(c.waits, wait)
	return func() { c.endWait(wait) }
}

func (c *conversionClock) endWait(wait *throttleWait) {
	index := slices.Index(c.waits, wait)
	if index < 0 {
		return
	}
	if c.waits = slices.Delete(c.waits, index, index+1); len(c.waits) == 0 {
		c.stoppedDuration += c.host.Uptime() - c.stopTime
	}
	wait.resumeTimer()
}

func (c *conversionClock) recordResult(hasReply bool) {
	if c.failureCount++; hasReply {
		c.failureCount = 0
	}
	for c.failureCount >= outageFailureCount && len(c.waits) > 0 {
		c.endWait(c.waits[0])
	}
}
