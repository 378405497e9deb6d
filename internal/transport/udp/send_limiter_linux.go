package udp

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// limiterDuration is how long a sendLimiter stays active after a dropped packet.
	limiterDuration = 10 * time.Minute
	// silenceTimeout is the time from the first unanswered write until a host is silent.
	silenceTimeout = time.Second
	// silentShareDivisor leaves silent hosts a quarter of the send buffer. With half of
	// it, the socket would never become writable for waitUntilWritable.
	silentShareDivisor = 4
	// probePacketCount packets in each interval are exempt from that share, so that a live
	// host can end its silence. It is the length of the longest retransmitted flight.
	probePacketCount = 2
	// maxProbeInterval is how long Linux queues packets for an unresolved neighbor by default.
	maxProbeInterval = 3 * time.Second
	// maxHostCount bounds sendLimiter.hosts.
	maxHostCount = 1 << 16
)

var errSilentHost = fmt.Errorf("the send buffer is reserved for hosts that answer: %w", unix.EAGAIN)

// sendLimiter bounds the share of the send buffer that silent hosts occupy. Linux charges
// the socket for packets that await neighbor resolution, up to half of a default buffer
// for each powered-off host on the subnet. The zero value is inactive.
type sendLimiter struct {
	isActive   atomic.Bool
	mutex      sync.Mutex
	expiryTime time.Time
	// hosts has the destinations that have sent nothing since the latest write to them.
	hosts map[netip.Addr]hostState
}

type hostState struct {
	firstWriteTime time.Time
	// probeCount packets were sent in the probe interval that ends at intervalEndTime.
	probeCount      int
	intervalEndTime time.Time
}

// activate records that a full send buffer has dropped a packet for host.
func (l *sendLimiter) activate(host netip.Addr, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expiryTime = now.Add(limiterDuration)
	l.isActive.Store(true)
	if state, exists := l.hosts[host.Unmap()]; exists {
		state.probeCount = 0 // a dropped probe may be repeated
		l.hosts[host.Unmap()] = state
	}
}

// recordReceipt ends the silence of host.
func (l *sendLimiter) recordReceipt(host netip.Addr) {
	if l.isActive.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.hosts, host)
	}
}

// admitMessages returns how many of the first messages to send, or 0 to drop the first.
// segmentSize is that of sendMessages. A message for a silent host is admitted alone, so
// that isShareExhausted accounts for all earlier ones.
func (l *sendLimiter) admitMessages(messages []Packet, segmentSize int, now time.Time, isShareExhausted func() bool) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.expiryTime) {
		l.hosts = nil
		l.isActive.Store(false)
		return len(messages)
	}
	if l.hosts == nil || len(l.hosts) >= maxHostCount {
		l.hosts = map[netip.Addr]hostState{}
	}
	for index, message := range messages {
		host := message.To.Addr().Unmap()
		switch state, exists := l.hosts[host]; {
		case !exists:
			l.hosts[host] = hostState{firstWriteTime: now}
		case now.Sub(state.firstWriteTime) < silenceTimeout:
		case index > 0:
			return index
		case !isShareExhausted() || state.reserveProbes(countSegments(message.Data, segmentSize), now):
			l.hosts[host] = state
			return 1
		default:
			l.expiryTime = now.Add(limiterDuration)
			return 0
		}
	}
	return len(messages)
}

// reserveProbes reports whether packetCount more packets fit the probe interval, whose
// length doubles up to maxProbeInterval.
func (s *hostState) reserveProbes(packetCount int, now time.Time) bool {
	if !now.Before(s.intervalEndTime) {
		s.probeCount, s.intervalEndTime = 0, now.Add(min(now.Sub(s.firstWriteTime), maxProbeInterval))
	}
	if s.probeCount+packetCount > probePacketCount {
		return false
	}
	s.probeCount += packetCount
	return true
}

func countSegments(data []byte, segmentSize int) int {
	if segmentSize == 0 {
		return 1
	}
	return (len(data) + segmentSize - 1) / segmentSize
}

// isSilentShareExhausted reports whether the queued bytes have reached the share of silent hosts.
func (c *Conn) isSilentShareExhausted() (isExhausted bool) {
	_ = c.raw.Control(func(descriptor uintptr) { // the write reports a closed socket
		var memory [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(memory))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0) //nolint:gosec // a failure leaves zeros
		isExhausted = memory[unix.SK_MEMINFO_WMEM_ALLOC] > memory[unix.SK_MEMINFO_SNDBUF]/silentShareDivisor
	})
	return isExhausted
}
