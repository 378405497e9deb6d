package udp

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// samplePacketCount is the number of packets between samples of a send buffer without a backlog.
	samplePacketCount = 16
	// neighborCacheLifetime bounds how often a socket with a backlog reads the neighbor table.
	neighborCacheLifetime = 20 * time.Millisecond
	// nextHopCacheLifetime bounds how often it asks for the route to one host.
	nextHopCacheLifetime = 10 * time.Second
)

// neighborFilter drops packets whose next hop is unresolved while the send buffer holds more
// than the share of silent hosts. Unlike a sendLimiter, it acts before the buffer is full,
// but it needs netlink. The zero value is ready.
type neighborFilter struct {
	packetCount atomic.Uint32
	hasBacklog  atomic.Bool
	mutex       sync.Mutex
	// states is the result of readNeighborStates, which is valid until expiryTime.
	states     map[netip.Addr]uint16
	expiryTime time.Time
	// hasUnresolved means that states has an incomplete or failed entry. Routes matter only then.
	hasUnresolved bool
	// nextHops has results of findNextHop, which are valid until nextHopExpiryTime.
	nextHops          map[netip.Addr]netip.Addr
	nextHopExpiryTime time.Time
}

// admitMessages returns how many of the first messages to send, or 0 to drop the first.
func (f *neighborFilter) admitMessages(messages []Packet, segmentSize int, isShareExhausted func() bool) int {
	count := uint32(len(messages) * countSegments(messages[0].Data, segmentSize))
	if f.packetCount.Add(count)%samplePacketCount < count || f.hasBacklog.Load() {
		f.hasBacklog.Store(isShareExhausted())
	}
	if !f.hasBacklog.Load() {
		return len(messages)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Now().After(f.expiryTime) {
		f.states = readNeighborStates()
		f.expiryTime, f.hasUnresolved = time.Now().Add(neighborCacheLifetime), false
		for _, state := range f.states {
			f.hasUnresolved = f.hasUnresolved || state == unix.NUD_INCOMPLETE || state == unix.NUD_FAILED
		}
	}
	if !f.hasUnresolved {
		return len(messages)
	}
	if now := time.Now(); now.After(f.nextHopExpiryTime) || len(f.nextHops) >= maxHostCount {
		f.nextHops, f.nextHopExpiryTime = map[netip.Addr]netip.Addr{}, now.Add(nextHopCacheLifetime)
	}
	for index, message := range messages {
		switch host := f.getNextHop(message.To.Addr().Unmap()); f.states[host] {
		case unix.NUD_INCOMPLETE:
			return index
		case unix.NUD_FAILED: // only a packet restarts the resolution, so one short message is admitted
			if countSegments(message.Data, segmentSize) > probePacketCount {
				return index
			}
			f.states[host] = unix.NUD_INCOMPLETE
		}
	}
	return len(messages)
}

func (f *neighborFilter) getNextHop(host netip.Addr) netip.Addr {
	nextHop, isCached := f.nextHops[host]
	if !isCached {
		nextHop = findNextHop(host)
		f.nextHops[host] = nextHop
	}
	return nextHop
}

// readNeighborStates returns the NUD state of each entry of the kernel's ARP and NDP
// tables. It returns none if netlink fails, which leaves the bound to the sendLimiter.
func readNeighborStates() map[netip.Addr]uint16 {
	table, _ := syscall.NetlinkRIB(unix.RTM_GETNEIGH, unix.AF_UNSPEC)
	entries, _ := syscall.ParseNetlinkMessage(table)
	states := map[netip.Addr]uint16{}
	for _, entry := range entries {
		if entry.Header.Type != unix.RTM_NEWNEIGH || len(entry.Data) < unix.SizeofNdMsg {
			continue
		}
		// The parser lacks RTM_NEWNEIGH, whose header is as long as that of RTM_NEWROUTE.
		entry.Header.Type = unix.RTM_NEWROUTE
		attributes, _ := syscall.ParseNetlinkRouteAttr(&entry)
		for _, attribute := range attributes {
			if host, isValid := netip.AddrFromSlice(attribute.Value); isValid && attribute.Attr.Type == unix.NDA_DST {
				states[host] |= getData[unix.NdMsg](entry.Data).State // a host may have an entry on each interface
			}
		}
	}
	return states
}
