package transport

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBatchLength is the most packets that one system call reads.
const readBatchLength = 32

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// readBatch is the arguments of recvmmsg.
type readBatch struct {
	headers [readBatchLength]messageHeader
	vectors [readBatchLength]unix.Iovec
	sources [readBatchLength][unix.SizeofSockaddrInet6]byte
	buffers [readBatchLength][readBufferSize]byte
}

// batchPool is shared by the transports of a process, so an idle one has no buffer.
var batchPool = sync.Pool{New: func() any {
	b := &readBatch{}
	for index := range b.headers {
		b.vectors[index].Base = &b.buffers[index][0]
		b.vectors[index].SetLen(readBufferSize)
		b.headers[index].Msghdr = unix.Msghdr{Name: &b.sources[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1}
	}
	return b
}}

// parseSocketAddress reads a struct sockaddr_in or sockaddr_in6.
func parseSocketAddress(raw *[unix.SizeofSockaddrInet6]byte) netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(raw[4:]))
	if binary.NativeEndian.Uint16(raw[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(raw[8:])).Unmap()
		if scope := binary.NativeEndian.Uint32(raw[24:]); scope != 0 {
			ip = ip.WithZone(strconv.Itoa(int(scope)))
		}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(raw[2:]))
}

// readUDPPackets calls receive for each packet of udpConn, until an error.
func (s *socket) readUDPPackets(receive func(packet []byte, from netip.AddrPort)) error {
	rawConn, err := s.udpConn.SyscallConn()
	if err != nil {
		return err
	}
	var errno unix.Errno
	err = rawConn.Read(func(descriptor uintptr) (isDone bool) {
		batch, _ := batchPool.Get().(*readBatch)
		defer batchPool.Put(batch)
		for !s.isClosed.Load() {
			var count uintptr
			// The socket does not block, so the scheduler need not know of the call.
			count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&batch.headers)), readBatchLength, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
			if errno != 0 {
				return errno != unix.EAGAIN
			}
			for index := range count {
				header := &batch.headers[index]
				header.Namelen = unix.SizeofSockaddrInet6
				receive(batch.buffers[index][:header.size], parseSocketAddress(&batch.sources[index]))
			}
			if count < readBatchLength {
				return false // the socket was empty, so the poller reports any later packet
			}
		}
		return true
	})
	if err == nil && errno != 0 {
		return errno
	}
	return err
}

// offloadSegments has the kernel split buffer into packets of segmentSize.
func (s *socket) offloadSegments(buffer []byte, segmentSize int, to netip.AddrPort) error {
	var control struct {
		header      unix.Cmsghdr
		segmentSize uint16
	}
	control.header.Level, control.header.Type, control.segmentSize = unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(segmentSize)
	control.header.SetLen(unix.CmsgLen(2))
	_, _, err := s.udpConn.WriteMsgUDPAddrPort(buffer, unsafe.Slice((*byte)(unsafe.Pointer(&control)), unsafe.Sizeof(control)), to) //nolint:gosec // the layout is that of the kernel
	return err
}

// supportsSegmentation reports whether the kernel has UDP_SEGMENT. An older one
// would ignore the option and send one large packet.
func (s *socket) supportsSegmentation() (isSupported bool) {
	if rawConn, err := s.udpConn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // a closed socket supports nothing
			_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
			isSupported = err == nil
		})
	}
	return isSupported
}
