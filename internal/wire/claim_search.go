package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// claimSearchExtension is the codec.Extension of Extend.Search and of ExtendReply.Found.
	claimSearchExtension = 0
	// MaxKeyPrefixCount is twice the withdrawals of a provider's page.
	MaxKeyPrefixCount = 1 << 16
)

// KeyPrefix is the first 32 bits of a position. Few other ids of one provider share it.
type KeyPrefix uint32

// NewKeyPrefix returns that of the positions with offset.
func NewKeyPrefix(offset uint64) KeyPrefix { return KeyPrefix(offset >> 32) }

// ClaimSearch asks for the caller's claims within the bounds of an Extend that no withdrawal or lease of the request covers.
type ClaimSearch struct {
	// Prefixes selects their keys. It ascends.
	Prefixes []KeyPrefix
	// Skipped is serials that the caller does not need. It is empty if First exceeds Last.
	Skipped record.SerialRange
}

// Code implements codec.Value.
func (m *ClaimSearch) Code(c *codec.Codec) {
	var previous KeyPrefix
	codec.SliceFunc(c, &m.Prefixes, MaxKeyPrefixCount, func(prefix *KeyPrefix) {
		difference := *prefix - previous
		if codec.Uint(c, &difference); c.IsDecoding() {
			if *prefix = previous + difference; *prefix < previous {
				c.Fail("a key prefix exceeds 32 bits")
			}
		}
		previous = *prefix
	})
	codec.Uint(c, &m.Skipped.First)
	codec.Uint(c, &m.Skipped.Last)
}

// FoundClaim is a claim of the caller under Prefix.
type FoundClaim struct {
	Prefix    KeyPrefix
	Serial    uint64
	Signature identity.Signature
}

// Code implements codec.Value.
func (m *FoundClaim) Code(c *codec.Codec) {
	codec.Uint(c, &m.Prefix)
	codec.Uint(c, &m.Serial)
	c.Fixed(m.Signature[:])
}

// FoundClaims answers a ClaimSearch.
type FoundClaims struct {
	Claims []FoundClaim
	// IsTruncated means that there are more.
	IsTruncated bool
}

// Code implements codec.Value.
func (m *FoundClaims) Code(c *codec.Codec) {
	codec.Slice(c, &m.Claims, MaxRemainingClaimCount)
	c.Flags(&m.IsTruncated)
}
