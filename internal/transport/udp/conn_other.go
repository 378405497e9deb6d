//go:build !linux

package udp

import (
	"net"
	"net/netip"
)

type platformConn struct {
	conn     *net.UDPConn
	buffer   [MaxReadSize]byte
	controls [128]byte
	sources  *sourceTable[string]
}

// New takes over conn, which the caller must not use afterwards.
func New(conn *net.UDPConn) (*Conn, error) { return Wrap(conn), nil }

// Wrap is New for a caller that still uses conn, and sets its read deadline.
func Wrap(conn *net.UDPConn) *Conn {
	return &Conn{address: conn.LocalAddr(), platformConn: platformConn{conn: conn}}
}

// SetReadBuffer follows net.UDPConn.
func (c *Conn) SetReadBuffer(size int) error { return c.conn.SetReadBuffer(size) }

// SetWriteBuffer follows net.UDPConn.
func (c *Conn) SetWriteBuffer(size int) error { return c.conn.SetWriteBuffer(size) }

// Close makes reads and writes fail with net.ErrClosed.
func (c *Conn) Close() error { return c.conn.Close() }

// ReplyFromCalledAddress makes a socket that is bound to all local addresses send to each
// caller from the one that it has called. It must precede the first read.
func (c *Conn) ReplyFromCalledAddress() {
	requestCalledAddress(c.conn)
	c.sources = &sourceTable[string]{}
}

func (c *Conn) readPacket() (size int, from netip.AddrPort, err error) {
	if c.sources == nil {
		return c.conn.ReadFromUDPAddrPort(c.buffer[:])
	}
	size, controlSize, _, from, err := c.conn.ReadMsgUDPAddrPort(c.buffer[:], c.controls[:])
	if err == nil {
		c.sources.setSource(UnmapAddress(from), string(newReplyControls(c.controls[:controlSize])))
	}
	return size, from, err
}

// ReadPackets calls receive for each packet, until it returns false or a read fails.
func (c *Conn) ReadPackets(receive Receiver) error {
	for {
		size, from, err := c.readPacket()
		if err != nil || !receive(c.buffer[:size], netip.AddrPortFrom(from.Addr().Unmap(), from.Port())) {
			return err
		}
	}
}

// WritePackets sends the first packet, or returns its error.
func (c *Conn) WritePackets(packets []Packet) (sentCount int, err error) {
	return writeFirstPacket(c, packets)
}

func (c *Conn) write(packet []byte, _ int, to netip.AddrPort) error {
	if controls := c.sources.findSource(to); controls != "" {
		_, _, err := c.conn.WriteMsgUDPAddrPort(packet, []byte(controls), to)
		return err
	}
	_, err := c.conn.WriteToUDPAddrPort(packet, to)
	return err
}
