package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxRangeCount is the highest number of ranges in a Reconcile.
	MaxRangeCount = 32
	// MaxSplitCount is the highest number of parts that answer one range.
	MaxSplitCount = 16
	// MaxRenewalLeaseCount is the highest number of leases in a Reconcile.
	MaxRenewalLeaseCount = record.MaxBatchSize
)

// Digest summarizes a set of records.
type Digest struct {
	Count int
	Hash  [16]byte
}

// Part describes the sender's records in a range.
type Part struct {
	Range record.Range
	// IsLeaf, in a reply, ends the bisection of Range. Its records are in the
	// reply's batch if the request asked for them.
	IsLeaf bool
	// Digest is absent from a leaf.
	Digest Digest
}

// Code implements codec.Value.
func (m *Part) Code(c *codec.Codec) {
	m.Range.Code(c)
	if c.Flags(&m.IsLeaf); !m.IsLeaf {
		codec.Uint(c, &m.Digest.Count)
		c.Fixed(m.Digest.Hash[:])
	}
}

// Reconcile is one round of comparing two sets of records by range digests.
type Reconcile struct {
	Context Context
	// Credential is as in Store.
	Credential *view.View
	// Keys and Cutoff select the records: position in Keys, expiry after Cutoff.
	Keys   keyspace.Set
	Cutoff int64
	// Leases makes the request a renewal. The server stores them, and selects
	// only the records that they cover.
	Leases []*record.Lease
	// NeedsRecords asks for the records of each leaf.
	NeedsRecords bool
	// NeedsSource asks for the server's coverage of Keys.
	NeedsSource bool
	Parts       []Part
}

// Code implements codec.Value.
func (m *Reconcile) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	m.Keys.Code(c)
	codec.Uint(c, &m.Cutoff)
	codec.Pointers(c, &m.Leases, MaxRenewalLeaseCount)
	c.Flags(&m.NeedsRecords, &m.NeedsSource)
	codec.Slice(c, &m.Parts, MaxRangeCount)
}

// Source is what a server's records account for. The server adopted the
// request's epoch before it read either.
type Source struct {
	Incarnation uint64
	// Generation changes on a restart and before a deletion. A copy that spans
	// two generations proves nothing.
	Generation uint64
	// Floor is the lowest epoch for which being in a replica set implies coverage.
	Floor    view.Epoch
	Coverage coverage.Map
}

// Code implements codec.Value.
func (m *Source) Code(c *codec.Codec) {
	codec.Uint(c, &m.Incarnation)
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Floor)
	m.Coverage.Code(c)
}

// ReconcileReply subdivides the ranges whose digests differ.
type ReconcileReply struct {
	Context Context
	Receipt Receipt
	// Source is nil if it was not asked for, or the server cannot vouch for its disk.
	Source *Source
	// IsCopying means that the server is pulling its keys, so a push would repeat that work.
	IsCopying bool
	Parts     []Part
	Batch     record.Batch
}

// Code implements codec.Value.
func (m *ReconcileReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	codec.Optional(c, &m.Source)
	c.Flags(&m.IsCopying)
	codec.Slice(c, &m.Parts, MaxRangeCount*MaxSplitCount)
	m.Batch.Code(c)
}
