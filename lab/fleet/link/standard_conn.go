package link

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/lab/world"
)

// StandardConn is the socket of a node of another system, which needs a working net.PacketConn.
// ReadFrom reads on its caller's goroutine, so the link model costs that system no hand-off.
// One goroutine at a time may read, and only with ReadFrom. None may set a read deadline.
type StandardConn struct {
	*Conn
	socket *net.UDPConn
	// deadline is the dueTime at which a read of the socket ends, or 0.
	deadline time.Duration
	// queue is the method value of queuePacket.
	queue udp.Receiver
}

// ListenStandard binds the socket of node.
func (n *Network) ListenStandard(node world.NodeID, address netip.AddrPort) (*StandardConn, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	c := &StandardConn{Conn: n.newConn(node, udp.Wrap(socket)), socket: socket}
	c.queue = c.queuePacket
	return c, nil
}

// Select is Conn.Select. Its plain socket is a *net.UDPConn.
func (c *StandardConn) Select(isUnshaped bool) net.PacketConn {
	if isUnshaped {
		return c.socket
	}
	return c
}

// WriteTo implements net.PacketConn.
func (c *StandardConn) WriteTo(payload []byte, address net.Addr) (int, error) {
	if err := c.WriteSegments(payload, max(len(payload), 1), udp.ConvertAddress(address)); err != nil {
		return 0, err
	}
	return len(payload), nil
}

// ReadFrom implements net.PacketConn.
func (c *StandardConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for !c.hasDuePacket() {
		c.updateDeadline()
		if err := c.plainConn.ReadPackets(c.queue); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, nil, err
		}
	}
	c.Gate.Wait()
	next := c.takePacket()
	defer bufferPool.Put(next.payload)
	return copy(buffer, *next.payload), net.UDPAddrFromAddrPort(next.from), nil
}

// queuePacket is the udp.Receiver of the socket. It reads on until a packet is due.
func (c *StandardConn) queuePacket(data []byte, from netip.AddrPort) bool {
	if c.delayPacket(data, from); c.hasDuePacket() {
		return false
	}
	c.updateDeadline()
	return true
}

// updateDeadline makes a read of the socket end when the next packet is due.
func (c *StandardConn) updateDeadline() {
	switch {
	case len(c.delayed) > 0 && c.deadline != c.delayed[0].dueTime:
		c.deadline = c.delayed[0].dueTime
		_ = c.socket.SetReadDeadline(time.Now().Add(c.deadline - workqueue.ReadClock())) // the read reports a closed socket
	case len(c.delayed) == 0 && c.deadline != 0:
		c.deadline = 0
		_ = c.socket.SetReadDeadline(time.Time{}) // as above
	}
}
