package identity

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

const testExpiry = 1_900_000_000

func TestPrekeyIsBoundToItsOwnerNetworkKeyAndExpiry(t *testing.T) {
	network, key := NewNetworkID(), GenerateKey()
	pair := key.GeneratePrekey(network, testExpiry, rand.Reader)
	private, err := ecdh.X25519().NewPrivateKey(pair.PrivateKey[:])
	if err != nil || [32]byte(private.PublicKey().Bytes()) != pair.PublicKey || !pair.Verify(network, key.ID()) {
		t.Fatalf("the prekey %+v is not the signed public key of its private key; the error is %v", pair.Prekey, err)
	}
	other := key.GeneratePrekey(network, testExpiry, rand.Reader)
	if other.PrivateKey == pair.PrivateKey {
		t.Error("the identity key and the expiry determine the private key")
	}
	for name, isVerified := range map[string]bool{
		"owner":   pair.Verify(network, GenerateKey().ID()),
		"network": pair.Verify(NewNetworkID(), key.ID()),
		"expiry":  (&Prekey{testExpiry + 1, pair.PublicKey, pair.Signature}).Verify(network, key.ID()),
		"key":     (&Prekey{testExpiry, other.PublicKey, pair.Signature}).Verify(network, key.ID()),
	} {
		if isVerified {
			t.Errorf("the signature is valid for another %s", name)
		}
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

func FuzzPrekey(f *testing.F) {
	pair := NewKey([32]byte{1}).GeneratePrekey(NetworkID{}, testExpiry, rand.Reader)
	codectest.FuzzRoundTrip(f, &pair.Prekey)
}
