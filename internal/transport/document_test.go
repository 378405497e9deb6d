package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/flynn/noise"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
)

const documentPath = "../../docs/transport.md"

func TestDocumentedVectors(t *testing.T) {
	vectors := vectortest.Read(t, documentPath)
	network := identity.NetworkID(vectors["network"])
	serverKey, clientKey := identity.NewKey([32]byte(vectors["server-seed"])), identity.NewKey([32]byte(vectors["client-seed"]))
	transport, _ := openTransport(t, Config{Key: serverKey, Network: network, Listen: loopbackIPv4})
	initiator, err := newInitiator(network, serverKey.ID(), bytes.NewReader(vectors["client-ephemeral"]))
	if err != nil {
		t.Fatal(err)
	}
	random := bytes.NewReader(slices.Concat(vectors["session-id"], vectors["token-secret"], vectors["server-ephemeral"]))
	instance, acceptance := transport.server.readInitiation(initiator.initiation, netip.MustParseAddrPort("192.0.2.1:4100"), random)
	session, token := initiator.readAcceptance(acceptance)
	key, proof, sealedToken := &session.key, session.getProof(network, clientKey), instance.computeToken(netip.AddrPort{})
	newHeader := func(packetType byte, sequence uint16, counter uint32, token addressToken) packetHeader {
		return packetHeader{packetType: packetType, call: newCallID(session.id, sequence), counter: counter, token: token}
	}
	ping, pong := []byte("ping"), []byte("pong")
	anonymous := requestBody{isPoll: true, timeout: 3000, payloadSize: len(ping)}
	first, second := anonymous, anonymous
	first.fragment = getFragment(ping, requestFragmentSize, 0)
	second.isAuthenticated, second.token, second.proof, second.finishedCall, second.fragment = true, token, proof, 1, first.fragment
	reply := &responseBody{delay: 5, fragment: getFragment(pong, replyFragmentSize, 0)}
	vectors.Check(t, []string{"network", "server-seed", "client-seed", "client-ephemeral", "server-ephemeral", "session-id", "token-secret"}, vectortest.Vectors{
		"server-id":      transport.server.id[:],
		"initiation":     initiator.initiation,
		"acceptance":     acceptance,
		"handshake-hash": session.binding[:],
		"session-key":    key.secret[:],
		"transfer-key":   session.transferKey[:],
		"proof":          append(proof.id[:], proof.signature[:]...),
		"token":          token[:],
		"request-body":   codec.Encode(&first),
		"first-request":  sealPacket(key, newHeader(shortRequestType, 0, 0, token), &first),
		"response-body":  codec.Encode(reply),
		"long-response":  sealPacket(key, newHeader(longResponseType, 0, 0, token), reply),
		"second-request": sealPacket(key, newHeader(shortRequestType, 1, 0, token), &second),
		"short-response": sealPacket(key, newHeader(shortResponseType, 1, 1, token), reply),
		"sealed-request": sealMessage(key, newHeader(shortRequestType, 2, 0, sealedToken), &sealedRequest{anonymous, ping}),
		"sealed-reply":   sealMessage(key, newHeader(longResponseType, 2, 2, sealedToken), &sealedReply{payload: pong}),
		"reset":          newReset(newCallID(session.id, 0), session.resetToken),
	})
}

// The responder is the library's own cipher suite, without x25519Function.
func TestDocumentedHandshakeIsStandardNoise(t *testing.T) {
	vectors := vectortest.Read(t, documentPath)
	serverKey := identity.NewKey([32]byte(vectors["server-seed"]))
	private := convertPrivateKey(serverKey)
	config := newNoiseConfig(identity.NetworkID(vectors["network"]), serverKey.ID(), bytes.NewReader(vectors["server-ephemeral"]))
	config.CipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)
	config.StaticKeypair, _ = noise.DH25519.GenerateKeypair(bytes.NewReader(private[:])) // the reader has enough bytes
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, _, err := state.ReadMessage(nil, vectors["initiation"][shortRequestHeaderSize:]); err != nil {
		t.Fatal(err)
	}
	message, _, _, err := state.WriteMessage(nil, slices.Concat(vectors["token"], vectors["reset"][1+len(callID{}):], vectors["session-id"]))
	if expected := vectors["acceptance"][acceptanceHeaderSize:]; !bytes.Equal(message, expected) {
		t.Errorf("second message is %x with error %v, expected %x", message, err, expected)
	}
}
