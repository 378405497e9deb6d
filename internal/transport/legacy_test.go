package transport

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

// legacyConn makes its server behave like one that has only packet format 1: it
// ignores upgradeBit, and refuses the long requests of formatVersion.
type legacyConn struct {
	*filteredConn
	server chan *server
}

func (c legacyConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, from, err := c.filteredConn.ReadFrom(buffer)
		if err != nil || buffer[0]&quicHeaderBits != 0 {
			return size, from, err
		}
		if header, _ := parseHeader(buffer[:size]); header.isLegacy {
			server := <-c.server
			server.handleHandshakePacket(buffer[:size], udp.ConvertAddress(from))
			c.server <- server
		} else if header.packetType == longRequestType {
			_, _ = c.WriteTo(newLegacyRefusal(buffer), from) // never fails
		}
	}
}

func newLegacyRefusal(request []byte) []byte {
	return slices.Concat([]byte{versionRefusalType}, request[:refusedPrefixSize], []byte{legacyFormatVersion})
}

func openLegacyServer(t *testing.T, key identity.Key, address netip.AddrPort) *testPeer {
	t.Helper()
	peer := &testPeer{key: key, conn: &filteredConn{PacketConn: listenUDP(t, address)}}
	conn := legacyConn{peer.conn, make(chan *server, 1)}
	peer.Transport, peer.endpoint = openTransport(t, Config{Key: key, Network: testNetwork, Conn: conn})
	peer.SetHandler(func(request Request) {
		peer.recordRequest(request)
		replyToRequest(request)
	})
	conn.server <- peer.server
	return peer
}

// newLegacyClientSession returns the session of a client that has only packet format 1.
func newLegacyClientSession(t *testing.T, server *testPeer) *outboundSession {
	t.Helper()
	ephemeral, session := newEphemeralKey(), &outboundSession{}
	if err := session.deriveLegacySecrets(&sessionContext{testNetwork, server.endpoint.ID, ephemeral.public}, &ephemeral.private, &server.server.publicKey); err != nil {
		t.Fatal(err)
	}
	return session
}

// packetFormat is the version of the sessions that a test uses.
type packetFormat byte

func forEachPacketFormat(t *testing.T, test func(t *testing.T, format packetFormat)) {
	for _, format := range []packetFormat{legacyFormatVersion, formatVersion} {
		t.Run(fmt.Sprintf("format=%d", format), func(t *testing.T) { test(t, format) })
	}
}

func (f packetFormat) isLegacy() bool { return f == legacyFormatVersion }

func (f packetFormat) openPeer(t *testing.T) *testPeer {
	t.Helper()
	peer := openPeer(t)
	peer.allowsLegacyFormat.Store(f.isLegacy())
	return peer
}

// selectFormat makes client call server in format f. A legacy session has no upgradeBit,
// like that of a client with only that format, and server has not seen it yet.
func (f packetFormat) selectFormat(t *testing.T, client, server *testPeer) {
	t.Helper()
	if f.isLegacy() {
		session := newLegacyClientSession(t, server)
		session.callCount = 1 // the client takes a response to call 0 for that to its handshake
		client.client.mutex.Lock()
		defer client.client.mutex.Unlock()
		client.client.sessions.addSession(server.endpoint, session, time.Now())
	}
}

// establishSession gives client a session with server in format f, without any datagram.
func (f packetFormat) establishSession(t *testing.T, client, server *testPeer) {
	t.Helper()
	if f.selectFormat(t, client, server); !f.isLegacy() {
		runSealedHandshake(t, client, server)
	}
}

func TestReleasedRequestsRunOnlyWhileTheLegacyFormatIsAllowed(t *testing.T) {
	vectors := vectortest.Read(t, "testdata/packet-format-1.md")
	for isAllowed, expectedCount := range map[bool]int{true: 2, false: 0} {
		conn := &filteredConn{PacketConn: listenUDP(t, loopbackIPv4), filter: dropPacket}
		server, _ := openTransport(t, Config{
			Key: identity.NewKey([32]byte(vectors["server-seed"])), Network: identity.NetworkID(vectors["network"]), Conn: conn,
			AllowsLegacyFormat: func() bool { return isAllowed },
		})
		payloads := make(chan []byte, 2)
		server.SetHandler(func(request Request) { payloads <- request.Payload })
		injectPackets(server, server.Address(), vectors["long-request"])
		server.ServeSealed(server.Address(), slices.Clone(vectors["sealed-request"]), func([]byte) {})
		if len(payloads) != expectedCount || isAllowed && (string(<-payloads) != "ping" || !bytes.Equal(<-payloads, []byte("ping"))) {
			t.Errorf("allowed = %t: the handler did not get exactly %d released requests", isAllowed, expectedCount)
		}
		if packets := conn.getPackets(); !isAllowed && (len(packets) != 1 || packets[0][0] != versionRefusalType) {
			t.Errorf("the server sent %x, expected a version refusal", packets)
		}
		proof := &identityProof{identity.PeerID(vectors["proof"]), identity.Signature(vectors["proof"][32:])}
		if isAllowed && !server.server.acceptProof(server.server.getSession(sessionID(vectors["session-id"]), time.Now()), proof) {
			t.Error("the released proof is invalid")
		}
	}
}

func TestCallsFollowTheUpgradeOfTheirServer(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openLegacyServer(t, identity.GenerateKey(), loopbackIPv4)
		client.allowsLegacyFormat.Store(true)
		checkCall(t, client.Transport, server.endpoint, size, replySize, options)
		checkRequestCount(t, server, 1)
		server = server.restartAt(t, server.Address())
		server.allowsLegacyFormat.Store(true)
		if checkCall(t, client.Transport, server.endpoint, size, replySize, options); client.getSession(server).isLegacy {
			t.Error("two upgraded peers have a legacy session")
		}
		checkRequestCount(t, server, 1)
	})
}

func TestCallsFollowTheRollbackOfTheirServer(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	client.allowsLegacyFormat.Store(true)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	_ = server.Close()
	server = openLegacyServer(t, server.key, server.Address())
	waitUntil(t, "a call succeeds", func() bool {
		return (<-startCall(client.Transport, server.endpoint, newPayload(100, 100), CallOptions{Timeout: 2 * maxRetransmitTimeout})).err == nil
	})
}

func TestVersionRefusalCausesNoDowngrade(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	client.allowsLegacyFormat.Store(true)
	server.allowsLegacyFormat.Store(true)
	client.conn.setFilter(dropPacket)
	results := startCall(client.Transport, server.endpoint, newPayload(100, 100), CallOptions{})
	waitUntil(t, "the client transmits", func() bool { return len(client.conn.getPackets()) > 0 })
	initiation := client.conn.getPackets()[0]
	stripped := slices.Clone(initiation)
	stripped[longRequestHeaderSize-1] &^= upgradeBit
	id := (&sessionContext{testNetwork, server.endpoint.ID, [32]byte(stripped[shortRequestHeaderSize:])}).computeVersionID(legacyFormatVersion)
	copy(stripped[1:], id[:])
	if injectPackets(server.Transport, client.Address(), stripped); len(server.conn.getPackets()) > 0 {
		t.Error("the server answered an initiation from which upgradeBit was removed")
	}
	injectPackets(client.Transport, server.Address(), newLegacyRefusal(initiation))
	if err := (<-results).err; !errors.Is(err, codec.ErrUnsupported) {
		t.Errorf("error is %v, expected ErrUnsupported", err)
	}
	client.conn.setFilter(nil)
	if checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{}); client.getSession(server).isLegacy {
		t.Error("a version refusal gave two upgraded peers a legacy session")
	}
}

func TestForbiddingTheLegacyFormatEndsItsSessions(t *testing.T) {
	peer, legacyServer := openPeer(t), openLegacyServer(t, identity.GenerateKey(), loopbackIPv4)
	peer.allowsLegacyFormat.Store(true)
	checkCall(t, peer.Transport, legacyServer.endpoint, 100, 100, CallOptions{})
	session := newLegacyClientSession(t, peer)
	injectPackets(peer.Transport, peer.Address(), sealRequest(session, 0, requestBody{}, newPayload(100, 100)))

	peer.allowsLegacyFormat.Store(false)
	if err := (<-startCall(peer.Transport, legacyServer.endpoint, newPayload(100, 100), CallOptions{})).err; !errors.Is(err, codec.ErrUnsupported) {
		t.Errorf("error is %v, expected ErrUnsupported", err)
	}
	checkRequestCount(t, legacyServer, 1)
	for _, session.isLegacy = range []bool{true, false} {
		injectPackets(peer.Transport, peer.Address(), sealRequest(session, 1, requestBody{}, newPayload(100, 100)))
		serveSealed(peer, sealMessage(&session.key, session.newRequestHeader(2, true), &sealedRequest{payload: newPayload(100, 100)}))
	}
	checkRequestCount(t, peer, 1)
}
