package identity

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
)

const testExpiry = 1_900_000_000

func TestDerivedPublicKeyBelongsToThePrivateKey(t *testing.T) {
	network := NewNetworkID()
	for range 64 {
		key := GenerateKey()
		pair := key.GeneratePrekey(network, testExpiry, rand.Reader)
		private, err := ecdh.X25519().NewPrivateKey(pair.PrivateKey[:])
		if err != nil {
			t.Fatal(err)
		}
		derived, err := pair.DerivePublicKey(network, key.ID())
		if expected := [32]byte(private.PublicKey().Bytes()); err != nil || derived != expected || pair.PublicKey != expected {
			t.Fatalf("the derived key is %x with error %v and the pair has %x, expected %x", derived, err, pair.PublicKey, expected)
		}
	}
}

func TestPrekeyIsBoundToItsOwnerNetworkAndExpiry(t *testing.T) {
	network, key := NewNetworkID(), GenerateKey()
	pair := key.GeneratePrekey(network, testExpiry, rand.Reader)
	for name, test := range map[string]struct {
		network NetworkID
		owner   PeerID
		expiry  int64
	}{
		"owner":   {network, GenerateKey().ID(), testExpiry},
		"network": {NewNetworkID(), key.ID(), testExpiry},
		"expiry":  {network, key.ID(), testExpiry + 1},
	} {
		changed := Prekey{test.expiry, pair.Commitment}
		if derived, err := changed.DerivePublicKey(test.network, test.owner); err != nil || derived == pair.PublicKey {
			t.Errorf("another %s gave the key %x and error %v, expected another key", name, derived, err)
		}
	}
	if again := key.GeneratePrekey(network, testExpiry, rand.Reader); again.PrivateKey == pair.PrivateKey {
		t.Error("the identity key and the expiry determine the private key")
	}
}

// For such an id, the commitment alone would determine the key.
func TestPrekeyOfAnIDOfSmallOrderIsInvalid(t *testing.T) {
	pair := GenerateKey().GeneratePrekey(NetworkID{}, testExpiry, rand.Reader)
	if _, err := pair.DerivePublicKey(NetworkID{}, PeerID{1}); err == nil {
		t.Error("the identity point has a prekey")
	}
}

func TestPrekeyValidity(t *testing.T) {
	start := time.Unix(testExpiry, 0)
	prekey := Prekey{Expiry: NewPrekeyExpiry(start)}
	for age, expected := range map[time.Duration]struct{ isValid, isCurrent bool }{
		-PrekeyInterval - time.Second: {false, false},
		-time.Minute:                  {true, true},
		PrekeyInterval - time.Second:  {true, true},
		PrekeyInterval:                {true, false},
		PrekeyLifetime - time.Second:  {true, false},
		PrekeyLifetime:                {false, false},
	} {
		if isValid, isCurrent := prekey.IsValidAt(start.Add(age)), prekey.IsCurrentAt(start.Add(age)); isValid != expected.isValid || isCurrent != expected.isCurrent {
			t.Errorf("at age %v the prekey is valid: %t, and current: %t, expected %+v", age, isValid, isCurrent, expected)
		}
	}
}

func BenchmarkDerivePublicKey(b *testing.B) {
	key := GenerateKey()
	pair := key.GeneratePrekey(NetworkID{}, testExpiry, rand.Reader)
	for b.Loop() {
		if _, err := pair.DerivePublicKey(NetworkID{}, key.ID()); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzPrekey(f *testing.F) {
	key := NewKey([32]byte{1})
	pair := key.GeneratePrekey(NetworkID{}, testExpiry, rand.Reader)
	codectest.FuzzFormat(f, func(data []byte) (prekey Prekey, err error) {
		if err = codec.Decode(data, &prekey); err == nil {
			_, err = prekey.DerivePublicKey(NetworkID{}, key.ID())
		}
		return prekey, err
	}, func(prekey Prekey) ([]byte, error) { return codec.Encode(&prekey), nil }, codec.Encode(&pair.Prekey))
}
