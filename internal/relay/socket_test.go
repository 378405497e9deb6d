package relay

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// cutConn drops what it would send to blocked.
type cutConn struct {
	net.PacketConn
	blocked netip.AddrPort
}

func (c cutConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	if to.String() == c.blocked.String() {
		return len(packet), nil
	}
	return c.PacketConn.WriteTo(packet, to)
}

// rebindingConn changes to its second socket, like a NAT whose mapping has expired.
type rebindingConn struct {
	net.PacketConn
	second  net.PacketConn
	isMoved atomic.Bool
}

func (c *rebindingConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	if c.isMoved.Load() {
		return c.second.WriteTo(packet, to)
	}
	return c.PacketConn.WriteTo(packet, to)
}

func (c *rebindingConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, from, err := c.PacketConn.ReadFrom(buffer)
	if err != nil && c.isMoved.Load() {
		return c.second.ReadFrom(buffer)
	}
	return size, from, err
}

func (c *rebindingConn) rebind() {
	c.isMoved.Store(true)
	_ = c.PacketConn.Close()
}

func (c *rebindingConn) Close() error {
	_ = c.PacketConn.Close()
	return c.second.Close()
}

// echoHandler returns the request, and reports its caller.
type echoHandler struct {
	*Host
	callers chan<- host.Caller
}

func (h echoHandler) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	if !h.ServeRequest(caller, request, reply) {
		h.callers <- caller
		reply(request)
	}
}

func listenUDP(t *testing.T) net.PacketConn {
	t.Helper()
	conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// openLoop starts a loop that cannot send to blocked.
func openLoop(t *testing.T, conn net.PacketConn, blocked netip.AddrPort) (*eventloop.Loop, identity.Endpoint) {
	t.Helper()
	key := identity.GenerateKey()
	loop, err := eventloop.Open(eventloop.Config{Key: key, Conn: cutConn{conn, blocked}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = loop.Close() })
	return loop, identity.Endpoint{ID: key.ID(), Address: loop.Address()}
}

// openRelayedClient returns a host on conn that reaches target only through a relay.
func openRelayedClient(t *testing.T, conn net.PacketConn, callers chan<- host.Caller) (clientLoop *eventloop.Loop, h *Host, client, target identity.Endpoint) {
	t.Helper()
	targetLoop, target := openLoop(t, listenUDP(t), netip.AddrPort{})
	relayLoop, relay := openLoop(t, listenUDP(t), netip.AddrPort{})
	clientLoop, client = openLoop(t, conn, target.Address)
	network := &config.Network{Parameters: config.NewProductionParameters()}
	newHost := func(loop *eventloop.Loop, self identity.Endpoint) *Host {
		h := NewHost(loop, network, self.ID)
		h.Topology = listedServers{relay, target}
		loop.SetHandler(echoHandler{h, callers})
		return h
	}
	newHost(targetLoop, target)
	newHost(relayLoop, relay)
	return clientLoop, newHost(clientLoop, client), client, target
}

func TestCallIsRelayedAfterNATRebinding(t *testing.T) {
	conn := &rebindingConn{PacketConn: listenUDP(t), second: listenUDP(t)}
	clientLoop, h, _, target := openRelayedClient(t, conn, make(chan host.Caller, 100))
	for range 2 {
		callErr, err := eventloop.Await(t.Context(), clientLoop, func(done func(error)) func() {
			return host.Call(h, target, &wire.Consensus{}, 20*time.Second, func(_ *wire.Consensus, err error) { done(err) })
		})
		if err != nil || callErr != nil {
			t.Fatalf("the call failed with %v and %v; the address has changed: %t", err, callErr, conn.isMoved.Load())
		}
		conn.rebind()
	}
}

func TestCallsOfEverySizeAreRelayedOnSockets(t *testing.T) {
	callers := make(chan host.Caller, 100)
	clientLoop, h, client, target := openRelayedClient(t, listenUDP(t), callers)
	for _, size := range []int{1, 50_000, 1 << 20} { // one datagram, many, and QUIC
		request := &wire.Consensus{Payload: bytes.Repeat([]byte{7}, size)}
		reply, err := eventloop.Await(t.Context(), clientLoop, func(done func(*wire.Consensus)) func() {
			return host.Call(h, target, request, time.Minute, func(reply *wire.Consensus, err error) {
				if err != nil {
					t.Errorf("call with %d bytes: %v", size, err)
				}
				done(reply)
			})
		})
		if err != nil || reply == nil || !bytes.Equal(reply.Payload, request.Payload) {
			t.Fatalf("the reply to %d bytes differs from the request, error %v", size, err)
		}
		caller := <-callers
		if expected := (host.Caller{ID: client.ID, Address: client.Address, IsRelayed: true, QueueDelay: caller.QueueDelay, Timeout: caller.Timeout}); caller != expected {
			t.Errorf("the caller is %v, expected %v", caller, expected)
		}
	}
}
