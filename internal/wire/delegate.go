package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
)

// DelegateCount is the number of servers that must agree on a delegated request.
const DelegateCount = 3

// DelegatedRead asks a server of a later version to look up a multihash in the
// keyspace of Context, which the caller does not speak.
type DelegatedRead struct {
	Context Context
	Read    Read
}

// Code implements codec.Value.
func (m *DelegatedRead) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Read.Code(c)
}

// DelegatedReadReply answers a DelegatedRead.
type DelegatedReadReply struct {
	Context Context
	// IsExhaustive means that a quorum proved that no stored record is missing from Page.
	IsExhaustive bool
	Page         record.Page
}

// Code implements codec.Value.
func (m *DelegatedReadReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	c.Flags(&m.IsExhaustive)
	m.Page.Code(c)
}

// DelegatedWrite asks a server of a later version to convert the caller's own
// base-keyspace records and write them in the keyspace of Context.
type DelegatedWrite struct {
	Context Context
	// IsWritten means that another delegate has written the batch, so the holders
	// should be checked first.
	IsWritten bool
	Batch     record.Batch
	// More continues Batch, so that a delegate has many records for each region.
	More []record.Batch
}

// MaxDelegatedCount is the highest number of entries in a DelegatedWrite.
const MaxDelegatedCount = 16 * record.MaxBatchSize

// Code implements codec.Value.
func (m *DelegatedWrite) Code(c *codec.Codec) {
	m.Context.Code(c)
	c.Flags(&m.IsWritten)
	m.Batch.Code(c)
	codec.Slice(c, &m.More, MaxDelegatedCount/record.MaxBatchSize-1)
}

// Placement is the result of writing one record in one keyspace.
type Placement struct {
	// HolderCount is the number of servers that made the record durable.
	HolderCount int
	IsConfirmed bool
}

// Code implements codec.Value.
func (m *Placement) Code(c *codec.Codec) {
	codec.Uint(c, &m.HolderCount)
	c.Flags(&m.IsConfirmed)
}

// DelegatedWriteReply has one placement for each entry of a DelegatedWrite.
type DelegatedWriteReply struct {
	Context    Context
	Placements []Placement
}

// Code implements codec.Value.
func (m *DelegatedWriteReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Slice(c, &m.Placements, MaxDelegatedCount)
}
