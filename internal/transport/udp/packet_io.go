package udp

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// PacketIO is the methods of Conn, for sockets that wrap or replace a plain one.
type PacketIO interface {
	ReadPackets(receive Receiver) error
	WriteSegments(buffer []byte, segmentSize int, to netip.AddrPort) error
	WritePackets(packets []Packet) (sentCount int, err error)
	GetQueueDelay() time.Duration
	LocalAddr() net.Addr
	bufferSetter
	Close() error
}

type bufferSetter interface {
	SetReadBuffer(size int) error
	SetWriteBuffer(size int) error
}

// NewPacketIO returns the cheapest access to conn, whose addresses must be *net.UDPAddr.
// The result replaces conn, as in New.
func NewPacketIO(conn net.PacketConn) (PacketIO, error) {
	switch conn := conn.(type) {
	case *net.UDPConn:
		return New(conn)
	case PacketIO:
		return conn, nil
	}
	return genericConn{conn}, nil
}

// UnmapAddress converts an IPv4-mapped address to IPv4.
func UnmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// ConvertAddress returns the zero value unless address is a *net.UDPAddr.
func ConvertAddress(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr)
	return UnmapAddress(udpAddress.AddrPort())
}

// genericConn implements PacketIO with one call for each packet.
type genericConn struct{ net.PacketConn }

func (genericConn) GetQueueDelay() time.Duration { return 0 }

func (c genericConn) SetReadBuffer(size int) error {
	if setter, hasBuffers := c.PacketConn.(bufferSetter); hasBuffers {
		return setter.SetReadBuffer(size)
	}
	return errors.ErrUnsupported
}

func (c genericConn) SetWriteBuffer(size int) error {
	if setter, hasBuffers := c.PacketConn.(bufferSetter); hasBuffers {
		return setter.SetWriteBuffer(size)
	}
	return errors.ErrUnsupported
}

func (c genericConn) ReadPackets(receive Receiver) error {
	buffer := make([]byte, MaxReadSize)
	for {
		size, from, err := c.ReadFrom(buffer)
		if err != nil || !receive(buffer[:size], ConvertAddress(from)) {
			return err
		}
	}
}

func (c genericConn) WritePackets(packets []Packet) (int, error) { return writeFirstPacket(c, packets) }

func (c genericConn) WriteSegments(buffer []byte, segmentSize int, to netip.AddrPort) error {
	address := net.UDPAddrFromAddrPort(to)
	for packet := range slices.Chunk(buffer, segmentSize) {
		if _, err := c.WriteTo(packet, address); err != nil {
			return err
		}
	}
	return nil
}
