package eventloop

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// padRequest appends an extension of paddingSize bytes, which decoders skip.
func padRequest(request wire.Message, paddingSize int) []byte {
	const extensionNumber = 100
	return append(binary.AppendUvarint(append(wire.Encode(request), extensionNumber), uint64(paddingSize)), make([]byte, paddingSize)...)
}

func TestPaddedRenewIsRefused(t *testing.T) {
	client, _ := openLoop(t, nil)
	_, server := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) { reply(&wire.Empty{}) })
	renew := &wire.Renew{Disk: wire.Disk{Keyspace: 1}, Address: server.Address, Software: 1}
	callPadded := func(paddingSize int) error {
		results := make(chan error)
		if _, err := client.outbound.Call(server, padRequest(renew, paddingSize), NewCallOptions(renew, host.CallOptions{Timeout: testTimeout}), func(payload []byte, err error) {
			_, err = DecodeReply(payload, err)
			results <- err
		}); err != nil {
			t.Fatal(err)
		}
		return <-results
	}
	if err := callPadded(1 << 10); err != nil {
		t.Errorf("a Renew with an extension of 1 KiB failed: %v", err)
	}
	checkFailure(t, callPadded(1<<20), wire.FailureInvalid, "expected at most 4096")
}

// The handler answers nothing, as a leader does while it waits for a dial-back.
func TestOneSubnetCannotFillALane(t *testing.T) {
	for name, paddingSize := range map[string]int{"by count": 1, "by bytes": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			var replies []func(wire.Message)
			dispatched, refused := make(chan struct{}, 1), make(chan struct{}, 1)
			loop, _ := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
				replies = append(replies, reply)
				dispatched <- struct{}{}
			})
			payload := padRequest(&wire.Heartbeat{Context: wire.Context{Keyspace: 1}, Version: 1}, paddingSize)
			isAdmitted := func(address string) bool {
				request := transport.NewLocalRequest(identity.Endpoint{Address: netip.MustParseAddrPort(address)}, payload, testTimeout, func(reply []byte) {
					if _, err := DecodeReply(reply, nil); err != nil {
						refused <- struct{}{}
					}
				})
				request.IsLocal = false
				loop.receiveRequest(request)
				select {
				case <-dispatched:
					return true
				case <-refused:
					return false
				}
			}
			for isAdmitted("192.0.2.1:1") {
			}
			if isAdmitted("192.0.2.2:2") || !isAdmitted("198.51.100.1:1") {
				t.Error("expected a refusal for the same subnet, and admission for another")
			}
			mustAwait(t, loop, func(done func(bool)) {
				for _, reply := range replies {
					reply(&wire.Empty{})
				}
				done(true)
			})
			if !isAdmitted("192.0.2.1:1") {
				t.Error("the subnet is still refused after its requests were answered")
			}
		})
	}
}
