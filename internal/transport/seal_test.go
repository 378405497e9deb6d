package transport

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
)

var attestedOrigin = netip.MustParseAddrPort("192.0.2.1:4100")

func mustSeal(t *testing.T, client, server *testPeer, payload []byte, options CallOptions) ([]byte, func([]byte) ([]byte, error)) {
	t.Helper()
	sealed, open, err := client.Seal(server.endpoint, payload, options)
	if err != nil {
		t.Fatal(err)
	}
	return sealed, open
}

// serveSealed relies on a handler that replies before it returns.
func serveSealed(server *testPeer, sealed []byte) (reply []byte) {
	server.ServeSealed(attestedOrigin, slices.Clone(sealed), func(sealed []byte) { reply = sealed })
	return reply
}

// runSealedHandshake gives client a session with server, without any datagram.
func runSealedHandshake(t *testing.T, client, server *testPeer) {
	t.Helper()
	sealed, open := mustSeal(t, client, server, nil, CallOptions{})
	if _, err := open(serveSealed(server, sealed)); !errors.Is(err, ErrSealAgain) {
		t.Fatalf("error without a session is %v, expected ErrSealAgain", err)
	}
}

// checkSealedCall repeats a call after ErrSealAgain, and returns the sealed requests.
func checkSealedCall(t *testing.T, client, server *testPeer, options CallOptions) (requests [][]byte) {
	t.Helper()
	payload, result := newPayload(40, 40), callResult{err: ErrSealAgain}
	for len(requests) < 4 && errors.Is(result.err, ErrSealAgain) {
		sealed, open := mustSeal(t, client, server, payload, options)
		requests = append(requests, sealed)
		result.reply, result.err = open(serveSealed(server, sealed))
	}
	checkResult(t, payload, result)
	return requests
}

func TestSealedCallSurvivesRestart(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	for _, options := range callOptionSets {
		checkSealedCall(t, client, server, options)
		checkRequestCount(t, server, 1)
		server = server.restartAt(t, server.Address())
	}
}

func TestRelayCanNeitherReadNorChangeACall(t *testing.T) {
	client, server, other := openPeer(t), openPeer(t), openPeer(t)
	payload, options := newPayload(40, 40), CallOptions{Authenticated: true, Replayable: true}
	runSealedHandshake(t, client, server)
	isAccepted := func(server *testPeer, sealed []byte) bool {
		reply := serveSealed(server, sealed)
		return reply != nil && reply[0] != resetType || len(server.getRequests()) > 0
	}
	sealed, open := mustSeal(t, client, server, payload, options)
	for index := range sealed {
		changed := slices.Clone(sealed)
		if changed[index] ^= 1; isAccepted(server, changed) || isAccepted(server, sealed[:index]) {
			t.Fatalf("the request was accepted with byte %d changed or cut off", index)
		}
	}
	if isAccepted(other, sealed) {
		t.Fatal("another server accepted the request")
	}
	reply := serveSealed(server, sealed)
	if bytes.Contains(sealed, payload) || bytes.Contains(sealed, client.endpoint.ID[:]) || bytes.Contains(reply, computeReply(payload)) {
		t.Error("a sealed message has a payload or the caller's id in plain form")
	}
	otherSealed, _ := mustSeal(t, client, server, payload, options)
	forgeries := [][]byte{nil, sealed, serveSealed(server, otherSealed), serveSealed(other, sealed)}
	for index := range reply {
		forgeries = append(forgeries, slices.Clone(reply))
		forgeries[len(forgeries)-1][index] ^= 1
	}
	for _, forged := range forgeries {
		if _, err := open(forged); !errors.Is(err, ErrNotAuthentic) {
			t.Fatalf("error for the forged reply %x is %v, expected ErrNotAuthentic", forged, err)
		}
	}
	opened, err := open(reply)
	checkResult(t, payload, callResult{opened, err})
	if request := server.getRequests()[0]; request.From.ID != client.endpoint.ID || request.From.Address != attestedOrigin || !request.IsRelayed {
		t.Errorf("the handler got %+v, expected the caller's id and the attested address", request)
	}
}

func TestRelayCannotReplayACall(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	payload, options := newPayload(12, 1), CallOptions{Authenticated: true}
	runSealedHandshake(t, client, server)
	client.getSession(server).sealedToken = addressToken{} // as after a direct handshake
	sealed, open := mustSeal(t, client, server, payload, options)
	if _, err := open(serveSealed(server, sealed)); !errors.Is(err, ErrSealAgain) {
		t.Fatalf("error without a token is %v, expected ErrSealAgain", err)
	}
	sealed, open = mustSeal(t, client, server, payload, options)
	reply, err := open(serveSealed(server, sealed))
	checkResult(t, payload, callResult{reply, err})
	serveSealed(server, sealed)
	injectPackets(server.Transport, client.endpoint.Address, append([]byte{sealed[0] &^ sealedBit}, sealed[1:]...))
	checkRequestCount(t, server, 1)
	restarted := server.restartAt(t, server.endpoint.Address)
	serveSealed(restarted, sealed)
	checkRequestCount(t, restarted, 0)
}

func TestSealedCallValidatesNoDatagram(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	for len(server.getRequests()) == 0 { // a handshake may precede the call
		sealed, open := mustSeal(t, client, server, newPayload(12, 1), CallOptions{})
		server.ServeSealed(client.endpoint.Address, sealed, func(reply []byte) {
			if _, err := open(reply); err != nil && !errors.Is(err, ErrSealAgain) {
				t.Fatal(err)
			}
		})
	}
	session := client.client.sessions.entries.Values()[0].session
	session.token = session.sealedToken
	checkCall(t, client.Transport, server.endpoint, 12, 1, CallOptions{})
	if request := server.getRequests()[1]; request.IsAddressValidated {
		t.Error("the token of a sealed reply validated the attested address for a datagram")
	}
}
