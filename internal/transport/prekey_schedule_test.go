package transport

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestPrekeyScheduleEqualsTheNoiseLibrary(t *testing.T) {
	for range 100 {
		server, prekey, ephemeral := identity.GenerateKey().ID(), newEphemeralKey(rand.Reader).pair, newEphemeralKey(rand.Reader).pair
		config := newNoiseConfig(testNetwork, server, bytes.NewReader(ephemeral.Private))
		config.CipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)
		config.Pattern, config.Initiator, config.PeerStatic = noise.HandshakeN, true, prekey.Public
		state, err := noise.NewHandshakeState(config)
		if err != nil {
			t.Fatal(err)
		}
		message, first, second, err := state.WriteMessage(nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		expected := prekeyResult{[tagSize]byte(message[x25519.Size:]), [32]byte(state.ChannelBinding()), first.UnsafeKey(), second.UnsafeKey()}
		agreement, _ := x25519Function{}.DH(prekey.Private, ephemeral.Public)
		if result := derivePrekeyResult(testNetwork, server, (*x25519.Key)(prekey.Public), (*x25519.Key)(ephemeral.Public), (*x25519.Key)(agreement)); result != expected {
			t.Fatalf("the result is %x, expected %x", result, expected)
		}
	}
}

// Anyone can compute the keys that follow from a point of low order.
func TestLowOrderKeysOpenNoPrekeySession(t *testing.T) {
	server, ephemeral := openPeer(t), newEphemeralKey(rand.Reader)
	if _, err := writePrekeyMessage(&sessionSecrets{}, testNetwork, server.key.ID(), &identity.Prekey{}, ephemeral); err == nil {
		t.Error("the client has derived keys from a prekey of low order")
	}
	pair, fields := server.key.GeneratePrekey(testNetwork, 1, rand.Reader), &prekeyFields{}
	result := derivePrekeyResult(testNetwork, server.key.ID(), (*x25519.Key)(&pair.PublicKey), &x25519.Key{}, &x25519.Key{})
	copy(fields[len(prekeyID{}):], result.tag[:])
	if server.server.readPrekeyMessage(&packetHeader{prekey: fields}, &pair, rand.Reader) != nil {
		t.Error("the server has accepted an ephemeral key of low order")
	}
}
