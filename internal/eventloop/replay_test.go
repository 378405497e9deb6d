package eventloop

import (
	"errors"
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// openSessionWithoutToken runs a sealed handshake, which validates no address.
func openSessionWithoutToken(t *testing.T, client, server *Loop, to identity.Endpoint) {
	t.Helper()
	initiation, open, err := client.outbound.Seal(to, nil, transport.CallOptions{})
	if err == nil {
		server.inbound.ServeSealed(client.Address(), initiation, func(acceptance []byte) { _, err = open(acceptance) })
	}
	if !errors.Is(err, transport.ErrSealAgain) {
		t.Fatalf("error of the sealed handshake is %v, expected ErrSealAgain", err)
	}
}

// The caller sets CallOptions.Replayable, and the census weighs a heartbeat by
// the subnet of its source address.
func TestOnlyReplayableRequestsRunBeforeAddressValidation(t *testing.T) {
	for _, request := range []wire.Message{&wire.Store{Context: wire.Context{Keyspace: 1}}, &wire.Heartbeat{Context: wire.Context{Keyspace: 1}, Version: 1}} {
		client, _ := openLoop(t, nil)
		serverLoop, server := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) { reply(&wire.Empty{}) })
		openSessionWithoutToken(t, client, serverLoop, server)
		results := make(chan error)
		options := transport.CallOptions{Timeout: testTimeout, Authenticated: true, Replayable: true}
		if _, err := client.outbound.Call(server, wire.Encode(request), options, func(payload []byte, err error) {
			_, err = DecodeReply(payload, err)
			results <- err
		}); err != nil {
			t.Fatal(err)
		}
		if err := <-results; !wire.IsReplayable(request) {
			checkFailure(t, err, wire.FailureForbidden, "validated address")
		} else if err != nil {
			t.Errorf("%T: %v", request, err)
		}
	}
}

// The target of a Relay trusts the address that the relay attests.
func TestAnonymousRelayNeedsAValidatedAddress(t *testing.T) {
	client, _ := openLoop(t, nil)
	serverLoop, server := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) { reply(&wire.Empty{}) })
	openSessionWithoutToken(t, client, serverLoop, server)
	results := make(chan error)
	if _, err := client.outbound.Call(server, wire.Encode(&wire.Relay{Target: server}), transport.CallOptions{Timeout: testTimeout}, func(payload []byte, err error) {
		_, err = DecodeReply(payload, err)
		results <- err
	}); err != nil {
		t.Fatal(err)
	}
	checkFailure(t, <-results, wire.FailureForbidden, "validated address")
}
