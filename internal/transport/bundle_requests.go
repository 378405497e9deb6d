package transport

import (
	"net/netip"
	"sync"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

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
