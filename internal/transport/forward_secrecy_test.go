package transport

import (
	"errors"
	"maps"
	"slices"
	"testing"
)

// The second server has only the first one's key, and the packets that a client once sent.
func TestStolenServerKeyOpensNoRecordedRequest(t *testing.T) {
	client, relayedClient, server := openPeer(t), openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	sealedRequests := checkSealedCall(t, relayedClient, server, CallOptions{})
	thief := server.restartAt(t, loopbackIPv4)
	injectPackets(thief.Transport, client.Address(), client.conn.getPackets()...)
	for _, sealed := range sealedRequests {
		serveSealed(thief, sealed)
	}
	checkRequestCount(t, thief, 0)

	// The replayed handshakes must differ in their keys, not only in their session ids.
	replayed := thief.server.unconfirmedSessions.entries.Values()
	if len(replayed) != 2 {
		t.Fatalf("%d initiations were accepted, expected 2", len(replayed))
	}
	for _, entry := range replayed {
		if secret := entry.session.key.secret; secret == client.getSession(server).key.secret || secret == relayedClient.getSession(server).key.secret {
			t.Error("the server's key and a recorded initiation gave the key of the recorded session")
		}
	}
}

// A holder of the server's key obtains a proof by answering the victim.
func TestStolenServerKeyCannotPoseAsACaller(t *testing.T) {
	victim, server, thief := openPeer(t), openPeer(t), openPeer(t)
	impostor := openPeerAt(t, server.key, loopbackIPv4)
	checkCall(t, victim.Transport, impostor.endpoint, 100, 100, CallOptions{Authenticated: true})
	checkCall(t, thief.Transport, server.endpoint, 100, 100, CallOptions{})
	stolen := victim.getSession(impostor)
	body := requestBody{isAuthenticated: true, isReplayable: true, isPoll: true, proof: stolen.getProof(testNetwork, victim.key)}
	for _, session := range []*outboundSession{stolen, thief.getSession(server)} {
		injectPackets(server.Transport, thief.Address(), sealRequest(session, 5, body, newPayload(100, 100)))
		serveSealed(server, sealMessage(&session.key, session.newRequestHeader(6), &sealedRequest{body, newPayload(100, 100)}))
	}
	checkRequestCount(t, server, 1)
}

// A holder of the server's key that answers the client's QUIC handshake learns a ticket and its binding.
func TestTicketIsUselessOnAnotherConnection(t *testing.T) {
	client, server, thief := openPeer(t), openPeer(t), openPeer(t)
	client.conn.setFilter(func(packet []byte, send func()) {
		if packet[0]&quicHeaderBits == 0 {
			send()
		}
	})
	payload := newPayload(quicPayloadSize, 100)
	results := startCall(client.Transport, server.endpoint, payload, CallOptions{Authenticated: true})
	var tickets []ticket
	waitUntil(t, "the server offers an upload", func() bool {
		server.server.mutex.Lock()
		defer server.server.mutex.Unlock()
		tickets = slices.Collect(maps.Keys(server.server.calls.byTicket))
		return len(tickets) > 0
	})
	first, firstErr := thief.bulk.dialPeer(server.endpoint)
	second, secondErr := thief.bulk.dialPeer(server.endpoint)
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	if state := second.ConnectionState(); state.Used0RTT || state.TLS.DidResume {
		t.Error("the second connection resumed the first one's TLS session")
	}
	binding, bindingErr := client.getSession(server).computeTicketBinding(first, tickets[0])
	stream, streamErr := second.OpenStream()
	if err := errors.Join(bindingErr, streamErr); err != nil {
		t.Fatal(err)
	}
	_ = writeStream(stream, tickets[0][:], binding, newPayload(quicPayloadSize, 100)) // the server may reset the stream first
	if _, err := readStream(stream, 0); err == nil {
		t.Fatal("the server accepted an upload with the binding of another connection")
	}
	client.conn.setFilter(nil)
	checkResult(t, payload, <-results)
	checkRequestCount(t, server, 1)
}
