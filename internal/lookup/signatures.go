package lookup

import (
	"crypto/sha256"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// signatureCacheSize holds the leases of the large providers and the claims of
// the popular keys, in about 2 MB.
const signatureCacheSize = 1 << 14

// signatureCache remembers the results of signature checks, which no expiry
// changes. Holders return the same records, and many keys share one lease. The
// zero value is ready.
type signatureCache struct {
	results *simplelru.LRU[[sha256.Size]byte, bool]
}

// check returns the result of verify, which must depend on input alone.
func (c *signatureCache) check(input []byte, verify func() bool) bool {
	if c.results == nil {
		c.results, _ = simplelru.NewLRU[[sha256.Size]byte, bool](signatureCacheSize, nil) // the size is positive
	}
	key := sha256.Sum256(input)
	isValid, isKnown := c.results.Get(key)
	if !isKnown {
		isValid = verify()
		c.results.Add(key, isValid)
	}
	return isValid
}
