package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

// StoredClaim is a claim of the caller under a key that has no room for another.
type StoredClaim struct {
	// EntryIndex is the refused entry of the Store.
	EntryIndex int
	Serial     uint64
	Signature  identity.Signature
	// Expiry is that of the claim's lease, in Unix milliseconds.
	Expiry int64
}

// StoredClaimList has at most one element for each entry of a Store.
type StoredClaimList []StoredClaim

// Code implements codec.Value.
func (m *StoredClaimList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]StoredClaim)(m), record.MaxBatchSize, func(claim *StoredClaim) {
		codec.Uint(c, &claim.EntryIndex)
		codec.Uint(c, &claim.Serial)
		c.Fixed(claim.Signature[:])
		codec.Uint(c, &claim.Expiry)
	})
}
