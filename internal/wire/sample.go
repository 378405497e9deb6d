package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// MaxSampleCount bounds the records of a Sample or a Presence.
	MaxSampleCount = 256
	// MaxWaivedProviderCount bounds the providers that a Sample skips.
	MaxWaivedProviderCount = 256
)

// Sample is a coordinator's request to look in a later keyspace for the first
// unexpired records of the base keyspace in Bounds.
type Sample struct {
	Keyspace        keyspace.Version
	Bounds          record.Range
	WaivedProviders []identity.PeerID
}

// Code implements codec.Value.
func (m *Sample) Code(c *codec.Codec) {
	m.Keyspace.Code(c)
	m.Bounds.Code(c)
	codec.Slice(c, &m.WaivedProviders, MaxWaivedProviderCount)
}

// SampleReply describes the records of a Sample that are below Next.
type SampleReply struct {
	// Next is the Bounds.Lower of the remainder, or empty if there is none.
	Next []byte
	// PresentCount is the records that the later keyspace has.
	PresentCount int
	// AbandonedCount is those that it lacks and that an earlier release takes for overdue. This one sends 0.
	AbandonedCount int
	// Misses is the others.
	Misses []Miss
}

// Code implements codec.Value.
func (m *SampleReply) Code(c *codec.Codec) {
	codec.Bytes(c, &m.Next, len(record.ID{}))
	codec.Uint(c, &m.PresentCount)
	codec.Uint(c, &m.AbandonedCount)
	codec.Slice(c, &m.Misses, MaxSampleCount)
}

// ProviderKey names the records of one provider at one position.
type ProviderKey struct {
	Position keyspace.Position
	Provider identity.PeerID
}

// Code implements codec.Value.
func (k *ProviderKey) Code(c *codec.Codec) {
	c.Fixed(k.Position[:])
	k.Provider.Code(c)
}

// Miss is a record of the base keyspace that a later one lacks.
type Miss struct {
	Key ProviderKey
	// Expiry is in Unix milliseconds.
	Expiry int64
}

// Code implements codec.Value.
func (m *Miss) Code(c *codec.Codec) {
	m.Key.Code(c)
	codec.Uint(c, &m.Expiry)
}

// Presence asks a server for which of Keys it has an unexpired record. Like a read, it is
// open to anyone who knows their positions.
type Presence struct {
	Context Context
	Keys    []ProviderKey
}

// Code implements codec.Value.
func (m *Presence) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Slice(c, &m.Keys, MaxSampleCount)
}

// PresenceReply answers a Presence.
type PresenceReply struct {
	Context Context
	// IsHeld has one element for each key.
	IsHeld []bool
}

// Code implements codec.Value.
func (m *PresenceReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.SliceFunc(c, &m.IsHeld, MaxSampleCount, func(isHeld *bool) { c.Flags(isHeld) })
}
