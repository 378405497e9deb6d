package transport

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

const documentPath = "../../docs/transport.md"

func TestDocumentedVectors(t *testing.T) {
	vectors := vectortest.Read(t, documentPath)
	network := identity.NetworkID(vectors["network"])
	serverKey, clientKey := identity.NewKey([32]byte(vectors["server-seed"])), identity.NewKey([32]byte(vectors["client-seed"]))
	ephemeral := &ephemeralKey{private: x25519.Key(vectors["ephemeral-private"])}
	x25519.KeyGen(&ephemeral.public, &ephemeral.private)
	context := sessionContext{network, serverKey.ID(), ephemeral.public}
	var key sessionKey
	if err := context.deriveClientKey(&key, &ephemeral.private); err != nil {
		t.Fatal(err)
	}
	id, proof := context.computeID(), ephemeral.getProof(network, clientKey)
	instance := &inboundSession{tokenSecret: [16]byte(vectors["instance-secret"])}
	token, sealedToken := instance.computeToken(netip.MustParseAddrPort("192.0.2.1:4100")), instance.computeToken(netip.AddrPort{})
	newHeader := func(packetType byte, sequence uint16, counter uint32, token addressToken) packetHeader {
		return packetHeader{packetType: packetType, call: newCallID(id, sequence), counter: counter, ephemeral: ephemeral.public, token: token}
	}
	ping, pong := []byte("ping"), []byte("pong")
	anonymous := requestBody{isPoll: true, timeout: 3000, payloadSize: len(ping)}
	first, second := anonymous, anonymous
	first.fragment = getFragment(ping, requestFragmentSize, 0)
	second.isAuthenticated, second.token, second.proof, second.finishedCall, second.fragment = true, token, proof, 1, first.fragment
	reply := &responseBody{delay: 5, fragment: getFragment(pong, replyFragmentSize, 0)}
	vectors.Check(t, []string{"network", "server-seed", "client-seed", "ephemeral-private", "instance-secret"}, vectortest.Vectors{
		"server-id":        context.server[:],
		"ephemeral-public": ephemeral.public[:],
		"session-id":       id[:],
		"session-key":      key.secret[:],
		"proof":            append(proof.id[:], proof.signature[:]...),
		"token":            token[:],
		"request-body":     codec.Encode(&first),
		"long-request":     sealPacket(&key, newHeader(longRequestType, 0, 0, token), &first),
		"response-body":    codec.Encode(reply),
		"long-response":    sealPacket(&key, newHeader(longResponseType, 0, 0, token), reply),
		"short-request":    sealPacket(&key, newHeader(shortRequestType, 1, 0, token), &second),
		"short-response":   sealPacket(&key, newHeader(shortResponseType, 1, 1, token), reply),
		"sealed-request":   sealMessage(&key, newHeader(longRequestType, 2, 0, sealedToken), &sealedRequest{anonymous, ping}),
		"sealed-reply":     sealMessage(&key, newHeader(longResponseType, 2, 2, sealedToken), &sealedReply{payload: pong}),
	})
}

func TestServerAcceptsDocumentedRequests(t *testing.T) {
	vectors := vectortest.Read(t, documentPath)
	server, _ := openTransport(t, Config{Key: identity.NewKey([32]byte(vectors["server-seed"])), Network: identity.NetworkID(vectors["network"]), Listen: loopbackIPv4})
	requests := make(chan Request, 2)
	server.SetHandler(func(request Request) { requests <- request })
	origin := udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	injectPackets(server, origin, vectors["long-request"])
	server.ServeSealed(origin, vectors["sealed-request"], func([]byte) {})
	if len(requests) != 2 || !bytes.Equal((<-requests).Payload, []byte("ping")) || !bytes.Equal((<-requests).Payload, []byte("ping")) {
		t.Error("the handler did not get the payload of both documented requests")
	}
}
