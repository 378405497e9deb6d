package identity

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// One rule accepts every signature (R, S) of a key A, alone or in a batch: A and R
// decode to points, A is not of small order, S is canonical, and 8 * (R + k*A - S*B)
// is the identity. That is ZIP 215 without the keys for which anyone can sign. Only
// the cofactored equation has the same result in every batch, so crypto/ed25519,
// which lacks the cofactor, would make one peer refuse what another has stored.

// Verifier reports whether signature is id's signature of preimage.
type Verifier func(id PeerID, preimage []byte, signature Signature) bool

var verify Verifier = func(id PeerID, preimage []byte, signature Signature) bool {
	key, terms := id.decodePoint(), signatureTerms{}
	if key == nil || !terms.decode(&SignedMessage{id, preimage, signature}) {
		return false
	}
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(&terms.challenge, key.Negate(key), &terms.response)
	return hasSmallOrder(sum.Subtract(sum, &terms.commitment))
}

// WrapVerifier lets the simulator, whose peers all check the same signatures,
// memoize PeerID.Verify. Only an init function may call it, and the wrapper must
// return what inner would.
func WrapVerifier(wrap func(inner Verifier) Verifier) { verify = wrap(verify) }

// decodePoint returns nil unless id is a point that is not of small order.
func (id PeerID) decodePoint() *edwards25519.Point {
	point, err := new(edwards25519.Point).SetBytes(id[:])
	if err != nil || hasSmallOrder(point) {
		return nil
	}
	return point
}

// hasSmallOrder reports whether 8 * point is the identity.
func hasSmallOrder(point *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}

// signatureTerms is R, S and k.
type signatureTerms struct {
	commitment          edwards25519.Point
	response, challenge edwards25519.Scalar
}

// decode reports whether the signature of message is well-formed.
func (t *signatureTerms) decode(message *SignedMessage) bool {
	if _, err := t.commitment.SetBytes(message.Signature[:32]); err != nil {
		return false
	}
	if _, err := t.response.SetCanonicalBytes(message.Signature[32:]); err != nil {
		return false
	}
	// The capacity holds a claim, which then needs no allocation.
	hash := sha512.Sum512(append(append(append(make([]byte, 0, 256), message.Signature[:32]...), message.Signer[:]...), message.Preimage...))
	_, _ = t.challenge.SetUniformBytes(hash[:]) // fails only for another length
	return true
}
