// Package netclock estimates the network's time from the wall clocks in servers' replies.
package netclock

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/median"
)

// LocalClock is the wall clock and the monotonic clock of a host.
type LocalClock interface {
	Now() time.Time
	Uptime() time.Duration
}

// Clock is the median clock of the servers that replied last.
type Clock struct {
	local   LocalClock
	network *config.Network
	// origins are servers' wall clocks when this peer's uptime was 0, in Unix milliseconds.
	origins median.Samples[int64]
}

// New returns a clock without samples.
func New(local LocalClock, network *config.Network) *Clock {
	return &Clock{local: local, network: network}
}

// AddClockSample notes serverTime, in Unix milliseconds, from another server's reply
// to a request that was sent at the uptime sendTime.
func (c *Clock) AddClockSample(server identity.PeerID, serverTime int64, sendTime, roundTrip time.Duration) {
	// A slow reply, such as one that waited out a pause, says little about the time.
	if roundTrip <= c.network.ClockTolerance {
		c.origins.Add(server, serverTime-(sendTime+roundTrip/2).Milliseconds())
	}
}

// GetClockSampleCount returns the number of servers that GetNetworkTime rests on.
func (c *Clock) GetClockSampleCount() int { return len(c.origins) }

// GetNetworkTime returns the median clock of the servers that replied last, and
// their number. With none it returns the local time.
func (c *Clock) GetNetworkTime() (time.Time, int) {
	if len(c.origins) == 0 {
		return c.local.Now(), 0
	}
	return time.UnixMilli(c.origins.GetMedian()).Add(c.local.Uptime()), len(c.origins)
}

// GetTimeBounds returns the local and the network's time in ascending order. One wrong clock is only one of them.
func (c *Clock) GetTimeBounds() (earlier, later time.Time) {
	earlier = c.local.Now()
	if later, _ = c.GetNetworkTime(); later.Before(earlier) {
		return later, earlier
	}
	return earlier, later
}

// IsWithinTolerance reports whether the local wall clock is within ε of the network's.
func (c *Clock) IsWithinTolerance() bool {
	networkTime, _ := c.GetNetworkTime()
	return networkTime.Sub(c.local.Now()).Abs() <= c.network.ClockTolerance
}

// GetRetentionCutoff is that of the network's parameters at the local or the
// network's time, whichever is earlier. A clock that jumps ahead then neither
// hides nor deletes a record. Before any server has answered it is 0.
func (c *Clock) GetRetentionCutoff() int64 {
	networkTime, serverCount := c.GetNetworkTime()
	if serverCount == 0 {
		return 0
	}
	return max(min(c.network.GetRetentionCutoff(c.local.Now()), c.network.GetRetentionCutoff(networkTime)), 0)
}

// GetMaxExpiry is that of the network's parameters at the local time, capped at ε after the
// network's. A lease that only a fast clock accepts would fail every copy from this server.
func (c *Clock) GetMaxExpiry() time.Time { return c.network.GetMaxExpiry(c.getCappedTime()) }

// GetMaxDeadline is that of the network's parameters at the time of GetMaxExpiry.
func (c *Clock) GetMaxDeadline() int64 { return c.network.GetMaxDeadline(c.getCappedTime()) }

func (c *Clock) getCappedTime() time.Time {
	networkTime, _ := c.GetNetworkTime()
	return networkTime.Add(min(c.local.Now().Sub(networkTime), c.network.ClockTolerance))
}
