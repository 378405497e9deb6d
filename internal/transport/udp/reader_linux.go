package udp

import (
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// readBatch is the arguments and the results of recvmmsg.
type readBatch struct {
	count uintptr
	errno unix.Errno
	// read is a closure, which would otherwise be allocated for each read.
	read     func(descriptor uintptr)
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
	b.read = func(descriptor uintptr) {
		b.count, _, b.errno = unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&b.headers)), BatchLength, 0, 0, 0) //nolint:gosec // the layout is that of the kernel
	}
	return b
}}

// reader is the state of ReadPackets.
type reader struct {
	conn    *Conn
	receive Receiver
	watch   *workqueue.Watch
	// drain is the method value of drainSocket, which replaces watch after Wrap.
	drain  func(descriptor uintptr) (isDone bool)
	result chan error
	// isDone means that readPackets has passed a result.
	isDone bool
}

// ReadPackets calls receive for each packet, on a poller's goroutine, until a read fails
// or to the end of the batch in which it returns false.
func (c *Conn) ReadPackets(receive Receiver) error {
	if r := c.wrappedReader; r != nil {
		r.receive, r.isDone = receive, false
		if err := c.raw.Read(r.drain); err != nil {
			return err
		}
		return <-r.result
	}
	r := &reader{conn: c, receive: receive, result: make(chan error, 1)}
	if err := c.startReader(r); err != nil {
		return err
	}
	err := <-r.result
	r.watch.Close()
	r.watch.Wait()
	return err
}

func (c *Conn) startReader(r *reader) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.raw.Control(func(descriptor uintptr) { r.watch, err = workqueue.NewWatch(int(descriptor), r.readPackets) }) != nil {
		return net.ErrClosed
	}
	if err == nil {
		c.reader = r
	}
	return err
}

func (r *reader) drainSocket(uintptr) (isDone bool) {
	for hasMore := true; hasMore; {
		hasMore = r.readPackets()
	}
	return r.isDone
}

// finish makes ReadPackets return err, unless it has a result.
func (r *reader) finish(err error) {
	select {
	case r.result <- err:
	default:
	}
}

// readPackets passes one batch to r.receive. After a short one the socket is empty, and
// the poller reports any later packet.
func (r *reader) readPackets() (hasMore bool) {
	c := r.conn
	batch, _ := readPool.Get().(*readBatch)
	defer readPool.Put(batch)
	if r.isDone || c.raw.Control(batch.read) != nil || batch.errno == unix.EAGAIN {
		return false
	}
	if r.isDone = batch.errno != 0; r.isDone {
		r.finish(os.NewSyscallError("recvmmsg", batch.errno))
		return false
	}
	for index := range batch.count {
		header, from := &batch.headers[index], batch.sources[index].getAddress()
		c.decodeControls(batch.controls[index].bytes[:header.Controllen], from)
		c.limiter.recordReceipt(from.Addr())
		header.Namelen = unix.SizeofSockaddrInet6
		header.SetControllen(len(batch.controls[index].bytes))
		r.isDone = !r.receive(batch.buffers[index][:header.size], from) || r.isDone
	}
	if r.isDone {
		r.finish(nil)
	}
	return batch.count == BatchLength
}
