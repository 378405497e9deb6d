package simulation

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/identity"
)

// signatureCacheSize is the number of slots of the direct-mapped cache.
const signatureCacheSize = 1 << 17

// verification is the whole input of a verification, and its result.
type verification struct {
	id        identity.PeerID
	signature identity.Signature
	preimage  string
	isValid   bool
}

// signatureCache memoizes verification for all simulations of the process. A hit
// compares the whole input, so it cannot change a result.
type signatureCache [signatureCacheSize]atomic.Pointer[verification]

var verifications signatureCache

// isCacheEnabled keeps real nodes in the same binary at their real cost.
var isCacheEnabled atomic.Bool

func init() { identity.WrapVerifier(verifications.wrap) }

func (c *signatureCache) wrap(inner identity.Verifier) identity.Verifier {
	return func(id identity.PeerID, preimage []byte, signature identity.Signature) bool {
		if !isCacheEnabled.Load() {
			return inner(id, preimage, signature)
		}
		slot := &c[binary.LittleEndian.Uint64(signature[:])%signatureCacheSize]
		if known := slot.Load(); known != nil && known.signature == signature && known.id == id && known.preimage == string(preimage) {
			return known.isValid
		}
		isValid := inner(id, preimage, signature)
		slot.Store(&verification{id, signature, string(preimage), isValid})
		return isValid
	}
}
