package announce

import (
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// claimCache lets the writes of one batch in several keyspaces sign each claim once. It has an
// element for each item, or is nil, which caches nothing. It is safe for concurrent use.
type claimCache []struct {
	once      sync.Once
	signature identity.Signature
}

// signClaim returns the claim of item, which is at index in the batch.
func (c claimCache) signClaim(network identity.NetworkID, key identity.Key, index int, item store.Provided) record.Claim {
	if c == nil {
		return record.NewClaim(network, key, item.Serial, item.Multihash)
	}
	cached := &c[index]
	cached.once.Do(func() { cached.signature = record.NewClaim(network, key, item.Serial, item.Multihash).Signature })
	return record.Claim{ClaimID: record.ClaimID{Provider: key.ID(), Serial: item.Serial}, Signature: cached.signature}
}
