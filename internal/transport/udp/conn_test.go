package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func listen(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// wrapSocket is New, and closes the result at the end of the test.
func wrapSocket(t *testing.T, socket *net.UDPConn) *Conn {
	t.Helper()
	conn, err := New(socket)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestSegmentsArriveAsPackets(t *testing.T) {
	const segmentSize = 100
	buffer := make([]byte, 50*segmentSize+1) // more packets than one batch
	for index := range buffer {
		buffer[index] = byte(index / 7)
	}
	expected := slices.Collect(slices.Chunk(buffer, segmentSize))
	for _, mayOffload := range []bool{true, false} {
		senderSocket, source := listen(t)
		receiverSocket, destination := listen(t)
		sender := wrapSocket(t, senderSocket)
		sender.canSegment.Store(mayOffload && sender.canSegment.Load())
		if err := sender.WriteSegments(buffer, segmentSize, destination); err != nil {
			t.Fatal(err)
		}
		var packets [][]byte
		err := wrapSocket(t, receiverSocket).ReadPackets(func(packet []byte, from netip.AddrPort) bool {
			if from != source {
				t.Errorf("packet from %s, expected %s", from, source)
			}
			packets = append(packets, slices.Clone(packet))
			return len(packets) < len(expected)
		})
		if err != nil || !slices.EqualFunc(packets, expected, bytes.Equal) {
			t.Errorf("offload = %t: read %d packets with error %v, expected the %d segments", mayOffload, len(packets), err, len(expected))
		}
	}
}

func TestErrors(t *testing.T) {
	socket, address := listen(t)
	conn, receive := wrapSocket(t, socket), func([]byte, netip.AddrPort) bool { return true }
	if err := conn.WriteSegments([]byte{1}, 1, netip.MustParseAddrPort("[::1]:1")); err == nil {
		t.Error("an IPv4 socket sent to an IPv6 address")
	}
	time.AfterFunc(time.Millisecond, func() { _ = conn.Close() })
	if err := conn.ReadPackets(receive); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read during Close failed with %v, expected net.ErrClosed", err)
	}
	for _, err := range []error{conn.ReadPackets(receive), conn.WriteSegments([]byte{1}, 1, address)} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("error is %v, expected net.ErrClosed", err)
		}
	}
}
