package udp

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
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

type socketFile interface {
	syscall.Conn
	Close() error
}

type platformConn struct {
	// file is not registered with the runtime's poller, unless Wrap has set wrappedReader.
	file          socketFile
	wrappedReader *reader
	raw           syscall.RawConn
	isIPv6        bool
	// sources is nil without ReplyFromCalledAddress.
	sources *sourceTable[netip.Addr]
	// mutex guards isClosed and reader, which is that of the latest ReadPackets.
	mutex    sync.Mutex
	isClosed bool
	reader   *reader
	// nextWaitTime is the earliest for waitUntilWritable. The write lock of raw guards it.
	nextWaitTime time.Time
	limiter      sendLimiter
	neighbors    neighborFilter
}

// New takes over conn, which the caller must not use afterwards.
func New(conn *net.UDPConn) (*Conn, error) {
	file, err := detachSocket(conn)
	if err != nil {
		return nil, err
	}
	return newConn(file, conn.LocalAddr()), nil
}

// Wrap is New for a caller that still uses conn, and sets its read deadline. ReadPackets then
// calls its Receiver on its own goroutine.
func Wrap(conn *net.UDPConn) *Conn {
	c := newConn(conn, conn.LocalAddr())
	r := &reader{conn: c, result: make(chan error, 1)}
	c.wrappedReader, r.drain = r, r.drainSocket
	return c
}

func newConn(file socketFile, address net.Addr) *Conn {
	c := &Conn{address: address, platformConn: platformConn{file: file}}
	c.raw, _ = file.SyscallConn()                // fails only for a nil file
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

// detachSocket returns a duplicate of conn's descriptor, and closes conn. Only that removes
// the socket from the runtime's poller, which does not register a blocking descriptor.
func detachSocket(conn *net.UDPConn) (file *os.File, err error) {
	raw, _ := conn.SyscallConn() // fails only for a nil conn
	controlErr := raw.Control(func(original uintptr) {
		var descriptor int
		if descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			_ = unix.SetNonblock(descriptor, false) // the descriptor is valid
			file = os.NewFile(uintptr(descriptor), "udp")
			_ = unix.SetNonblock(descriptor, true)
		}
	})
	_ = conn.Close() // Control has reported if it was closed
	return file, cmp.Or(controlErr, os.NewSyscallError("fcntl", err))
}

// SetReadBuffer follows net.UDPConn.
func (c *Conn) SetReadBuffer(size int) error { return c.setOption(unix.SO_RCVBUF, size) }

// SetWriteBuffer follows net.UDPConn.
func (c *Conn) SetWriteBuffer(size int) error { return c.setOption(unix.SO_SNDBUF, size) }

func (c *Conn) setOption(option, value int) (err error) {
	if c.raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value) }) != nil {
		return net.ErrClosed
	}
	return os.NewSyscallError("setsockopt", err)
}

// Close makes reads and writes fail with net.ErrClosed.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if c.isClosed = true; c.reader != nil {
		c.reader.watch.Close()
		defer c.reader.finish(net.ErrClosed)
	}
	return c.file.Close()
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
		binary.NativeEndian.PutUint32(a[24:], findScope(address.Addr().Zone()))
	} else {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		copy(a[4:], ip[12:])
	}
}

// findScope returns the index of the interface that zone names, or 0.
func findScope(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	if device, err := net.InterfaceByName(zone); err == nil {
		return uint32(device.Index)
	}
	return 0
}

// messageHeader is a struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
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
	workqueue.PrepareToBlock()
	for deadline := now.Add(maxWriteWait); now.Before(deadline); now = time.Now() { // a signal ends a poll early
		requests := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
		if count, _ := unix.Poll(requests, int(deadline.Sub(now).Milliseconds())+1); count > 0 {
			return true
		}
	}
	c.nextWaitTime = now.Add(writeWaitInterval)
	return false
}

// WritePackets sends one or more of the first packets, or returns the error of the first.
func (c *Conn) WritePackets(packets []Packet) (sentCount int, err error) {
	return c.writeMessages(packets, 0)
}

func (c *Conn) writeMessages(packets []Packet, segmentSize int) (sentCount int, err error) {
	count := 0
	for count < min(len(packets), BatchLength) && (c.isIPv6 || packets[count].To.Addr().Unmap().Is4()) {
		count++
	}
	if count == 0 {
		return 0, &net.AddrError{Err: "an IPv4 socket cannot send to an IPv6 address", Addr: packets[0].To.String()}
	}
	return c.sendMessages(packets[:count], segmentSize)
}

// write sends one packet if segmentSize is 0, and otherwise has the kernel split buffer.
func (c *Conn) write(buffer []byte, segmentSize int, to netip.AddrPort) error {
	_, err := c.writeMessages([]Packet{{buffer, to}}, segmentSize)
	return err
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
	if c.raw.Write(b.send) != nil {
		return 0, net.ErrClosed
	}
	if b.errno == unix.EAGAIN {
		c.limiter.activate(messages[0].To.Addr(), time.Now())
	}
	if b.errno != 0 {
		return 0, os.NewSyscallError("sendmmsg", b.errno)
	}
	return int(b.sentCount), nil
}
