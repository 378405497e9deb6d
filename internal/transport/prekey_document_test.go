package transport

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/flynn/noise"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
)

const prekeyDocumentPath = "../../docs/prekeys.md"

func TestDocumentedPrekeyVectors(t *testing.T) {
	inputs, vectors := vectortest.Read(t, documentPath), vectortest.Read(t, prekeyDocumentPath)
	network, serverKey := identity.NetworkID(inputs["network"]), identity.NewKey([32]byte(inputs["server-seed"]))
	transport, _ := openTransport(t, Config{Key: serverKey, Network: network, Listen: loopbackIPv4})
	pair := serverKey.GeneratePrekey(network, 1_900_000_000, rand.NewChaCha8([32]byte{}))
	ephemeral, session := newEphemeralKey(bytes.NewReader(inputs["client-ephemeral"])), &outboundSession{}
	session.id = (&sessionContext{network, serverKey.ID(), [32]byte(ephemeral.pair.Public)}).computeID()
	session.handshake = &outboundHandshake{to: identity.Endpoint{ID: serverKey.ID()}, prekeySession: &outboundPrekeySession{prekey: pair.Prekey, ephemeral: ephemeral, secrets: &session.sessionSecrets}}
	if err := session.handshake.preparePacket(network); err != nil {
		t.Fatal(err)
	}
	request := sealRaw(&session.key, session.newRequestHeader(0), inputs["request-body"])
	header, _ := parseHeader(request)
	from := netip.MustParseAddrPort("192.0.2.1:4100")
	instance := transport.server.readPrekeyMessage(&header, &pair, bytes.NewReader(inputs["token-secret"]))
	random := bytes.NewReader(slices.Concat(inputs["session-id"], inputs["token-secret"], inputs["server-ephemeral"]))
	_, acceptance := transport.server.readInitiation(request, from, random)
	fallback, _ := session.handshake.initiator.readAcceptance(acceptance)
	vectors.Check(t, nil, vectortest.Vectors{
		"prekey":          codec.Encode(&pair.Prekey),
		"private-key":     pair.PrivateKey[:],
		"session-key":     instance.key.secret[:],
		"prekey-request":  request,
		"prekey-response": sealRaw(&instance.key, packetHeader{packetType: longResponseType, call: header.call, token: instance.computeToken(from)}, inputs["response-body"]),
		"acceptance":      acceptance,
		"fallback-key":    fallback.key.secret[:],
	})
}

// The responder is the library's own cipher suite, without x25519Function.
func TestDocumentedPrekeyRequestIsStandardNoise(t *testing.T) {
	inputs, vectors := vectortest.Read(t, documentPath), vectortest.Read(t, prekeyDocumentPath)
	config := newNoiseConfig(identity.NetworkID(inputs["network"]), identity.PeerID(inputs["server-id"]), nil)
	config.Pattern, config.CipherSuite = noise.HandshakeN, noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)
	config.StaticKeypair, _ = noise.DH25519.GenerateKeypair(bytes.NewReader(vectors["private-key"])) // the reader has enough bytes
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		t.Fatal(err)
	}
	request := vectors["prekey-request"]
	_, first, _, err := state.ReadMessage(nil, slices.Concat(request[shortRequestHeaderSize:longRequestHeaderSize], request[prekeyRequestHeaderSize-tagSize:prekeyRequestHeaderSize]))
	if err != nil {
		t.Fatal(err)
	}
	if key := first.UnsafeKey(); !bytes.HasPrefix(key[:], vectors["session-key"]) {
		t.Errorf("the first key is %x, expected one that starts with %x", key, vectors["session-key"])
	}
}
