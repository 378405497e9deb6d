//go:build !linux

package udp

import (
	"net"
	"net/netip"
)

type platformConn struct{ buffer [MaxReadSize]byte }

// New wraps conn, which the caller still closes.
func New(conn *net.UDPConn) *Conn { return &Conn{conn: conn} }

// ReplyFromCalledAddress has an effect only on Linux.
func (*Conn) ReplyFromCalledAddress() {}

// ReadPackets calls receive for each packet, until it returns false or a read fails.
func (c *Conn) ReadPackets(receive Receiver) error {
	for {
		size, from, err := c.conn.ReadFromUDPAddrPort(c.buffer[:])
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
	_, err := c.conn.WriteToUDPAddrPort(packet, to)
	return err
}
