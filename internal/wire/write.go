package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// Store asks a server to hold records.
type Store struct {
	Context Context
	// Credential is a view that lists the caller. A caller that is neither the
	// provider nor in the server's own view needs it.
	Credential *view.View
	Batch      record.Batch
	// Purpose is not encoded.
	Purpose Purpose
}

// Code implements codec.Value.
func (m *Store) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	m.Batch.Code(c)
}

// Check asks a server to acknowledge records that another peer has written. It
// gets a StoreReply if the server holds them all, and FailureRefused if not.
type Check struct {
	Context  Context
	Provider identity.PeerID
	// MinExpiry is in Unix milliseconds. A record that expires earlier is missing.
	MinExpiry int64
	Entries   []CheckedEntry
}

// CheckedEntry identifies a record of a Check's provider.
type CheckedEntry struct {
	Position keyspace.Position
	Serial   uint64
}

// Code implements codec.Value.
func (m *Check) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Provider.Code(c)
	codec.Uint(c, &m.MinExpiry)
	codec.SliceFunc(c, &m.Entries, record.MaxBatchSize, func(entry *CheckedEntry) {
		c.Fixed(entry.Position[:])
		codec.Uint(c, &entry.Serial)
	})
}

// Receipt says what a durable write counts for.
type Receipt struct {
	// IsAcknowledged means that the write counts in the epoch that it named.
	IsAcknowledged bool
	// IsSettled means that the server has been listed for longer than a lease.
	IsSettled bool
}

// Code implements codec.Value.
func (m *Receipt) Code(c *codec.Codec) { c.Flags(&m.IsAcknowledged, &m.IsSettled) }

// StoreReply says that all records of a Store or a Check are durable.
type StoreReply struct {
	Context Context
	Receipt Receipt
}

// Code implements codec.Value.
func (m *StoreReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
}
