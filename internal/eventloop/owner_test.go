package eventloop

import (
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestCallsToTheOwnerComeFromItsOwnAddress(t *testing.T) {
	callers := make(chan host.Caller, 1)
	owner, endpoint := openLoop(t, func(caller host.Caller, _ wire.Message, reply func(wire.Message)) {
		callers <- caller
		reply(&wire.Empty{})
	})
	added, err := Open(Config{Key: identity.GenerateKey(), Listen: netip.MustParseAddrPort("127.0.0.1:0"), Owner: owner})
	if err != nil {
		t.Fatal(err)
	}
	defer added.Close()
	if err := callPeer(t, added, endpoint, &wire.GetStatus{}, testTimeout); err != nil {
		t.Fatal(err)
	}
	if caller, count := <-callers, owner.GetStatistics().ReceivedPackets; caller.Address != endpoint.Address || count != 0 {
		t.Errorf("the owner got %d packets and a call from %s, expected none and %s", count, caller.Address, endpoint.Address)
	}
}
