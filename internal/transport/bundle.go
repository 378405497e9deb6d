package transport

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
)

// A bundle is a datagram with several short requests or responses: bundleType, and
// then each packet after its big-endian size. It saves both peers a system call and
// a wake-up for each packet but the first. See journal/bundles.md.
const (
	bundleType           = 3
	bundleSizeFieldSize  = 2
	maxBundledPacketSize = maxPacketSize / 3
)

// bundle is a datagram under construction. The zero value is empty.
type bundle struct {
	buffer      []byte
	packetCount int
}

func (b *bundle) hasCapacityFor(packet []byte) bool {
	return max(len(b.buffer), 1)+bundleSizeFieldSize+len(packet) <= maxPacketSize
}

// addPacket copies packet.
func (b *bundle) addPacket(packet []byte) {
	if b.packetCount++; b.packetCount == 1 {
		b.buffer = append(b.buffer[:0], bundleType)
	}
	b.buffer = append(binary.BigEndian.AppendUint16(b.buffer, uint16(len(packet))), packet...)
}

// takeDatagram empties b, which must have a packet. The result is valid until the next addPacket. A single packet needs no bundle.
func (b *bundle) takeDatagram() []byte {
	datagram := b.buffer
	if b.packetCount == 1 {
		datagram = datagram[1+bundleSizeFieldSize:]
	}
	b.buffer, b.packetCount = b.buffer[:0], 0
	return datagram
}

// cutBundledPacket returns the first packet of what follows bundleType, or nil unless that is a short request or response.
func cutBundledPacket(body []byte) (packet, rest []byte) {
	if len(body) <= bundleSizeFieldSize {
		return nil, nil
	}
	size, body := int(binary.BigEndian.Uint16(body)), body[bundleSizeFieldSize:]
	if size == 0 || size > len(body) || body[0] != shortRequestType && body[0] != shortResponseType {
		return nil, nil
	}
	return body[:size:size], body[size:]
}

// handleBundle handles each packet of datagram, up to the first malformed one.
func (t *Transport) handleBundle(datagram []byte, from netip.AddrPort) (isWellFormed bool) {
	packet, rest := cutBundledPacket(datagram[1:])
	if packet != nil && packet[0] == shortRequestType {
		t.server.responses.open(from)
		defer t.server.responses.close(t.socket)
	}
	for ; packet != nil && t.handleCallPacket(packet, from); packet, rest = cutBundledPacket(rest) {
		if len(rest) == 0 {
			return true
		}
	}
	return false
}

// responseBundler collects the responses to the sender of a bundle while the socket's reader handles that bundle.
// A response that needs a worker or the disk comes later, and is sent by itself.
type responseBundler struct {
	isOpen atomic.Bool
	mutex  sync.Mutex
	to     netip.AddrPort
	bundle bundle
}

func (r *responseBundler) open(to netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.to = to
	r.isOpen.Store(true)
}

// addPacket returns false if the caller must send packet.
func (r *responseBundler) addPacket(s *socket, packet []byte, to netip.AddrPort) bool {
	if !r.isOpen.Load() || len(packet) > maxBundledPacketSize || packet[0] != shortResponseType {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.to != to {
		return false
	}
	if !r.bundle.hasCapacityFor(packet) {
		r.sendBundle(s)
	}
	r.bundle.addPacket(packet)
	return true
}

func (r *responseBundler) close(s *socket) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isOpen.Store(false); r.bundle.packetCount > 0 {
		r.sendBundle(s)
	}
	r.to = netip.AddrPort{}
}

// sendBundle needs the lock.
func (r *responseBundler) sendBundle(s *socket) {
	datagram := r.bundle.takeDatagram()
	_ = s.writeSegments(datagram, len(datagram), r.to) // a failed write is a lost packet: the client polls
}
