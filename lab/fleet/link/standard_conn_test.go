package link

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/world"
)

func TestStandardConnDelaysPacketsAndEndsWithClose(t *testing.T) {
	const delay = 500 * time.Millisecond
	network, conns := newConns(t, &world.Links{Nodes: []world.NodeLink{1: {Delay: delay}, 3: {}}})
	standard, err := network.ListenStandard(3, netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer standard.Close()
	if _, isPlain := standard.Select(true).(*net.UDPConn); !isPlain {
		t.Errorf("the unshaped socket is a %T, expected a *net.UDPConn", standard.Select(true))
	}
	start, buffer := time.Now(), make([]byte, 100)
	send(t, conns[1], testConn{Conn: standard.Conn}, "slow")
	send(t, conns[2], testConn{Conn: standard.Conn}, "fast")
	for _, expected := range []string{"fast", "slow"} {
		size, from, err := standard.ReadFrom(buffer)
		if err != nil || string(buffer[:size]) != expected {
			t.Fatalf("read %q with error %v, expected %q", buffer[:size], err, expected)
		}
		if _, err := standard.WriteTo(buffer[:size], from); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("the packet arrived after %v, expected at least %v", elapsed, delay)
	}
	expectPacket(t, conns[2], testConn{Conn: standard.Conn}, "fast")
	time.AfterFunc(time.Millisecond, func() { _ = standard.Close() })
	if _, _, err := standard.ReadFrom(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read during Close failed with %v, expected net.ErrClosed", err)
	}
}
