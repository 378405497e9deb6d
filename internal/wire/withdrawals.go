package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// MaxWithdrawalCount has room for one withdrawal for each entry of a Store.
	MaxWithdrawalCount = record.MaxBatchSize
	// MaxRemainingClaimCount bounds ExtendReply.RemainingClaims to about 350 kB.
	MaxRemainingClaimCount = 4096
)

// Withdrawals tells a writer that claims which it takes for live have been withdrawn. The writer is
// a server that has missed them, or a provider with a restored catalog. A reply that has no room
// for all of them acknowledges nothing.
type Withdrawals []*record.Lease

// Code implements codec.Value.
func (m *Withdrawals) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*record.Lease)(m), MaxWithdrawalCount)
}

// RemainingClaim is a live claim of the caller under the same key as a claim that it has withdrawn.
type RemainingClaim struct {
	WithdrawnSerial, Serial uint64
	Signature               identity.Signature
}

// Code implements codec.Value.
func (m *RemainingClaim) Code(c *codec.Codec) {
	codec.Uint(c, &m.WithdrawnSerial)
	codec.Uint(c, &m.Serial)
	c.Fixed(m.Signature[:])
}
