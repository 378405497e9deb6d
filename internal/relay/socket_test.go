package relay

import (
	"bytes"
	"net"
	"net/netip"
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

// openLoop starts a loop that cannot send to blocked.
func openLoop(t *testing.T, blocked netip.AddrPort) (*eventloop.Loop, identity.Endpoint) {
	t.Helper()
	conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := identity.GenerateKey()
	loop, err := eventloop.Open(eventloop.Config{Key: key, Conn: cutConn{conn, blocked}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = loop.Close() })
	return loop, identity.Endpoint{ID: key.ID(), Address: loop.Address()}
}

func TestCallsOfEverySizeAreRelayedOnSockets(t *testing.T) {
	targetLoop, target := openLoop(t, netip.AddrPort{})
	relayLoop, relay := openLoop(t, netip.AddrPort{})
	clientLoop, client := openLoop(t, target.Address)
	network, callers := &config.Network{Parameters: config.NewProductionParameters()}, make(chan host.Caller, 100)
	newHost := func(loop *eventloop.Loop, self identity.Endpoint) *Host {
		h := NewHost(loop, network, self.ID)
		h.Topology = listedServers{relay, target}
		loop.SetHandler(echoHandler{h, callers})
		return h
	}
	newHost(targetLoop, target)
	newHost(relayLoop, relay)
	h := newHost(clientLoop, client)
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
