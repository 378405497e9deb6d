// Package record defines provider records: claims, the leases that keep them
// alive, and the entries that hold them in a keyspace.
package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxMultihashLength admits every cryptographic hash and short identity hashes.
const MaxMultihashLength = 160

// Tag binds a claim to its content without revealing the content.
type Tag [16]byte

// ClaimID identifies a claim. A provider never reuses a serial.
type ClaimID struct {
	Provider identity.PeerID
	Serial   uint64
}

// Code implements codec.Value.
func (id *ClaimID) Code(c *codec.Codec) {
	id.Provider.Code(c)
	codec.Uint(c, &id.Serial)
}

// Compare orders claims by provider, then by serial.
func (id ClaimID) Compare(other ClaimID) int {
	return cmp.Or(id.Provider.Compare(other.Provider), cmp.Compare(id.Serial, other.Serial))
}

// ComputeTag returns the tag of this claim for multihash.
func (id ClaimID) ComputeTag(network identity.NetworkID, multihash []byte) Tag {
	value := binary.AppendUvarint(append(make([]byte, 0, 80), id.Provider[:]...), id.Serial)
	hash := network.ComputeHash("tag", append(value, multihash...))
	return Tag(hash[:])
}

// appendPreimage appends what the claim's signature covers. It avoids the codec,
// which would allocate for every copy that a holder verifies.
func (id ClaimID) appendPreimage(buffer []byte, network identity.NetworkID, tag Tag) []byte {
	const maxSize = 80
	return append(binary.AppendUvarint(network.AppendDomain(slices.Grow(buffer, maxSize), "claim"), id.Serial), tag[:]...)
}

// Claim is a provider's signed statement that it has some content. It is the
// same in every keyspace, and has no effect without a lease.
type Claim struct {
	ClaimID
	Signature identity.Signature
}

// NewClaim signs a claim for multihash.
func NewClaim(network identity.NetworkID, key identity.Key, serial uint64, multihash []byte) Claim {
	id := ClaimID{Provider: key.ID(), Serial: serial}
	return Claim{ClaimID: id, Signature: key.Sign(id.appendPreimage(nil, network, id.ComputeTag(network, multihash)))}
}

// VerifyTag reports whether the provider signed this claim for tag.
func (claim *Claim) VerifyTag(network identity.NetworkID, tag Tag) bool {
	return claim.Provider.Verify(claim.appendPreimage(nil, network, tag), claim.Signature)
}

// Verify reports whether the provider signed this claim for multihash.
func (claim *Claim) Verify(network identity.NetworkID, multihash []byte) bool {
	return claim.VerifyTag(network, claim.ComputeTag(network, multihash))
}

// Code implements codec.Value.
func (claim *Claim) Code(c *codec.Codec) {
	claim.ClaimID.Code(c)
	c.Fixed(claim.Signature[:])
}
