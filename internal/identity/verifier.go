package identity

import "crypto/ed25519"

// Verifier reports whether signature is id's signature of preimage.
type Verifier func(id PeerID, preimage []byte, signature Signature) bool

var verify Verifier = func(id PeerID, preimage []byte, signature Signature) bool {
	return ed25519.Verify(id[:], preimage, signature[:])
}

// WrapVerifier lets the simulator, whose peers all check the same signatures,
// memoize PeerID.Verify. Only an init function may call it, and the wrapper must
// return what inner would.
func WrapVerifier(wrap func(inner Verifier) Verifier) { verify = wrap(verify) }
