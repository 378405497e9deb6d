package census

import (
	"math"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// maxOverflowClassCount bounds the memory of an overflow to about 3 MB.
const maxOverflowClassCount = 1 << 14

// clientClass is the clients of one subnet and version.
type clientClass struct {
	subnet  netip.Prefix
	version keyspace.Version
}

// overflow counts the heartbeats of the clients that have no session. The zero value is empty.
type overflow struct {
	// windows has the counts of the current heartbeat interval, which began at windowStart, and of the two before it.
	windows     [3]map[clientClass]uint64
	windowStart time.Duration
}

func (o *overflow) rotateWindows(now, interval time.Duration) {
	if now-o.windowStart >= time.Duration(len(o.windows))*interval {
		*o = overflow{windowStart: now}
	}
	for ; now-o.windowStart >= interval; o.windowStart += interval {
		o.windows = [...]map[clientClass]uint64{nil, o.windows[0], o.windows[1]}
	}
}

// addHeartbeat counts the subnets beyond maxOverflowClassCount as one, like relayed clients.
func (o *overflow) addHeartbeat(class clientClass, now, interval time.Duration) {
	if o.rotateWindows(now, interval); o.windows[0] == nil {
		o.windows[0] = map[clientClass]uint64{}
	}
	if o.windows[0][class] == 0 && len(o.windows[0]) >= maxOverflowClassCount {
		class.subnet = GetSubnet(netip.IPv6Unspecified())
	}
	o.windows[0][class]++
}

// estimateClientCounts returns the heartbeats per interval of each class, and at least 1. The windows
// span over two intervals, so they have a heartbeat of every running client.
func (o *overflow) estimateClientCounts(now, interval time.Duration) map[clientClass]uint64 {
	o.rotateWindows(now, interval)
	counts := map[clientClass]uint64{}
	for _, window := range o.windows {
		for class, heartbeatCount := range window {
			counts[class] += heartbeatCount
		}
	}
	intervalCount := float64(len(o.windows)-1) + float64(now-o.windowStart)/float64(interval)
	for class, heartbeatCount := range counts {
		counts[class] = max(1, uint64(math.Round(float64(heartbeatCount)/intervalCount)))
	}
	return counts
}
