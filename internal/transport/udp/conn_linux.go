package udp

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// The socket never blocks, so system calls bypass Go's scheduler. An ordinary
// one wakes the runtime's monitor thread, which then polls every 20 µs and takes
// a quarter of a lightly loaded server's CPU time. Every monitorWakeCount-th
// write of the process counts as a sign of load; see workqueue.WakeMonitor.
const monitorWakeCount = 64

var writeCount atomic.Uint32

// readBatchLength is the most packets that one system call reads.
const readBatchLength = 32

type platformConn struct {
	raw    syscall.RawConn
	isIPv6 bool
	// read is the method value of readBatches, and the others are its argument and result.
	read    func(descriptor uintptr) (isDone bool)
	receive Receiver
	readErr error
}

// New wraps conn, which the caller still closes.
func New(conn *net.UDPConn) *Conn {
	c := &Conn{conn: conn}
	c.read = c.readBatches
	c.raw, _ = conn.SyscallConn()                // fails only for a nil conn
	_ = c.raw.Control(func(descriptor uintptr) { // reads and writes report a closed socket
		family, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DOMAIN)
		c.isIPv6 = family == unix.AF_INET6
		// A kernel without the option would ignore it and send one large packet.
		_, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		c.canSegment.Store(err == nil)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // else packets have no arrival time
	})
	return c
}

// socketAddress is a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

func (a *socketAddress) getAddress() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[8:])).Unmap()
		if scope := binary.NativeEndian.Uint32(a[24:]); scope != 0 {
			ip = ip.WithZone(strconv.Itoa(int(scope)))
		}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[2:]))
}

func (a *socketAddress) setAddress(address netip.AddrPort, isIPv6 bool) {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], address.Port())
	if ip := address.Addr().As16(); isIPv6 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		copy(a[8:], ip[:])
	} else {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		copy(a[4:], ip[12:])
	}
}

// readBatch is the arguments of recvmmsg.
type readBatch struct {
	headers [readBatchLength]struct {
		unix.Msghdr
		size uint32
	}
	vectors  [readBatchLength]unix.Iovec
	sources  [readBatchLength]socketAddress
	controls [readBatchLength]struct {
		header      unix.Cmsghdr
		arrivalTime unix.Timespec
	}
	buffers [readBatchLength][MaxReadSize]byte
}

// readPool is shared by the sockets of a process, so an idle one has no buffer.
var readPool = sync.Pool{New: func() any {
	b := &readBatch{}
	for index := range b.headers {
		b.vectors[index] = unix.Iovec{Base: &b.buffers[index][0], Len: MaxReadSize}
		b.headers[index].Msghdr = unix.Msghdr{Name: &b.sources[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1}
		b.headers[index].Control = (*byte)(unsafe.Pointer(&b.controls[index])) //nolint:gosec // the layout is that of the kernel
		b.headers[index].SetControllen(int(unsafe.Sizeof(b.controls[index])))
	}
	return b
}}

// ReadPackets calls receive for each packet, until a read fails or to the end
// of the batch in which it returns false.
func (c *Conn) ReadPackets(receive Receiver) error {
	c.receive, c.readErr = receive, nil
	if err := c.raw.Read(c.read); err != nil {
		return err
	}
	return c.readErr
}

// readBatches passes the queued packets to c.receive.
func (c *Conn) readBatches(descriptor uintptr) (isDone bool) {
	batch, _ := readPool.Get().(*readBatch)
	defer readPool.Put(batch)
	// After a short batch the socket is empty, and the poller reports any later packet.
	for count := uintptr(readBatchLength); count == readBatchLength && !isDone; {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&batch.headers)), readBatchLength, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 {
			c.readErr = os.NewSyscallError("recvmmsg", errno)
			return true
		}
		for index := range count {
			header := &batch.headers[index]
			if c.arrivalTime = (time.Time{}); header.Controllen > 0 {
				c.arrivalTime = time.Unix(batch.controls[index].arrivalTime.Unix())
			}
			header.Namelen = unix.SizeofSockaddrInet6
			header.SetControllen(int(unsafe.Sizeof(batch.controls[index])))
			isDone = !c.receive(batch.buffers[index][:header.size], batch.sources[index].getAddress()) || isDone
		}
	}
	return isDone
}

// writeCall is the arguments and the result of sendmsg.
type writeCall struct {
	header      unix.Msghdr
	vector      unix.Iovec
	destination socketAddress
	control     struct {
		header      unix.Cmsghdr
		segmentSize uint16
	}
	errno unix.Errno
	// send is a method value, which would otherwise be allocated for each write.
	send func(descriptor uintptr) (isDone bool)
}

var writePool = sync.Pool{New: func() any {
	w := &writeCall{}
	w.control.header.Level, w.control.header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	w.control.header.SetLen(unix.CmsgLen(2))
	w.header = unix.Msghdr{Name: &w.destination[0], Namelen: unix.SizeofSockaddrInet6, Iov: &w.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&w.control))} //nolint:gosec // the layout is that of the kernel
	w.send = func(descriptor uintptr) bool {
		_, _, w.errno = unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&w.header)), 0) //nolint:gosec // as above
		return w.errno != unix.EAGAIN
	}
	return w
}}

// write sends one packet if segmentSize is 0, and otherwise has the kernel split buffer.
func (c *Conn) write(buffer []byte, segmentSize int, to netip.AddrPort) error {
	if to.Addr().Zone() != "" || !c.isIPv6 && !to.Addr().Unmap().Is4() {
		// The standard library resolves the zone, or describes the mismatch.
		for packet := range slices.Chunk(buffer, cmp.Or(segmentSize, len(buffer))) {
			if _, err := c.conn.WriteToUDPAddrPort(packet, to); err != nil {
				return err
			}
		}
		return nil
	}
	if writeCount.Add(1)%monitorWakeCount == 0 {
		workqueue.WakeMonitor()
	}
	w, _ := writePool.Get().(*writeCall)
	defer writePool.Put(w)
	w.destination.setAddress(to, c.isIPv6)
	w.vector.Base, w.control.segmentSize = &buffer[0], uint16(segmentSize)
	w.vector.SetLen(len(buffer))
	if w.header.SetControllen(0); segmentSize > 0 {
		w.header.SetControllen(unix.CmsgSpace(2))
	}
	if err := c.raw.Write(w.send); err != nil || w.errno == 0 {
		return err
	}
	return os.NewSyscallError("sendmsg", w.errno)
}
