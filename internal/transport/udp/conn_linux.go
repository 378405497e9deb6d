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

const (
	// maxWriteWait lets a fast link drain a burst that has filled the send buffer.
	maxWriteWait = 50 * time.Millisecond
	// writeWaitInterval is how long a full buffer drops packets at once after a wait has failed.
	writeWaitInterval = time.Second
)

var writeCount atomic.Uint32

type platformConn struct {
	raw    syscall.RawConn
	isIPv6 bool
	// sources is nil without ReplyFromCalledAddress.
	sources *sourceTable[netip.Addr]
	// read is the method value of readBatches, and the others are its argument and result.
	read    func(descriptor uintptr) (isDone bool)
	receive Receiver
	readErr error
	// nextWaitTime is the earliest for waitUntilWritable. The write lock of raw guards it.
	nextWaitTime time.Time
	limiter      sendLimiter
	neighbors    neighborFilter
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

// messageHeader is a struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// readBatch is the arguments of recvmmsg.
type readBatch struct {
	headers  [BatchLength]messageHeader
	vectors  [BatchLength]unix.Iovec
	sources  [BatchLength]socketAddress
	controls [BatchLength]controlBuffer
	buffers  [BatchLength][MaxReadSize]byte
}

// readPool is shared by the sockets of a process, so an idle one has no buffer.
var readPool = sync.Pool{New: func() any {
	b := &readBatch{}
	for index := range b.headers {
		b.vectors[index] = unix.Iovec{Base: &b.buffers[index][0], Len: MaxReadSize}
		b.headers[index].Msghdr = unix.Msghdr{Name: &b.sources[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1}
		b.headers[index].Control = &b.controls[index].bytes[0]
		b.headers[index].SetControllen(len(b.controls[index].bytes))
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
	for count := uintptr(BatchLength); count == BatchLength && !isDone; {
		var errno unix.Errno
		count, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&batch.headers)), BatchLength, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 {
			c.readErr = os.NewSyscallError("recvmmsg", errno)
			return true
		}
		for index := range count {
			header, from := &batch.headers[index], batch.sources[index].getAddress()
			c.decodeControls(batch.controls[index].bytes[:header.Controllen], from)
			c.limiter.recordReceipt(from.Addr())
			header.Namelen = unix.SizeofSockaddrInet6
			header.SetControllen(len(batch.controls[index].bytes))
			isDone = !c.receive(batch.buffers[index][:header.size], from) || isDone
		}
	}
	return isDone
}

// writeBatch is the arguments and the results of sendmmsg.
type writeBatch struct {
	conn             *Conn
	count, sentCount uintptr
	errno            unix.Errno
	// send is a closure, which would otherwise be allocated for each write.
	send         func(descriptor uintptr) (isDone bool)
	controls     [BatchLength]controlBuffer
	headers      [BatchLength]messageHeader
	vectors      [BatchLength]unix.Iovec
	destinations [BatchLength]socketAddress
}

var writePool = sync.Pool{New: func() any {
	b := &writeBatch{}
	for index := range b.headers {
		b.headers[index].Msghdr = unix.Msghdr{Name: &b.destinations[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1}
		b.headers[index].Control = &b.controls[index].bytes[0]
	}
	b.send = func(descriptor uintptr) bool {
		for isFirst := true; ; isFirst = false {
			b.sentCount, _, b.errno = unix.RawSyscall6(unix.SYS_SENDMMSG, descriptor, uintptr(unsafe.Pointer(&b.headers)), b.count, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
			if b.errno != unix.EAGAIN || !isFirst || !b.conn.waitUntilWritable(descriptor) {
				return true
			}
		}
	}
	return b
}}

// waitUntilWritable reports whether the send buffer has drained within maxWriteWait. The
// writer may be an event loop or the socket's reader, which a slow link must not stall.
func (c *Conn) waitUntilWritable(descriptor uintptr) bool {
	now := time.Now()
	if now.Before(c.nextWaitTime) {
		return false
	}
	for deadline := now.Add(maxWriteWait); now.Before(deadline); now = time.Now() { // a signal ends a poll early
		requests := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
		if count, _ := unix.Poll(requests, int(deadline.Sub(now).Milliseconds())+1); count > 0 {
			return true
		}
	}
	c.nextWaitTime = now.Add(writeWaitInterval)
	return false
}

// canEncode is false if the standard library must resolve the zone of to, or describe a mismatch of families.
func (c *Conn) canEncode(to netip.AddrPort) bool {
	return to.Addr().Zone() == "" && (c.isIPv6 || to.Addr().Unmap().Is4())
}

// WritePackets sends one or more of the first packets, or returns the error of the first.
func (c *Conn) WritePackets(packets []Packet) (sentCount int, err error) {
	count := 0
	for count < min(len(packets), BatchLength) && c.canEncode(packets[count].To) {
		count++
	}
	if count == 0 {
		return writeFirstPacket(c, packets)
	}
	return c.sendMessages(packets[:count], 0)
}

// write sends one packet if segmentSize is 0, and otherwise has the kernel split buffer.
func (c *Conn) write(buffer []byte, segmentSize int, to netip.AddrPort) error {
	if c.canEncode(to) {
		_, err := c.sendMessages([]Packet{{buffer, to}}, segmentSize)
		return err
	}
	for packet := range slices.Chunk(buffer, cmp.Or(segmentSize, len(buffer))) {
		if _, err := c.conn.WriteToUDPAddrPort(packet, to); err != nil {
			return err
		}
	}
	return nil
}

// sendMessages makes one system call. Unless segmentSize is 0, the kernel splits each message.
func (c *Conn) sendMessages(messages []Packet, segmentSize int) (sentCount int, err error) {
	if messages = messages[:c.neighbors.admitMessages(messages, segmentSize, c.isSilentShareExhausted)]; len(messages) == 0 {
		return 0, errSilentHost
	}
	if c.limiter.isActive.Load() {
		if messages = messages[:c.limiter.admitMessages(messages, segmentSize, time.Now(), c.isSilentShareExhausted)]; len(messages) == 0 {
			return 0, errSilentHost
		}
	}
	if count := uint32(len(messages)); writeCount.Add(count)%monitorWakeCount < count {
		workqueue.WakeMonitor()
	}
	b, _ := writePool.Get().(*writeBatch)
	defer writePool.Put(b)
	for index, message := range messages {
		b.destinations[index].setAddress(message.To, c.isIPv6)
		b.vectors[index].Base = &message.Data[0]
		b.vectors[index].SetLen(len(message.Data))
		b.headers[index].SetControllen(c.encodeControls(&b.controls[index], c.sources.findSource(message.To), segmentSize))
	}
	b.conn, b.count = c, uintptr(len(messages))
	if err := c.raw.Write(b.send); err != nil {
		return 0, err
	}
	if b.errno == unix.EAGAIN {
		c.limiter.activate(messages[0].To.Addr(), time.Now())
	}
	if b.errno != 0 {
		return 0, os.NewSyscallError("sendmmsg", b.errno)
	}
	return int(b.sentCount), nil
}
