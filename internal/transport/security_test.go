package transport

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// captureFirstFlight returns the first transmission of a call, which is not delivered.
func captureFirstFlight(t *testing.T, to identity.Endpoint, replySize, expectedReplySize int) [][]byte {
	t.Helper()
	client := openPeer(t)
	client.conn.setFilter(dropPacket)
	startCall(client.Transport, to, newPayload(100, replySize), CallOptions{ExpectedReplySize: expectedReplySize})
	waitUntil(t, "the client transmits", func() bool { return len(client.conn.getPackets()) > 0 })
	_ = client.Close() // waits for the transmission
	session := client.client.sessions.getSession(to, time.Now())
	return slices.DeleteFunc(client.conn.getPackets(), func(packet []byte) bool {
		var body requestBody
		return !openPacket(&session.keys.request, packet, requestHeaderSize, &body) || body.timestamp != 0
	})
}

func TestWrongKeyOrNetworkIsRejected(t *testing.T) {
	server := openPeer(t)
	for name, test := range map[string]struct {
		network identity.NetworkID
		id      identity.PeerID
	}{"key": {testNetwork, identity.GenerateKey().ID()}, "network": {identity.NetworkID{2}, server.endpoint.ID}} {
		client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: test.network, Listen: loopbackIPv4})
		to := identity.Endpoint{ID: test.id, Address: server.Address()}
		malformedCount := server.GetStatistics().MalformedPackets
		startCall(client, to, newPayload(100, 100), CallOptions{})
		waitUntil(t, "the packet is counted", func() bool { return server.GetStatistics().MalformedPackets > malformedCount })
		if err := (<-startCall(client, to, newPayload(100, 100), CallOptions{Timeout: 200 * time.Millisecond})).err; !errors.Is(err, ErrTimeout) {
			t.Errorf("wrong %s: error is %v, expected ErrTimeout", name, err)
		}
		_ = client.Close()

		// A correct checksum does not help: the keys depend on both values.
		session := &outboundSession{}
		_ = session.agreeKeys(test.network, test.id)
		checksum := computeChecksum(testNetwork, server.endpoint.ID, *session.getID())
		copy(session.header[requestHeaderSize-len(checksum):], checksum[:])
		injectPackets(server.Transport, client.Address(), sealRequest(session, requestBody{}, newPayload(100, 100)))
	}
	checkRequestCount(t, server, 0)
	if count := server.GetStatistics().SentPackets; count != 0 {
		t.Errorf("server sent %d packets, expected none", count)
	}
}

func TestQUICAuthenticatesServerAndTicket(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 60_000, CallOptions{})
	if _, err := client.bulk.dialPeer(identity.Endpoint{ID: client.key.ID(), Address: server.Address()}); err == nil {
		t.Error("dial succeeded with the wrong server key")
	}
	stranger, _ := openTransport(t, Config{Key: client.key, Network: identity.NetworkID{2}, Listen: loopbackIPv4})
	if _, err := stranger.bulk.dialPeer(server.endpoint); err == nil {
		t.Error("dial succeeded from the wrong network")
	}
	if _, err := client.bulk.runTransfer(t.Context(), server.endpoint, transferOffer{ticket: ticket{1}}, nil, 60_000); err == nil {
		t.Error("download succeeded with an unknown ticket")
	}
}

// sealRequest returns a request of one fragment.
func sealRequest(session *outboundSession, body requestBody, payload []byte) []byte {
	body.payloadSize, body.fragment = len(payload), fragment{count: 1, data: payload}
	return sealPacket(session.keys.request.newAEAD(), session.header[:], &body, len(payload))
}

func TestAuthenticatedCallNeedsValidProof(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	_ = client.Close()
	session := client.client.sessions.getSession(server.endpoint, time.Now())
	id, token := client.key.ID(), session.token
	signFor := func(server identity.PeerID, token addressToken) identity.Signature {
		return client.key.Sign(newProofPreimage(testNetwork, server, *session.getID(), token))
	}
	sendProof := func(proof *identityProof) {
		body := requestBody{sequence: 1, token: token, isAuthenticated: true, proof: proof}
		injectPackets(server.Transport, client.Address(), sealRequest(session, body, newPayload(100, 100)))
	}
	sendProof(nil)
	sendProof(&identityProof{identity.GenerateKey().ID(), signFor(server.endpoint.ID, token)})
	sendProof(&identityProof{id, signFor(id, token)})
	sendProof(&identityProof{id, signFor(server.endpoint.ID, addressToken{1})})
	checkRequestCount(t, server, 1)
	sendProof(&identityProof{id, signFor(server.endpoint.ID, token)})
	checkRequestCount(t, server, 2)
}

func TestAuthenticatedCallIsNotReplayable(t *testing.T) {
	client, server, other := openPeer(t), openPeer(t), listenUDP(t, loopbackIPv4)
	checkCall(t, client.Transport, server.endpoint, 3000, 100, CallOptions{Authenticated: true})
	_ = client.Close()
	replayPackets := func() {
		injectPackets(server.Transport, client.Address(), client.conn.getPackets()...)
		injectPackets(server.Transport, convertAddress(other.LocalAddr()), client.conn.getPackets()...)
	}
	replayPackets()
	server.server.mutex.Lock()
	server.server.calls.removeExpired(time.Now().Add(callRetention))
	server.server.mutex.Unlock()
	replayPackets()
	checkRequestCount(t, server, 1)
	server = server.restartAt(t, server.Address())
	replayPackets()
	checkRequestCount(t, server, 0)
}

func TestReplayedFirstFlightGetsFreshNonce(t *testing.T) {
	server, source := openPeer(t), convertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	packets := captureFirstFlight(t, server.endpoint, 100, 100)
	var nonces [2][]byte
	for index := range nonces {
		server = server.restartAt(t, server.Address())
		injectPackets(server.Transport, source, slices.Concat(packets, packets)...)
		checkRequestCount(t, server, 1)
		nonces[index] = server.conn.getPackets()[0][responseHeaderSize:][:12]
	}
	if bytes.Equal(nonces[0], nonces[1]) {
		t.Errorf("restarted server reused nonce %x under the same key", nonces[0])
	}
}

func TestAmplificationLimit(t *testing.T) {
	for _, replySize := range []int{0, 300, 1000, 4000, maxDatagramReplySize, 500_000} {
		for _, expectedReplySize := range []int{0, replySize / 2, replySize} {
			server, source := openPeer(t), convertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
			packets := captureFirstFlight(t, server.endpoint, replySize, expectedReplySize)
			for round := 1; round <= 3; round++ {
				injectPackets(server.Transport, source, packets...)
				sent, received := int(server.GetStatistics().SentBytes), round*len(bytes.Join(packets, nil))
				if sent == 0 || sent > amplificationFactor*received {
					t.Errorf("reply size %d, expected size %d: server sent %d bytes for %d", replySize, expectedReplySize, sent, received)
				}
				if replySize == expectedReplySize && replySize <= maxDatagramReplySize && sent < replySize {
					t.Errorf("first flight padded for %d bytes got only %d", replySize, sent)
				}
			}
		}
	}
}

func TestTokenIsBoundToAddress(t *testing.T) {
	server := openPeer(t)
	owner, other := convertAddress(listenUDP(t, loopbackIPv4).LocalAddr()), convertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	session, inbound := installSession(server.Transport)
	newPoll := func(timestamp uint64) []byte {
		return sealRequest(session, requestBody{token: inbound.computeToken(owner), timestamp: timestamp}, newPayload(100, maxDatagramReplySize))
	}
	injectPackets(server.Transport, other, newPoll(0), newPoll(1))
	limited := server.GetStatistics().SentBytes
	if limited > uint64(amplificationFactor*2*len(newPoll(0))) {
		t.Errorf("server sent %d bytes to an address with another address's token", limited)
	}
	injectPackets(server.Transport, owner, newPoll(2), newPoll(2), newPoll(2))
	injectPackets(server.Transport, other, newPoll(3))
	if sent := server.GetStatistics().SentBytes - limited; sent < maxDatagramReplySize || sent >= 2*maxDatagramReplySize {
		t.Errorf("server sent %d bytes for a poll and its replays, expected one reply", sent)
	}
	checkRequestCount(t, server, 1)
}

// installSession adds a session with zero keys to server, and returns both sides.
func installSession(server *Transport) (*outboundSession, *inboundSession) {
	session, inbound := &outboundSession{hasKeys: true}, &inboundSession{}
	session.header[0] = requestPacketType
	server.server.mutex.Lock()
	defer server.server.mutex.Unlock()
	server.server.sessions.addSession(inbound.id, inbound, time.Now())
	return session, inbound
}

func TestCorruptPacketsAreCounted(t *testing.T) {
	server, source := openPeer(t), convertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	packet := captureFirstFlight(t, server.endpoint, 100, 100)[0]
	corrupt := [][]byte{make([]byte, maxPacketSize+1), {responsePacketType}, {quicHeaderBits}}
	for index := range packet {
		flipped := slices.Clone(packet)
		flipped[index] ^= 0x10
		corrupt = append(corrupt, flipped, packet[:index])
	}
	injectPackets(server.Transport, source, corrupt...)
	if statistics := server.GetStatistics(); statistics.MalformedPackets != uint64(len(corrupt)) || statistics.SentPackets != 0 {
		t.Errorf("statistics are %+v after %d corrupt packets", statistics, len(corrupt))
	}
	checkRequestCount(t, server, 0)
}
