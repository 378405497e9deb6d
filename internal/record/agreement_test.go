package record

import (
	"crypto/sha512"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// signWithSmallOrderPoint returns a signature that only the cofactored equation accepts.
func signWithSmallOrderPoint(t *testing.T, preimage func(identity.PeerID) []byte) identity.Signature {
	newScalar := func(data ...[]byte) *edwards25519.Scalar {
		hash := sha512.Sum512(slices.Concat(data...))
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
		return scalar
	}
	orderFourPoint, err := new(edwards25519.Point).SetBytes(make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	secret, nonce := newScalar([]byte("secret")), newScalar([]byte("nonce"))
	signer := identity.PeerID(new(edwards25519.Point).ScalarBaseMult(secret).Bytes())
	commitment := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), orderFourPoint).Bytes()
	response := edwards25519.NewScalar().MultiplyAdd(newScalar(commitment, signer[:], preimage(signer)), secret, nonce)
	return identity.Signature(slices.Concat(commitment, response.Bytes()))
}

// A record that holders acknowledge must not be discarded by readers.
func TestReadersAcceptTheSignaturesThatHoldersAccept(t *testing.T) {
	network, multihash := identity.NetworkID{1}, []byte("multihash")
	lease := &Lease{Sequence: 1, Expiry: 1, Serials: []SerialRange{{First: 1, Last: 1}}}
	lease.Signature = signWithSmallOrderPoint(t, func(signer identity.PeerID) []byte {
		lease.Provider = signer
		return network.NewPreimage("lease", codec.Func(lease.codeSignedFields))
	})
	if err := (Validator{Network: network, MaxExpiry: time.UnixMilli(1)}).ValidateLeases([]*Lease{lease}); err != nil || !lease.Verify(network) {
		t.Errorf("a holder returns %v for the lease and a reader %t, expected nil and true", err, lease.Verify(network))
	}
	claim := Claim{ClaimID: ClaimID{Provider: lease.Provider, Serial: 1}}
	claim.Signature = signWithSmallOrderPoint(t, func(identity.PeerID) []byte {
		return claim.appendPreimage(nil, network, claim.ComputeTag(network, multihash))
	})
	if !claim.Verify(network, multihash) || claim.Verify(network, []byte("other")) {
		t.Error("expected a reader to accept the claim for its multihash only")
	}
}
