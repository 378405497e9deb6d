package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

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
	// IsStream asks for LeaseReferences in place of leases, and allows pages of up to MaxStreamPageSize.
	IsStream bool
	// Salt is that of all symbols in the request and its reply.
	Salt uint64
	// Parts is ascending and disjoint.
	Parts []Part
	// Selection, if not nil, replaces the rule by which the listed parts select records.
	Selection *Selection
	// InvalidEntries are the server's whose claims have failed the caller's check.
	InvalidEntries []EntryName
	// ViewDelta may describe the view that Context names.
	ViewDelta *view.Delta
	// PageLimit is nil for pages of the default size.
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
	c.Flags(&m.NeedsRecords, &m.NeedsSource, &m.IsUrgent, &m.IsStream)
	codec.Word(c, &m.Salt)
	codec.Slice(c, &m.Parts, MaxPartCount)
	codec.Optional(c, &m.Selection)
	codec.Slice(c, &m.InvalidEntries, MaxInvalidCount)
	codec.Optional(c, &m.ViewDelta)
	codec.Optional(c, &m.PageLimit)
	codec.Optional(c, &m.Departure)
	codec.Optional(c, &m.Awaited)
}

// PageLimit is the records after which a server truncates its reply.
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
	// It is set if the server lacks the symbol, or has it with a lower Lifetime.
	Missing []byte
	// Batch is in ascending order of ID.
	Batch record.Batch
	// References is nil unless the request has IsStream.
	References *LeaseReferences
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
	m.Batch.CodeUpTo(c, MaxStreamPageSize)
	codec.Optional(c, &m.References)
	codeSuspects(c, &m.Suspects)
	codec.Optional(c, &m.Dependencies)
	codec.Optional(c, &m.Departed)
}
