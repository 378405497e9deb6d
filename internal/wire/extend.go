package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// MaxExtendLeaseCount keeps an Extend within the transport's payload limit.
	MaxExtendLeaseCount = 768
	// MaxCellCount is far above the replica sets that one server belongs to.
	MaxCellCount = 1 << 14
	// MaxStoredLeaseCount bounds a LeaseList.
	MaxStoredLeaseCount = 4
)

// Extend gives a server the caller's new leases, and asks what they cover there.
// Without leases, it asks for the stored ones.
type Extend struct {
	Context Context
	Bounds  record.Range
	Leases  []*record.Lease
	// Search may be nil. It accompanies withdrawals.
	Search *ClaimSearch
}

// Code implements codec.Value.
func (m *Extend) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Bounds.Code(c)
	codec.Pointers(c, &m.Leases, MaxExtendLeaseCount)
	codec.Extension(c, claimSearchExtension, &m.Search)
}

// ClaimDigest is the count of a set of one provider's claims and the sum of their
// hashes, modulo 2^128.
type ClaimDigest struct {
	Count int
	Sum   [16]byte
}

// Add includes the claim with serial at position, of which only the offset counts: holders have that in memory.
func (d *ClaimDigest) Add(position keyspace.Position, serial uint64) {
	var preimage [16]byte
	binary.BigEndian.PutUint64(preimage[copy(preimage[:8], position[:]):], serial)
	hash := sha256.Sum256(preimage[:])
	d.Count++
	var word, carry uint64
	for i := 0; i < len(d.Sum); i += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(d.Sum[i:]), binary.LittleEndian.Uint64(hash[i:]), carry)
		binary.LittleEndian.PutUint64(d.Sum[i:], word)
	}
}

// CellDigest describes the covered claims of the keys that have one replica set.
type CellDigest struct {
	// Cell is a hash of the replica set.
	Cell [4]byte
	ClaimDigest
}

// Code implements codec.Value.
func (m *CellDigest) Code(c *codec.Codec) {
	c.Fixed(m.Cell[:])
	codec.Uint(c, &m.Count)
	c.Fixed(m.Sum[:])
}

// ExtendReply says that the leases of an Extend are durable, unless Cells is empty.
type ExtendReply struct {
	Context Context
	Receipt Receipt
	// Cells omits the empty cells, and those of which the server is no replica.
	Cells []CellDigest
	// HasShortDeadline means that Cells omits an entry because its deadline ends before its lease.
	HasShortDeadline bool
	// Withdrawals override the request's leases for some of the entries in Cells.
	Withdrawals Withdrawals
	// RemainingClaims answers the withdrawals among the leases of a request without a Search.
	RemainingClaims []RemainingClaim
	// StoredLeases answers an Extend without leases. It has the longest lease
	// for each of the caller's latest address lists, whatever the request's Bounds.
	StoredLeases *LeaseList
	// Found answers the request's Search. It is nil if it would be empty.
	Found *FoundClaims
}

// Code implements codec.Value.
func (m *ExtendReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	codec.Slice(c, &m.Cells, MaxCellCount)
	c.Flags(&m.HasShortDeadline)
	m.Withdrawals.Code(c)
	codec.Slice(c, &m.RemainingClaims, MaxRemainingClaimCount)
	codec.Optional(c, &m.StoredLeases)
	codec.Extension(c, claimSearchExtension, &m.Found)
}

// LeaseList is leases of one provider.
type LeaseList []*record.Lease

// Code implements codec.Value.
func (m *LeaseList) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*record.Lease)(m), MaxStoredLeaseCount)
}
