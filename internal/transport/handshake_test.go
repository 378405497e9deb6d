package transport

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

func mustInitiate(t testing.TB, network identity.NetworkID, server identity.PeerID) *initiator {
	t.Helper()
	initiator, err := newInitiator(network, server, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return initiator
}

func TestRepeatedInitiationGetsTheSameAcceptanceOnlyAtItsAddress(t *testing.T) {
	server := openPeer(t)
	owner, other := udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr()), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	initiator := mustInitiate(t, testNetwork, server.endpoint.ID)
	injectPackets(server.Transport, owner, initiator.initiation, initiator.initiation)
	injectPackets(server.Transport, other, initiator.initiation)
	packets := server.conn.getPackets()
	if len(packets) != 3 || !bytes.Equal(packets[0], packets[1]) || len(packets[0]) > len(initiator.initiation) {
		t.Fatalf("acceptances are %x, expected 3 of at most %d bytes, the first two equal", packets, len(initiator.initiation))
	}
	session, token := initiator.readAcceptance(packets[2])
	if token != server.server.getSession(session.id, time.Now()).computeToken(other) {
		t.Error("an acceptance has the token of another address than its destination")
	}
}

func TestInitiationsEvictNoSessionInUse(t *testing.T) {
	const maxSessionCount = 4
	client := openPeer(t)
	server, to := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: loopbackIPv4, MaxInboundSessionCount: maxSessionCount})
	server.SetHandler(replyToRequest)
	checkCall(t, client.Transport, to, 100, 100, CallOptions{})
	session := client.getSession(&testPeer{endpoint: to})
	for range 10 * maxSessionCount {
		injectPackets(server, client.Address(), mustInitiate(t, testNetwork, to.ID).initiation)
	}
	if checkCall(t, client.Transport, to, 100, 100, CallOptions{}); client.getSession(&testPeer{endpoint: to}) != session {
		t.Error("initiations evicted a session that is in use")
	}
	server.server.mutex.Lock()
	defer server.server.mutex.Unlock()
	if count := max(server.server.unconfirmedSessions.entries.Len(), server.server.acceptances.entries.Len()); count != maxSessionCount {
		t.Errorf("the server keeps %d handshakes, expected %d", count, maxSessionCount)
	}
}

func TestCorruptAcceptanceDoesNotEndAHandshake(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	server.conn.setFilter(dropPacket)
	payload := newPayload(100, 100)
	results := startCall(client.Transport, server.endpoint, payload, CallOptions{})
	waitUntil(t, "the server accepts", func() bool { return len(server.conn.getPackets()) > 0 })
	acceptance := server.conn.getPackets()[0]
	lowOrder := slices.Clone(acceptance)
	clear(lowOrder[acceptanceHeaderSize:][:32])
	injectPackets(client.Transport, server.Address(), lowOrder)
	for index := range acceptance {
		flipped := slices.Clone(acceptance)
		flipped[index] ^= 0x80
		injectPackets(client.Transport, server.Address(), flipped, acceptance[:index])
	}
	if client.getSession(server).handshake == nil {
		t.Fatal("a corrupt acceptance established a session")
	}
	server.conn.setFilter(nil)
	checkResult(t, payload, <-results)
}

func TestRestartDuringHandshake(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	server.conn.setFilter(dropPacket)
	payload := newPayload(100, 100)
	results := startCall(client.Transport, server.endpoint, payload, CallOptions{Authenticated: true})
	waitUntil(t, "the server accepts", func() bool { return len(server.conn.getPackets()) > 0 })
	restarted := server.restartAt(t, server.Address())
	injectPackets(client.Transport, server.Address(), server.conn.getPackets()...)
	checkResult(t, payload, <-results)
	checkRequestCount(t, restarted, 1)
}

func TestOnlyAnAuthenticResetRepeatsACall(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	server.SetHandler(server.recordRequest)
	startCall(client.Transport, server.endpoint, newPayload(100, 100), CallOptions{Authenticated: true})
	waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 1 })
	session := client.getSession(server)
	call := newCallID(session.id, 0)
	injectPackets(client.Transport, server.Address(), newReset(call, resetToken{}), newReset(call, client.server.computeResetToken(session.id)))
	if client.getSession(server) != session {
		t.Fatal("a reset without the session's token ended the session")
	}
	injectPackets(client.Transport, server.Address(), newReset(call, server.server.computeResetToken(session.id)))
	waitUntil(t, "the handler runs again", func() bool { return len(server.getRequests()) == 2 })
}

func TestResetIsSmallerThanAnyRequest(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	request := append([]byte{shortRequestType}, make([]byte, shortRequestHeaderSize+tagSize-1)...)
	injectPackets(server.Transport, client.Address(), request[:len(request)-1], request)
	if packets := server.conn.getPackets(); len(packets) != 1 || len(packets[0]) >= len(request) {
		t.Errorf("the server sent %x, expected one packet below %d bytes", packets, len(request))
	}
}
