package routing

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// recordClock notes the wall clock in a reply of another server.
func (r *Router) recordClock(reply *Reply, server identity.PeerID) {
	// A slow reply, such as one that waited out a pause, says little about the time.
	if server != r.config.Self.Endpoint.ID && reply.RoundTrip <= r.Network.ClockTolerance {
		r.clockOrigins.add(server, reply.Time-(reply.SendTime+reply.RoundTrip/2).Milliseconds())
	}
}

// GetClockSampleCount returns the number of servers that GetNetworkTime rests on.
func (r *Router) GetClockSampleCount() int { return len(r.clockOrigins) }

// GetNetworkTime returns the median clock of the servers that replied last, and
// their number. With none it returns the local time.
func (r *Router) GetNetworkTime() (time.Time, int) {
	if len(r.clockOrigins) == 0 {
		return r.Now(), 0
	}
	return time.UnixMilli(r.clockOrigins.getMedian()).Add(r.Uptime()), len(r.clockOrigins)
}

// GetRetentionCutoff is that of the network's parameters at the local or the
// network's time, whichever is earlier. A clock that jumps ahead then neither
// hides nor deletes a record. Before any server has answered it is 0.
func (r *Router) GetRetentionCutoff() int64 {
	networkTime, serverCount := r.GetNetworkTime()
	if serverCount == 0 {
		return 0
	}
	return max(min(r.Network.GetRetentionCutoff(r.Now()), r.Network.GetRetentionCutoff(networkTime)), 0)
}

// GetMaxExpiry is that of the network's parameters at the local time, capped at ε after the
// network's. A lease that only a fast clock accepts would fail every copy from this server.
func (r *Router) GetMaxExpiry() time.Time {
	networkTime, _ := r.GetNetworkTime()
	return r.Network.GetMaxExpiry(networkTime.Add(min(r.Now().Sub(networkTime), r.Network.ClockTolerance)))
}
