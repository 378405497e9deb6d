package eventloop

import (
	"net"
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestLoopOnASpecificAddressCallsBothIPVersions(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	_ = probe.Close()
	loops := map[identity.Endpoint]*Loop{}
	for _, listen := range []string{"127.0.0.1:0", "127.0.0.1:0", "[::1]:0", "[::1]:0"} {
		key := identity.GenerateKey()
		loop, err := Open(Config{Key: key, Listen: netip.MustParseAddrPort(listen)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = loop.Close() })
		loop.SetHandler(handlerFunc(func(_ host.Caller, _ wire.Message, reply func(wire.Message)) { reply(&wire.Empty{}) }))
		loops[identity.Endpoint{ID: key.ID(), Address: loop.Address()}] = loop
	}
	for from, loop := range loops {
		for to := range loops {
			for _, request := range []wire.Message{&wire.Ping{}, &wire.Consensus{Payload: make([]byte, 1<<20)}} {
				if err := callPeer(t, loop, to, request, testTimeout); err != nil {
					t.Fatalf("%T from %s to %s: %v", request, from.Address, to.Address, err)
				}
			}
		}
	}
}
