package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// MaxPartCount is the highest number of ranges in a Reconcile.
	MaxPartCount = 256
	// MaxListSize is the highest number of records that one part lists.
	MaxListSize = 1024
	// MaxListedCount is the highest number of records that all parts of a Reconcile list.
	MaxListedCount = 4096
)

// Digest summarizes a set of records. That of the empty set is the zero value.
type Digest struct {
	Count int
	Hash  [16]byte
}

// Code implements codec.Value.
func (m *Digest) Code(c *codec.Codec) {
	if codec.Uint(c, &m.Count); m.Count > 0 {
		c.Fixed(m.Hash[:])
	}
}

// ListedRecord names a record that the caller has.
type ListedRecord struct {
	// Fingerprint is that of record.Item, with the request's Salt.
	Fingerprint [8]byte
	// Lifetime is the record's expiry minus the request's Cutoff.
	Lifetime int64
}

// Code implements codec.Value.
func (m *ListedRecord) Code(c *codec.Codec) {
	c.Fixed(m.Fingerprint[:])
	codec.Uint(c, &m.Lifetime)
}

// Part describes the caller's records in a range, by Records if IsListed is set
// and by Digest otherwise.
type Part struct {
	Range    record.Range
	IsListed bool
	Digest   Digest
	Records  []ListedRecord
}

// Code implements codec.Value.
func (m *Part) Code(c *codec.Codec) {
	m.Range.Code(c)
	if c.Flags(&m.IsListed); m.IsListed {
		codec.Slice(c, &m.Records, MaxListSize)
	} else {
		m.Digest.Code(c)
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
	// NeedsRecords asks for the records that the listed parts lack, or have with
	// an earlier expiry.
	NeedsRecords bool
	// NeedsSource asks for the server's coverage of Keys.
	NeedsSource bool
	// IsUrgent asks the server to copy those of Keys that it has not, without delay.
	IsUrgent bool
	Salt     uint64
	// Parts is ascending and disjoint.
	Parts []Part
	// ShortIDs is nil if the caller needs none.
	ShortIDs *ShortIDRequest
	// ViewDelta may describe the view that Context names.
	ViewDelta *view.Delta
	// PageLimit is nil for full pages.
	PageLimit *PageLimit
	// Departure may be nil.
	Departure *Departure
	// Awaited may be nil.
	Awaited *AwaitedReplicas
	// Purpose is not encoded.
	Purpose Purpose
}

// Code implements codec.Value.
func (m *Reconcile) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	m.Keys.Code(c)
	codec.Uint(c, &m.Cutoff)
	c.Flags(&m.NeedsRecords, &m.NeedsSource, &m.IsUrgent)
	codec.Uint(c, &m.Salt)
	codec.Slice(c, &m.Parts, MaxPartCount)
	codec.Optional(c, &m.ShortIDs)
	codec.Optional(c, &m.ViewDelta)
	codec.Optional(c, &m.PageLimit)
	codec.Optional(c, &m.Departure)
	codec.Optional(c, &m.Awaited)
}

// PageLimit asks a server to truncate its reply after fewer records than a full page.
type PageLimit struct{ RecordCount int }

// Code implements codec.Value.
func (m *PageLimit) Code(c *codec.Codec) { codec.Uint(c, &m.RecordCount) }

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

// Difference is the server's digest of a part whose digest differs.
type Difference struct {
	PartIndex int
	Digest    Digest
}

// Code implements codec.Value.
func (m *Difference) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	m.Digest.Code(c)
}

// ReconcileReply says how the server's records differ from the parts of a request.
type ReconcileReply struct {
	Context Context
	Receipt Receipt
	// Source is nil if it was not asked for, or the server cannot vouch for its disk.
	Source *Source
	// PendingKeys is those of the request that the server will copy or has lost, which need no push.
	PendingKeys keyspace.Set
	Pause       Pause
	// IsTruncated means that Batch omits the records after its last one.
	IsTruncated bool
	// Differences is in ascending order of PartIndex.
	Differences []Difference
	// Missing has a bit for each listed record of the request, lowest bit first.
	// It is set if the server lacks the record, or has it with an earlier expiry.
	Missing []byte
	// Batch is in ascending order of ID.
	Batch record.Batch
	// ShortIDs is nil if it would be empty.
	ShortIDs *ShortIDReply
	// Suspects has those that hold keys of a request with NeedsSource and NeedsRecords, or is nil.
	Suspects *SuspectList
	// Dependencies has the server's in the keys of such a request, or is nil.
	Dependencies *PossibleHolders
	// Departed has the stopped servers whose records in those keys this one has, or is nil.
	Departed *PossibleHolders
}

// Code implements codec.Value.
func (m *ReconcileReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	codec.Optional(c, &m.Source)
	m.PendingKeys.Code(c)
	m.Pause.Code(c)
	c.Flags(&m.IsTruncated)
	codec.Slice(c, &m.Differences, MaxPartCount)
	codec.Bytes(c, &m.Missing, MaxListedCount/8)
	m.Batch.Code(c)
	codec.Optional(c, &m.ShortIDs)
	codeSuspects(c, &m.Suspects)
	codec.Optional(c, &m.Dependencies)
	codec.Optional(c, &m.Departed)
}
