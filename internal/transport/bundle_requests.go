package transport

import (
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// bundleDelay is the longest wait of a request for others to the same server.
	bundleDelay = 4 * time.Millisecond
	// repeatWindowLength is the requests over which repeatEstimator averages: about 25 lookups.
	repeatWindowLength = 512
	// minRepeatShare is 1 - 1/e. From it on, bundles halve the datagrams of requests at random times.
	minRepeatShare = 0.63
	// maxRepeatPause is the time without a request after which repeatEstimator starts again.
	maxRepeatPause = 16 * bundleDelay
)

// repeatEstimator is the smoothed share of requests that follow another of their session within bundleDelay.
type repeatEstimator struct {
	share           float64
	lastRequestTime time.Time
}

// addRequest takes the time of the session's previous request, and reports whether bundles are worth their delay.
func (e *repeatEstimator) addRequest(now, previousTime time.Time) (shouldBundle bool) {
	if now.Sub(e.lastRequestTime) > maxRepeatPause {
		e.share = 0
	}
	if e.share -= e.share / repeatWindowLength; now.Sub(previousTime) < bundleDelay {
		e.share += 1.0 / repeatWindowLength
	}
	e.lastRequestTime = now
	return e.share >= minRepeatShare
}

// GetBundleLoad estimates how many calls with CallOptions.MayBundle one server gets during the
// wait for a bundle. It is proportional to their rate, and requests are bundled from a load of 1.
func (t *Transport) GetBundleLoad() float64 {
	t.client.mutex.Lock()
	defer t.client.mutex.Unlock()
	return -math.Log(1 - min(t.client.repeats.share, 0.999))
}

// requestBundler holds requests for at most bundleDelay, and then sends one datagram to each server.
type requestBundler struct {
	socket *socket
	timers *workqueue.TimerQueue
	// timer is scheduled while pending is not nil.
	timer workqueue.Timer

	mutex   sync.Mutex
	pending *pendingBundles
}

type pendingBundles struct {
	// bundles and packets have the same length. Only send sets the Data of packets.
	bundles []bundle
	packets []udp.Packet
	// indexes has the latest bundle of each address.
	indexes map[netip.AddrPort]int
}

var pendingBundlesPool = sync.Pool{New: func() any { return &pendingBundles{indexes: map[netip.AddrPort]int{}} }}

// addPacket copies packet, which has at most maxBundledPacketSize bytes.
func (r *requestBundler) addPacket(packet []byte, to netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending, _ = pendingBundlesPool.Get().(*pendingBundles)
		r.timers.Reset(&r.timer, bundleDelay)
	}
	p := r.pending
	index, exists := p.indexes[to]
	if !exists || !p.bundles[index].hasCapacityFor(packet) {
		if index = len(p.bundles); index == cap(p.bundles) {
			p.bundles = append(p.bundles, bundle{})
		}
		p.bundles, p.packets, p.indexes[to] = p.bundles[:index+1], append(p.packets, udp.Packet{To: to}), index // reuses the buffer
	}
	p.bundles[index].addPacket(packet)
}

// sendBundles ignores write errors. The retransmission of a request is not bundled, and records them.
func (r *requestBundler) sendBundles() {
	r.mutex.Lock()
	p := r.pending
	r.pending = nil
	r.mutex.Unlock()
	for index := range p.packets {
		p.packets[index].Data = p.bundles[index].takeDatagram()
	}
	r.socket.writeAllPackets(p.packets, func(int, error) {})
	p.bundles, p.packets = p.bundles[:0], p.packets[:0]
	clear(p.indexes)
	pendingBundlesPool.Put(p)
}
