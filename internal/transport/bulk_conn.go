package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// quicQueueLength buffers 1.2 MB. A packet beyond it is a loss that QUIC recovers.
const quicQueueLength = 1024

type queuedPacket struct {
	data []byte
	from netip.AddrPort
}

// quicPacketConn is quic-go's view of the shared socket: it reads only QUIC
// packets. quic-go cannot demultiplex, because it queues only 32 other packets.
type quicPacketConn struct {
	socket    *socket
	uploads   *uploadDeadlines
	packets   chan queuedPacket
	closed    chan struct{}
	closeOnce sync.Once

	// flusher sends pending. What quic-go writes until it runs shares a system call.
	flusher        *workqueue.Queue
	mutex          sync.Mutex
	pending        *flight
	pendingAddress netip.AddrPort
}

func newQUICPacketConn(socket *socket, uploads *uploadDeadlines) *quicPacketConn {
	return &quicPacketConn{socket: socket, uploads: uploads, packets: make(chan queuedPacket, quicQueueLength), closed: make(chan struct{}), flusher: workqueue.New(1, 1)}
}

func (c *quicPacketConn) enqueuePacket(packet []byte, from netip.AddrPort) {
	select {
	case c.packets <- queuedPacket{slices.Clone(packet), from}:
	default:
	}
}

// ReadFrom implements net.PacketConn.
func (c *quicPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-c.packets:
		return copy(buffer, packet.data), net.UDPAddrFromAddrPort(packet.from), nil
	case <-c.closed:
		return 0, nil, ErrClosed
	}
}

// WriteTo treats a failed write as a lost packet, because quic-go would close the connection.
func (c *quicPacketConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	address := udp.ConvertAddress(to)
	if c.uploads.hasExpired(address) {
		return len(packet), nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending != nil && (c.pendingAddress != address || len(c.pending.sizes) == maxFlightLength) {
		c.sendPending()
	}
	if c.pending == nil {
		c.pending, c.pendingAddress = newFlight(), address
		c.flusher.Submit(func() { // if the queue is full, a flush has yet to start
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.sendPending()
		})
	}
	c.pending.buffer, c.pending.sizes = append(c.pending.buffer, packet...), append(c.pending.sizes, len(packet))
	return len(packet), nil
}

// sendPending needs the lock.
func (c *quicPacketConn) sendPending() {
	if c.pending != nil && !c.uploads.hasExpired(c.pendingAddress) {
		_ = c.pending.sendTo(c.socket, c.pendingAddress) // see WriteTo
	}
	c.pending = nil
}

// Close ends reads and leaves the socket open.
func (c *quicPacketConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	c.flusher.Close()
	return nil
}

// LocalAddr implements net.PacketConn.
func (c *quicPacketConn) LocalAddr() net.Addr { return c.socket.packets.LocalAddr() }

// SetDeadline has no effect: quic-go sets a deadline only to end reads, as Close does.
func (*quicPacketConn) SetDeadline(time.Time) error { return nil }

// SetReadDeadline has no effect, like SetDeadline.
func (*quicPacketConn) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline has no effect, like SetDeadline.
func (*quicPacketConn) SetWriteDeadline(time.Time) error { return nil }

// SetReadBuffer has no effect, as openSocket sizes the buffers. Without it, quic-go logs a warning.
func (*quicPacketConn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer has no effect, like SetReadBuffer.
func (*quicPacketConn) SetWriteBuffer(int) error { return nil }
