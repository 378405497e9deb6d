package virtual

import (
	"math"
	"time"
)

// clock converts the network's elapsed time to the time of one host.
type clock struct {
	// The uptime was baseUptime at baseElapsed, and has advanced at rate since.
	baseElapsed, baseUptime time.Duration
	rate                    float64
	startTime               time.Time
	offset                  time.Duration
}

func (c *clock) getUptime(elapsed time.Duration) time.Duration {
	if c.rate == 1 { // exact beyond the 53 bits of a float64
		return c.baseUptime + elapsed - c.baseElapsed
	}
	return c.baseUptime + time.Duration(float64(elapsed-c.baseElapsed)*c.rate)
}

// getTrueDuration returns the true time in which the clock advances by duration.
func (c *clock) getTrueDuration(duration time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(duration) / c.rate))
}

// Now implements host.Host.
func (h *Host) Now() time.Time { return h.clock.startTime.Add(h.Uptime() + h.clock.offset) }

// Uptime implements host.Host.
func (h *Host) Uptime() time.Duration { return h.clock.getUptime(h.network.elapsed) }

// SetClockOffset makes Now run ahead by offset, replacing the previous offset.
// It does not affect Uptime or timers.
func (h *Host) SetClockOffset(offset time.Duration) { h.clock.offset = offset }

// SetClockRate makes Now, Uptime and timers advance at a positive multiple of
// true time. A timer that is already pending may run late, but never early.
func (h *Host) SetClockRate(rate float64) {
	h.clock.baseUptime, h.clock.baseElapsed, h.clock.rate = h.Uptime(), h.network.elapsed, rate
}
