package transport

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

// newPrekeyOptions keeps retransmissions out of the packet counts of a busy machine.
func newPrekeyOptions(prekey identity.Prekey) CallOptions {
	return CallOptions{Prekey: prekey, Timeout: PrekeySessionLifetime - 5*time.Second, ExpectedRoundTrip: maxRetransmitTimeout, ExpectedHandlingTime: maxRetransmitTimeout, ExpectedReplySize: 100}
}

func purgePrekeySessions(transport *Transport) {
	transport.client.mutex.Lock()
	defer transport.client.mutex.Unlock()
	transport.client.prekeySessions.entries.Purge()
}

// expireInboundState does what callRetention and PrekeySessionLifetime do to a server.
func expireInboundState(peer *testPeer) {
	s := peer.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls.removeExpired(time.Now().Add(callRetention))
	s.prekeySessions.removeExpired(time.Now().Add(PrekeySessionLifetime))
	s.acceptances.removeExpired(time.Now().Add(acceptanceLifetime))
}

// newPrekeySession returns the client's side of a session with server, which has sent nothing.
func newPrekeySession(t testing.TB, client *Transport, server identity.Endpoint, prekey identity.Prekey) *outboundSession {
	t.Helper()
	purgePrekeySessions(client)
	client.client.mutex.Lock()
	defer client.client.mutex.Unlock()
	session := client.client.selectCallSession(&outboundCall{to: server, options: CallOptions{Prekey: prekey}}, time.Now())
	if err := session.handshake.preparePacket(client.client.network); err != nil || !session.hasKey() {
		t.Fatalf("the prekey session has no key; the error is %v", err)
	}
	return session
}

func countHandshakeSessions(peer *testPeer) int {
	peer.server.mutex.Lock()
	defer peer.server.mutex.Unlock()
	return peer.server.sessions.entries.Len() + peer.server.unconfirmedSessions.entries.Len()
}

func TestPrekeyCallTakesOnePacketEachWay(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	options := newPrekeyOptions(server.GetPrekey())
	options.SetupTime, options.ExpectedReplySize = &atomic.Int64{}, 1000
	for count := 1; count <= 2; count++ {
		checkCall(t, client.Transport, server.endpoint, 100, 1000, options)
		if sent, received := len(client.conn.getPackets()), len(server.conn.getPackets()); sent != count || received != count {
			t.Fatalf("%d calls took %d requests and %d responses", count, sent, received)
		}
	}
	if request := server.getRequests()[0]; request.Authenticated || request.IsAddressValidated || options.SetupTime.Load() != 0 {
		t.Errorf("the first request is %+v after a setup of %d ns, expected an anonymous one without validation or setup", request, options.SetupTime.Load())
	}
	if client.getSession(server) != nil || countHandshakeSessions(server) != 0 {
		t.Error("the calls left a long-lived session")
	}
}

func TestPrekeyCallPreparesTheSessionOfALaterCall(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	options := newPrekeyOptions(server.GetPrekey())
	options.PreparesSession = true
	checkCall(t, client.Transport, server.endpoint, 100, 100, options)
	waitUntil(t, "the handshake", func() bool {
		session := client.getSession(server)
		client.client.mutex.Lock()
		defer client.client.mutex.Unlock()
		return session != nil && session.handshake == nil
	})
	packetCount := len(client.conn.getPackets())
	options.Authenticated, options.Replayable = true, true
	if checkCall(t, client.Transport, server.endpoint, 100, 100, options); len(client.conn.getPackets()) != packetCount+1 {
		t.Errorf("the authenticated call took %d packets, expected 1", len(client.conn.getPackets())-packetCount)
	}
}

func TestPrekeyCallGetsAReplyOfAnySize(t *testing.T) {
	for _, replySize := range []int{0, 5000, maxDatagramReplySize, quicPayloadSize} {
		client, server := openPeer(t), openPeer(t)
		options := newPrekeyOptions(server.GetPrekey())
		options.SetupTime = &atomic.Int64{}
		checkCall(t, client.Transport, server.endpoint, maxPrekeyRequestSize/2+100, replySize, options)
		if checkRequestCount(t, server, 1); countHandshakeSessions(server) != 0 {
			t.Errorf("a reply of %d bytes needed a handshake", replySize)
		}
		if neededToken := replySize > 0 && replySize <= maxDatagramReplySize; neededToken != (options.SetupTime.Load() > 0) {
			t.Errorf("a reply of %d bytes had a setup time of %d ns", replySize, options.SetupTime.Load())
		}
	}
}

func TestPrekeyCallSurvivesLostPackets(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	for _, peer := range []*testPeer{client, server} {
		isFirst := true
		peer.conn.setFilter(func(_ []byte, send func()) {
			if !isFirst {
				send()
			}
			isFirst = false
		})
	}
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{Prekey: server.GetPrekey(), Timeout: 10 * time.Second, ExpectedRoundTrip: time.Millisecond})
	if checkRequestCount(t, server, 1); countHandshakeSessions(server) != 0 {
		t.Error("a retransmission needed a handshake")
	}
}

func TestUnusablePrekeyCostsOnlyTheHandshake(t *testing.T) {
	for name, change := range map[string]func(server *testPeer, prekey *identity.Prekey) *testPeer{
		"restart": func(server *testPeer, _ *identity.Prekey) *testPeer { return server.restartAt(t, server.Address()) },
		"rotation": func(server *testPeer, _ *identity.Prekey) *testPeer {
			for count := 1; count <= identity.MaxPrekeyCount; count++ {
				server.server.getPrekey(time.Now().Add(time.Duration(count) * identity.PrekeyInterval))
			}
			return server
		},
		"other server": func(server *testPeer, prekey *identity.Prekey) *testPeer {
			*prekey = openPeer(t).GetPrekey()
			return server
		},
		"changed expiry": func(server *testPeer, prekey *identity.Prekey) *testPeer {
			prekey.Expiry++
			return server
		},
		"changed key": func(server *testPeer, prekey *identity.Prekey) *testPeer {
			prekey.PublicKey = [32]byte{2}
			return server
		},
	} {
		client, server := openPeer(t), openPeer(t)
		options := newPrekeyOptions(server.GetPrekey())
		options.SetupTime = &atomic.Int64{}
		server = change(server, &options.Prekey)
		checkCall(t, client.Transport, server.endpoint, 100, 100, options)
		checkRequestCount(t, server, 1)
		if responses := server.conn.getPackets(); len(responses) != 2 || !isAcceptance(responses[0]) || options.SetupTime.Load() == 0 {
			t.Errorf("%s: the server sent %x and the setup took %d ns, expected an acceptance and the reply", name, responses, options.SetupTime.Load())
		}
		options.Authenticated = true
		if checkCall(t, client.Transport, server.endpoint, 100, 100, options); countHandshakeSessions(server) != 1 {
			t.Errorf("%s: an authenticated call did not use the session", name)
		}
	}
}

func TestEarlierPrekeysOpenRequestsUntilTheyAreErased(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	first := server.GetPrekey()
	for count := 1; count < identity.MaxPrekeyCount; count++ {
		if server.server.getPrekey(time.Now().Add(time.Duration(count)*identity.PrekeyInterval)) == first {
			t.Fatalf("the prekey is the same after %d intervals", count)
		}
	}
	if checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(first)); countHandshakeSessions(server) != 0 {
		t.Error("a prekey within its lifetime needed a handshake")
	}
	held := server.server.prekeys[0]
	held.erasure.Reset(0)
	waitUntil(t, "the timer erases the prekey", func() bool {
		server.server.mutex.Lock()
		defer server.server.mutex.Unlock()
		return held.pair == identity.PrekeyPair{} && !slices.Contains(server.server.prekeys, held)
	})
}

// The server's replies grow, as they would after the observer's own writes.
func TestReplayedPrekeyRequestRevealsNothing(t *testing.T) {
	client, server, other := openPeer(t), openPeer(t), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	server.SetHandler(func(request Request) {
		server.recordRequest(request)
		_ = request.Reply(make([]byte, 10*len(server.getRequests())))
	})
	for range 2 {
		if result := <-startCall(client.Transport, server.endpoint, []byte("read"), newPrekeyOptions(server.GetPrekey())); result.err != nil {
			t.Fatal(result.err)
		}
	}
	_ = client.Close()
	for range 3 {
		injectPackets(server.Transport, client.Address(), client.conn.getPackets()...)
		injectPackets(server.Transport, other, client.conn.getPackets()...)
		expireInboundState(server)
	}
	checkRequestCount(t, server, 2)
	if responses := server.conn.getPackets(); !isAcceptance(responses[len(responses)-1]) {
		t.Errorf("the last response is %x, expected an acceptance", responses[len(responses)-1])
	}
}

func TestCallContinuesAfterTheServerLosesItsPrekeySession(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	options := newPrekeyOptions(server.GetPrekey())
	checkCall(t, client.Transport, server.endpoint, 100, 100, options)
	expireInboundState(server)
	checkCall(t, client.Transport, server.endpoint, 100, 100, options)
	checkRequestCount(t, server, 2)
}

// The second server has the first one's identity key, and a prekey of the same expiry.
func TestStolenServerKeyOpensNoRecordedPrekeyRequest(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	now := time.Now()
	checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(server.server.getPrekey(now)))
	_ = client.Close()
	thief := server.restartAt(t, loopbackIPv4)
	thief.server.getPrekey(now)
	packet := client.conn.getPackets()[0]
	injectPackets(thief.Transport, client.Address(), packet)
	checkRequestCount(t, thief, 0)
	header, _ := parseHeader(packet)
	for _, pair := range []identity.PrekeyPair{thief.server.prekeys[0].pair, {Prekey: identity.Prekey{PublicKey: thief.server.publicKey}, PrivateKey: thief.server.privateKey}} {
		if thief.server.readPrekeyMessage(&header, &pair, rand.Reader) != nil {
			t.Error("a key that follows from the identity key opened the request")
		}
	}
}

// Whoever has planted the prekey, or later steals the identity key, must find no request to open.
func TestNothingIsEncryptedToAPlantedPrekey(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	planted := identity.GenerateKey().GeneratePrekey(testNetwork, server.GetPrekey().Expiry, rand.Reader)
	checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(planted.Prekey))
	for _, packet := range client.conn.getPackets() {
		if header, _ := parseHeader(packet); header.prekey != nil {
			t.Errorf("the client sent the prekey request %x, expected a handshake", packet)
		}
	}
}

func TestPrekeySessionRunsNoAuthenticatedCall(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	session := newPrekeySession(t, client.Transport, server.endpoint, server.GetPrekey())
	proof := session.getProof(testNetwork, client.key)
	for sequence, body := range []requestBody{{isAuthenticated: true, isReplayable: true, proof: proof}, {proof: proof}, {}} {
		injectPackets(server.Transport, client.Address(), sealRequest(session, uint16(sequence), body, newPayload(100, 100)))
	}
	checkRequestCount(t, server, 1)

	// Neither a short header nor a relay reaches the session.
	keyed, body := &outboundSession{sessionSecrets: sessionSecrets{id: session.id, key: sessionKey{secret: session.key.secret}}}, requestBody{isAuthenticated: true, isReplayable: true, proof: proof}
	injectPackets(server.Transport, client.Address(), sealRequest(keyed, 3, body, newPayload(100, 100)))
	serveSealed(server, sealMessage(&keyed.key, keyed.newRequestHeader(4), &sealedRequest{body, newPayload(100, 100)}))
	checkRequestCount(t, server, 1)

	for _, options := range []CallOptions{{Authenticated: true, Replayable: true}, {ValidatesAddress: true}} {
		caller := openPeer(t)
		options.Prekey, options.Timeout = server.GetPrekey(), 10*time.Second
		if checkCall(t, caller.Transport, server.endpoint, 100, 100, options); len(caller.conn.getPackets()[0]) != handshakePacketSize {
			t.Errorf("a call with the options %+v did not start with an initiation", options)
		}
	}
}

func TestPrekeyRequestObeysTheAmplificationLimit(t *testing.T) {
	for _, replySize := range []int{0, 300, 1000, 4000, 5500, maxFlightSize, 500_000} {
		for _, expectedReplySize := range []int{0, replySize / 2, replySize} {
			client, server := openPeer(t), openPeer(t)
			client.conn.setFilter(dropPacket)
			options := newPrekeyOptions(server.GetPrekey())
			options.ExpectedReplySize = expectedReplySize
			startCall(client.Transport, server.endpoint, newPayload(20, replySize), options)
			waitUntil(t, "the client transmits", func() bool { return len(client.conn.getPackets()) > 0 })
			_ = client.Close() // waits for the transmission
			packets := client.conn.getPackets()
			for round := 1; round <= 3; round++ {
				injectPackets(server.Transport, client.Address(), packets...)
				sent, received := int(server.GetStatistics().SentBytes), round*len(bytes.Join(packets, nil))
				if sent == 0 || sent > amplificationFactor*received || replySize == expectedReplySize && replySize <= maxFlightSize && sent < replySize {
					t.Errorf("reply size %d, expected size %d: the server sent %d bytes for %d", replySize, expectedReplySize, sent, received)
				}
				if round == 2 {
					expireInboundState(server)
				}
			}
		}
	}
}

func TestCorruptPrekeyRequestDoesNotRun(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	request := sealRequest(newPrekeySession(t, client.Transport, server.endpoint, server.GetPrekey()), 0, requestBody{}, newPayload(20, 20))
	for index := range request {
		flipped := slices.Clone(request)
		flipped[index] ^= 0x80
		for _, corrupt := range [][]byte{flipped, request[:index]} {
			sentBytes := server.GetStatistics().SentBytes
			if injectPackets(server.Transport, client.Address(), corrupt); server.GetStatistics().SentBytes-sentBytes > uint64(len(corrupt)) {
				t.Errorf("the server sent %d bytes for %x", server.GetStatistics().SentBytes-sentBytes, corrupt)
			}
		}
	}
	checkRequestCount(t, server, 0)
	injectPackets(server.Transport, client.Address(), request)
	checkRequestCount(t, server, 1)
}

func TestEphemeralKeyServesSeveralServersButEachOnce(t *testing.T) {
	var source ephemeralSource
	now, first, second := time.Now(), identity.PeerID{1}, identity.PeerID{2}
	key := source.takeKey(first, now)
	if source.takeKey(second, now) != key {
		t.Error("two servers of one lookup got different keys")
	}
	replaced := source.takeKey(first, now)
	if replaced == key {
		t.Error("one server got a key twice")
	}
	if source.takeKey(second, now.Add(EphemeralKeyLifetime)) == replaced {
		t.Error("a key outlasted its lifetime")
	}
}

func TestIdleClientErasesItsPrekeySessions(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	c := client.client
	c.prekeySessions.lifetime, c.handshakes.lifetime = time.Nanosecond, time.Nanosecond
	checkCall(t, client.Transport, server.endpoint, 100, 100, newPrekeyOptions(server.GetPrekey()))
	c.timers.Reset(&c.erasureTimer, 0)
	waitUntil(t, "the client has no ephemeral key", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.ephemerals.key == nil && c.prekeySessions.entries.Len()+c.handshakes.entries.Len() == 0
	})
}

func TestFrequentCallerGetsALongLivedSession(t *testing.T) {
	for _, test := range []struct {
		callCount         int
		separatesSessions bool
	}{{frequentReplyCount, false}, {frequentSessionCount, true}} {
		client, server := openPeer(t), openPeer(t)
		options := newPrekeyOptions(server.GetPrekey())
		for range test.callCount {
			if client.getSession(server) != nil {
				t.Fatalf("a handshake began before %d calls", test.callCount)
			}
			if checkCall(t, client.Transport, server.endpoint, 100, 100, options); test.separatesSessions {
				purgePrekeySessions(client.Transport)
			}
		}
		waitUntil(t, "the handshake ends", func() bool { return client.getSession(server).handshake == nil })
		checkCall(t, client.Transport, server.endpoint, 100, 100, options)
		if packets := client.conn.getPackets(); packets[len(packets)-1][0] != shortRequestType {
			t.Errorf("the last request is %x, expected a short header", packets[len(packets)-1])
		}
	}
}

// FuzzPrekeyRequest delivers an input as the bytes after a valid ephemeral key, and as
// the plaintext of an authentic prekey request.
func FuzzPrekeyRequest(f *testing.F) {
	f.Add([]byte{0x24, 0, 1, 0, 0, 4, 0, 1, 4, 'p', 'i', 'n', 'g'})
	f.Add(make([]byte, handshakePacketSize-longRequestHeaderSize+1))
	f.Add([]byte{0x07, 0, 1, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		server := openPeer(t)
		server.conn.setFilter(dropPacket)
		server.SetHandler(func(request Request) {
			server.recordRequest(request)
			_ = request.Reply(make([]byte, 100*len(request.Payload)))
		})
		session := newPrekeySession(t, server.Transport, server.endpoint, server.GetPrekey())
		authentic := sealRaw(&session.key, session.newRequestHeader(0), input)
		raw := slices.Concat(authentic[:longRequestHeaderSize], input)
		injectPackets(server.Transport, server.Address(), raw, authentic, raw, authentic)
		expireInboundState(server)
		injectPackets(server.Transport, server.Address(), authentic)
		if sent, received := server.GetStatistics().SentBytes, 2*len(raw)+3*len(authentic); sent > uint64(amplificationFactor*received) {
			t.Errorf("the server sent %d bytes for %d", sent, received)
		}
		if requests := server.getRequests(); len(requests) > 1 || len(requests) == 1 && requests[0].Authenticated {
			t.Errorf("the handler got %+v, expected at most one anonymous request", requests)
		}
	})
}

// The client gives up after its first packet, which reaches the server a prekey interval later.
func TestDelayedPrekeyRequestDoesNotRun(t *testing.T) {
	client, server, attacker := openPeer(t), openPeer(t), listenUDP(t, loopbackIPv4)
	diverted := identity.Endpoint{ID: server.endpoint.ID, Address: udp.ConvertAddress(attacker.LocalAddr())}
	startCall(client.Transport, diverted, []byte("read"), newPrekeyOptions(server.GetPrekey()))
	waitUntil(t, "the client sends its request", func() bool { return len(client.conn.getPackets()) > 0 })
	_ = client.Close()
	server.server.getPrekey(time.Now().Add(identity.PrekeyInterval))
	expireInboundState(server)
	injectPackets(server.Transport, client.Address(), client.conn.getPackets()[0])
	knownbug.ExpectFailure(t, 411, func(t testing.TB) { checkRequestCount(t, server, 0) })
}
