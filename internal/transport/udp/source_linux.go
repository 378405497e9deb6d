package udp

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReplyFromCalledAddress makes a socket that is bound to all local addresses send to each
// caller from the one that it has called. The kernel would choose by its routes, and a NAT
// or a firewall would drop the reply. It must precede the first read.
func (c *Conn) ReplyFromCalledAddress() {
	level, option := unix.IPPROTO_IP, unix.IP_PKTINFO
	if c.isIPv6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	_ = c.raw.Control(func(descriptor uintptr) { // reads and writes report a closed socket
		if unix.SetsockoptInt(int(descriptor), level, option, 1) == nil {
			c.sources = &sourceTable[netip.Addr]{}
		}
	})
}

// controlBuffer holds a timestamp or a segment size, and a struct in_pktinfo or in6_pktinfo.
type controlBuffer struct {
	_     [0]unix.Cmsghdr // for its alignment
	bytes [80]byte
}

// getData returns the data of a control message as its struct.
func getData[T any](data []byte) *T {
	return (*T)(unsafe.Pointer(&data[0])) //nolint:gosec // the layout is that of the kernel
}

// addControl writes a control message at offset, and returns the offset of the next.
func addControl[T any](b *controlBuffer, offset int, level, controlType int32, data T) int {
	header, size := getData[unix.Cmsghdr](b.bytes[offset:]), int(unsafe.Sizeof(data))
	header.Level, header.Type = level, controlType
	header.SetLen(unix.CmsgLen(size))
	*getData[T](b.bytes[offset+unix.CmsgLen(0):]) = data
	return offset + unix.CmsgSpace(size)
}

// encodeControls fills b for a write, and returns its size. source and segmentSize may be zero.
func (c *Conn) encodeControls(b *controlBuffer, source netip.Addr, segmentSize int) (size int) {
	if segmentSize > 0 {
		size = addControl(b, size, unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(segmentSize))
	}
	switch {
	case !source.IsValid():
		return size
	case c.isIPv6:
		return addControl(b, size, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
	}
	return addControl(b, size, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
}

// decodeControls takes the arrival time and the local address of a packet from caller.
func (c *Conn) decodeControls(controls []byte, caller netip.AddrPort) {
	for c.arrivalTime = (time.Time{}); len(controls) >= unix.CmsgLen(0); {
		header, data, rest, err := unix.ParseOneSocketControlMessage(controls)
		switch controls = rest; {
		case err != nil:
			return
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			c.arrivalTime = time.Unix(getData[unix.Timespec](data).Unix())
		case c.sources == nil:
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			c.sources.setSource(caller, netip.AddrFrom4(getData[unix.Inet4Pktinfo](data).Spec_dst))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			c.sources.setSource(caller, netip.AddrFrom16(getData[unix.Inet6Pktinfo](data).Addr))
		}
	}
}
