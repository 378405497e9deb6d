package simulation

import (
	"crypto/ed25519"
	"testing"

	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
)

func TestSignatureCacheHitsOnlyOnEqualInput(t *testing.T) {
	isCacheEnabled.Store(true)
	callCount := 0
	verify := new(signatureCache).wrap(func(id identity.PeerID, preimage []byte, signature identity.Signature) bool {
		callCount++
		return ed25519.Verify(id[:], preimage, signature[:])
	})
	key, preimage := virtual.NewKey(1), []byte("preimage")
	signature := key.Sign(preimage)
	altered := signature
	altered[40] ^= 1 // the slot depends on the first bytes only
	for name, verifyForgery := range map[string]func() bool{
		"key":       func() bool { return verify(virtual.NewKey(2).ID(), preimage, signature) },
		"preimage":  func() bool { return verify(key.ID(), []byte("preimagf"), signature) },
		"signature": func() bool { return verify(key.ID(), preimage, altered) },
	} {
		callCount = 0
		for range 2 {
			if !verify(key.ID(), preimage, signature) {
				t.Fatal("a valid signature was rejected")
			}
		}
		if callCount != 1 || verifyForgery() {
			t.Errorf("%s: %d verifications of one input, or a forgery was accepted", name, callCount)
		}
	}
}
