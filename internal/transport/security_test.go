package transport

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// captureFirstFlight returns the first transmission of a call, which has no token and is not delivered.
func captureFirstFlight(t *testing.T, server *testPeer, replySize int, options CallOptions) [][]byte {
	t.Helper()
	client := openPeer(t)
	client.conn.setFilter(dropPacket)
	runSealedHandshake(t, client, server)
	startCall(client.Transport, server.endpoint, newPayload(100, replySize), options)
	waitUntil(t, "the client transmits", func() bool { return len(client.conn.getPackets()) > 0 })
	_ = client.Close() // waits for the transmission
	session := client.getSession(server)
	return slices.DeleteFunc(client.conn.getPackets(), func(packet []byte) bool {
		var body requestBody
		header, _ := parseHeader(packet)
		return !openPacket(session.key.getAEAD(), &header, slices.Clone(packet), &body) || body.timestamp != 0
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

		// A correct handshake id does not help: the key depends on both values.
		initiation := mustInitiate(t, test.network, test.id).initiation
		header := newInitiationHeader(testNetwork, server.endpoint.ID, [32]byte(initiation[shortRequestHeaderSize:]))
		injectPackets(server.Transport, client.Address(), append(header.appendTo(nil), initiation[longRequestHeaderSize:]...))
	}
	checkRequestCount(t, server, 0)
	if count := server.GetStatistics().SentPackets; count != 0 {
		t.Errorf("server sent %d packets, expected none", count)
	}
}

func TestQUICAuthenticatesServerAndTicket(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, quicPayloadSize, CallOptions{})
	if _, err := client.bulk.dialPeer(identity.Endpoint{ID: client.key.ID(), Address: server.Address()}); err == nil {
		t.Error("dial succeeded with the wrong server key")
	}
	stranger, _ := openTransport(t, Config{Key: client.key, Network: identity.NetworkID{2}, Listen: loopbackIPv4})
	if _, err := stranger.bulk.dialPeer(server.endpoint); err == nil {
		t.Error("dial succeeded from the wrong network")
	}
	if _, err := client.bulk.runTransfer(t.Context(), server.endpoint, &client.getSession(server).sessionSecrets, transferOffer{ticket: ticket{1}}, nil, 60_000); err == nil {
		t.Error("download succeeded with an unknown ticket")
	}
}

// sealRequest returns a request of one fragment.
func sealRequest(session *outboundSession, sequence uint16, body requestBody, payload []byte) []byte {
	body.isPoll, body.payloadSize, body.fragment = true, len(payload), fragment{count: 1, data: payload}
	return sealPacket(&session.key, session.newRequestHeader(sequence), &body)
}

func TestAuthenticatedCallNeedsValidProof(t *testing.T) {
	for _, isReplayable := range []bool{false, true} {
		client, server := openPeer(t), openPeer(t)
		checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
		_ = client.Close()
		session := client.client.sessions.getSession(server.endpoint, time.Now())
		sendProof := func(proof *identityProof) {
			body := requestBody{isAuthenticated: true, isReplayable: isReplayable, proof: proof}
			if !isReplayable {
				body.token = session.token
			}
			injectPackets(server.Transport, client.Address(), sealRequest(session, session.callCount, body, newPayload(100, 100)))
		}
		valid := session.getProof(testNetwork, client.key)
		sendProof(nil)
		sendProof(&identityProof{identity.GenerateKey().ID(), valid.signature})
		sendProof((&outboundSession{}).getProof(testNetwork, client.key)) // as another server would have received it
		sendProof((&outboundSession{sessionSecrets: sessionSecrets{binding: session.binding}}).getProof(identity.NetworkID{2}, client.key))
		checkRequestCount(t, server, 1)
		sendProof(valid)
		checkRequestCount(t, server, 2)
	}
}

func TestNoEphemeralKeyIsUsedTwice(t *testing.T) {
	client, first, second := openPeer(t), openPeer(t), openPeer(t)
	for _, server := range []*testPeer{first, second, first} {
		purgeSessions(client.Transport)
		checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	}
	keys := map[[32]byte]bool{}
	for _, packet := range slices.Concat(client.conn.getPackets(), first.conn.getPackets(), second.conn.getPackets()) {
		switch packet[0] {
		case longRequestType:
			keys[[32]byte(packet[shortRequestHeaderSize:])] = true
		case acceptanceType:
			keys[[32]byte(packet[acceptanceHeaderSize:])] = true
		}
	}
	if len(keys) < 6 {
		t.Errorf("3 handshakes used %d ephemeral keys, expected 6", len(keys))
	}
}

func TestResponseBeforeKeyAgreementIsIgnored(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	release := make(chan struct{})
	client.client.workers = workqueue.New(1, 1)
	client.client.workers.Submit(func() { <-release })
	for range 1000 {
		client.client.inlineBudget.Spend(workqueue.ReadClock(), workqueue.ReadClock()+time.Second)
	}
	payload := newPayload(100, 100)
	results := startCall(client.Transport, server.endpoint, payload, CallOptions{})
	session := client.client.sessions.getSession(server.endpoint, time.Now())
	header := packetHeader{packetType: longResponseType, call: newCallID(session.id, 0), token: addressToken{1}}
	injectPackets(client.Transport, server.Address(), sealPacket(&sessionKey{}, header, &responseBody{fragment: fragment{count: 1}}))
	close(release)
	checkResult(t, payload, <-results)
}

func TestNoncesAreUnique(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	type keyAndNonce struct {
		key   [16]byte
		nonce [12]byte
	}
	var packets [][]byte
	var tokens []addressToken
	sessions, nonces := map[sessionID]*outboundSession{}, map[keyAndNonce]bool{}
	for range 3 {
		for _, options := range callOptionSets {
			checkCall(t, client.Transport, server.endpoint, 40_000, 40_000, options)
		}
		previous, session := server, client.getSession(server)
		server, sessions[session.id] = server.restartAt(t, server.Address()), session
		packets, tokens = append(packets, previous.conn.getPackets()...), append(tokens, session.token)
	}
	for _, packet := range append(packets, client.conn.getPackets()...) {
		header, isValid := parseHeader(packet)
		if !isValid || header.packetType == longRequestType {
			continue // a handshake or a reset
		}
		session := sessions[sessionID(header.call[:])]
		isOpenedBy := func(token addressToken) bool {
			header.token = token
			return openPacket(session.key.getAEAD(), &header, slices.Clone(packet), &responseBody{})
		}
		if !header.isRequest() && !slices.ContainsFunc(tokens, isOpenedBy) {
			t.Fatalf("packet %x has the nonce of none of the tokens %x", packet[:header.getSize()], tokens)
		}
		used := keyAndNonce{session.key.secret, header.getNonce()}
		if nonces[used] {
			t.Fatalf("nonce %x was used twice", used.nonce)
		}
		nonces[used] = true
	}
}

func TestAuthenticatedCallIsNotReplayable(t *testing.T) {
	client, server, other := openPeer(t), openPeer(t), listenUDP(t, loopbackIPv4)
	checkCall(t, client.Transport, server.endpoint, 3000, 100, CallOptions{Authenticated: true})
	_ = client.Close()
	replayPackets := func() {
		injectPackets(server.Transport, client.Address(), client.conn.getPackets()...)
		injectPackets(server.Transport, udp.ConvertAddress(other.LocalAddr()), client.conn.getPackets()...)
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

const maxFlightSize = maxFlightLength * replyFragmentSize

func TestAmplificationLimit(t *testing.T) {
	for _, replySize := range []int{0, 300, 1000, 4000, maxFlightSize, maxDatagramReplySize, 500_000} {
		for index, expectedReplySize := range []int{0, replySize / 2, replySize, 0, replySize} {
			options := CallOptions{ExpectedReplySize: expectedReplySize, Authenticated: index > 2, Replayable: true}
			server, source := openPeer(t), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
			packets := captureFirstFlight(t, server, replySize, options)
			for round := 1; round <= 3; round++ {
				injectPackets(server.Transport, source, packets...)
				sent, received := int(server.GetStatistics().SentBytes), round*len(bytes.Join(packets, nil))
				if sent == 0 || sent > amplificationFactor*received {
					t.Errorf("reply size %d, expected size %d: server sent %d bytes for %d", replySize, expectedReplySize, sent, received)
				}
				if replySize == expectedReplySize && replySize <= maxFlightSize && sent < replySize {
					t.Errorf("first flight padded for %d bytes got only %d", replySize, sent)
				}
			}
		}
	}
}

func TestTokenIsBoundToAddress(t *testing.T) {
	server := openPeer(t)
	owner, other := udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr()), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	session, inbound := installSession(server.Transport)
	newPoll := func(timestamp uint32) []byte {
		return sealRequest(session, 0, requestBody{token: inbound.computeToken(owner), timestamp: timestamp}, newPayload(100, maxFlightSize))
	}
	injectPackets(server.Transport, other, newPoll(0), newPoll(1))
	limited := server.GetStatistics().SentBytes
	if limited > uint64(amplificationFactor*2*len(newPoll(0))) {
		t.Errorf("server sent %d bytes to an address with another address's token", limited)
	}
	injectPackets(server.Transport, owner, newPoll(2), newPoll(2), newPoll(2))
	injectPackets(server.Transport, other, newPoll(3))
	if sent := server.GetStatistics().SentBytes - limited; sent < uint64(maxFlightSize) || sent >= uint64(2*maxFlightSize) {
		t.Errorf("server sent %d bytes for a poll and its replays, expected one reply", sent)
	}
	checkRequestCount(t, server, 1)
}

// installSession adds a session with zero keys to server, and returns both sides.
func installSession(server *Transport) (*outboundSession, *inboundSession) {
	session, inbound := &outboundSession{}, &inboundSession{}
	server.server.mutex.Lock()
	defer server.server.mutex.Unlock()
	server.server.sessions.addSession(inbound.id, inbound, time.Now())
	return session, inbound
}

func TestCorruptPacketsAreCounted(t *testing.T) {
	server, source := openPeer(t), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	request := captureFirstFlight(t, server, 100, CallOptions{})[0]
	corrupt := [][]byte{make([]byte, maxPacketSize+1), {shortResponseType}, {quicHeaderBits}, {acceptanceType}, {resetType}}
	var unknownSessionRequests [][]byte
	handshake := &outboundHandshake{to: server.endpoint}
	if err := handshake.preparePacket(testNetwork); err != nil {
		t.Fatal(err)
	}
	for _, packet := range [][]byte{handshake.initiator.initiation, request} {
		for index := range packet {
			corrupt = append(corrupt, packet[:index])
			flipped := slices.Clone(packet)
			if flipped[index] ^= 0x10; packet[0] == shortRequestType && index > 0 && index <= len(sessionID{}) {
				unknownSessionRequests = append(unknownSessionRequests, flipped)
			} else {
				corrupt = append(corrupt, flipped)
			}
		}
	}
	injectPackets(server.Transport, source, corrupt...)
	if statistics := server.GetStatistics(); statistics.MalformedPackets != uint64(len(corrupt)) || statistics.SentPackets != 0 {
		t.Errorf("statistics are %+v after %d corrupt packets", statistics, len(corrupt))
	}
	injectPackets(server.Transport, source, unknownSessionRequests...)
	isResetOf := func(response, request []byte) bool {
		return bytes.Equal(response, newReset(callID(request[1:]), server.server.computeResetToken(sessionID(request[1:]))))
	}
	if responses := server.conn.getPackets(); !slices.EqualFunc(responses, unknownSessionRequests, isResetOf) {
		t.Errorf("the server sent %x, expected one reset for each of %d changed session ids", responses, len(unknownSessionRequests))
	}
	checkRequestCount(t, server, 0)
}
