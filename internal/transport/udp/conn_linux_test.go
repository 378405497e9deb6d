package udp

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// Loopback never fills the buffer of a UDP socket, so the writes go to a TCP socket whose peer does not read.
func TestFullSendBufferDropsPacketsInsteadOfBlocking(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	stream, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = stream.Close() })
	_ = stream.SetWriteDeadline(time.Now().Add(20 * time.Second))
	socket, address := listen(t)
	conn := wrapSocket(t, socket)
	conn.raw, _ = stream.SyscallConn()
	canSegment, buffer := conn.canSegment.Load(), make([]byte, 32_000)
	// A wait of maxWriteWait for each of these would exceed the deadline.
	for droppedCount := 0; droppedCount < 1000; {
		if err := conn.WriteSegments(buffer, 1000, address); errors.Is(err, syscall.EAGAIN) {
			droppedCount++
		} else if err != nil {
			t.Fatalf("a write failed with %q after %d dropped ones, expected EAGAIN", err, droppedCount)
		}
	}
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	for err = syscall.EAGAIN; errors.Is(err, syscall.EAGAIN); {
		err = conn.WriteSegments(buffer, 1000, address)
	}
	if err != nil || conn.canSegment.Load() != canSegment {
		t.Errorf("after the buffer drained, the error is %v and canSegment is %t, expected nil and %t", err, conn.canSegment.Load(), canSegment)
	}
}
