package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// MaxScanCount bounds the records of a Scan or a Presence.
	MaxScanCount = 512
	// MaxWaivedProviderCount bounds the providers that a Scan skips.
	MaxWaivedProviderCount = 256
)

// Scan is a coordinator's request to process the first unexpired records in Bounds, as an absence
// quorum holds them. Those of the base keyspace are converted into the next one. Those of
// a later keyspace are checked for record.Lease.IsFillPending.
type Scan struct {
	Keyspace        keyspace.Version
	Bounds          record.Range
	WaivedProviders []identity.PeerID
	// NeedsQuorum makes a record count as present only if a write quorum has it, instead of its closest replicas.
	NeedsQuorum bool
}

// Code implements codec.Value.
func (m *Scan) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	m.Bounds.Code(c)
	codec.Slice(c, &m.WaivedProviders, MaxWaivedProviderCount)
	c.Flags(&m.NeedsQuorum)
}

// ScanReply describes the records of a Scan that are below Next.
type ScanReply struct {
	// Next is the Bounds.Lower of the remainder, or empty if there is none.
	Next []byte
	// CheckedCount is all those records. ConvertedCount of them were written, and confirmed.
	CheckedCount, ConvertedCount int
	// Misses has the provider of each record that was not confirmed, or whose fill is pending.
	Misses []identity.PeerID
}

// Code implements codec.Value.
func (m *ScanReply) Code(c *codec.Codec) {
	codec.Bytes(c, &m.Next, len(record.ID{})+1)
	codec.Uint(c, &m.CheckedCount)
	codec.Uint(c, &m.ConvertedCount)
	codec.Slice(c, &m.Misses, MaxScanCount)
}

// PresenceKey names a record, and the least lease that it must have.
type PresenceKey struct {
	Position keyspace.Position
	Claim    record.ClaimID
	// MinExpiry is in Unix milliseconds.
	MinExpiry int64
	// IsWithdrawn means that only a withdrawal counts. Otherwise one counts whatever its expiry.
	IsWithdrawn bool
}

// Code implements codec.Value.
func (k *PresenceKey) Code(c *codec.Codec) {
	c.Fixed(k.Position[:])
	k.Claim.Code(c)
	codec.Uint(c, &k.MinExpiry)
	c.Flags(&k.IsWithdrawn)
}

// Presence asks a server which of Keys it has. Like a read, it is open to anyone who knows their positions.
type Presence struct {
	Context Context
	Keys    []PresenceKey
}

// Code implements codec.Value.
func (m *Presence) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Slice(c, &m.Keys, MaxScanCount)
}

// PresenceReply answers a Presence.
type PresenceReply struct {
	Context Context
	// Receipt is what a write of the held records would count for.
	Receipt Receipt
	// IsHeld has one element for each key.
	IsHeld []bool
}

// Code implements codec.Value.
func (m *PresenceReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	codec.SliceFunc(c, &m.IsHeld, MaxScanCount, func(isHeld *bool) { c.Flags(isHeld) })
}
