package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
)

const (
	// MaxPartCount is the highest number of ranges in a Reconcile.
	MaxPartCount = 256
	// MaxListSize is the highest number of records that one part lists.
	MaxListSize = 1024
	// MaxListedCount is the highest number of records that all parts of a Reconcile list.
	MaxListedCount = 4096
	// MaxTotalCellCount bounds the sum of Part.CellCount in a Reconcile.
	MaxTotalCellCount = 16 * sketch.MaxCellCount
	// MaxSelectorCount is the most symbols that a Reconcile selects.
	MaxSelectorCount = 512
	// MaxInvalidCount is the most invalid entries that it names.
	MaxInvalidCount = 512
	// MaxStreamPageSize is the most entries in a reply, about 1 MB. Any other Batch has at most record.MaxBatchSize.
	MaxStreamPageSize = 8192
)

// SymbolSum is the number of distinct symbols and their sum, modulo 2^64.
type SymbolSum struct {
	Count int
	Sum   uint64
}

// Add includes symbol.
func (m *SymbolSum) Add(symbol uint64) { m.Count, m.Sum = m.Count+1, m.Sum+symbol }

// Code implements codec.Value.
func (m *SymbolSum) Code(c *codec.Codec) {
	if codec.Uint(c, &m.Count); m.Count > 0 {
		codec.Word(c, &m.Sum)
	}
}

// Digest summarizes a set of records: their entries, and the leases that those use. So a missed
// renewal is one difference, whatever it covers. The digest of the empty set is the zero value.
type Digest struct{ Entries, Leases SymbolSum }

// Code implements codec.Value.
func (m *Digest) Code(c *codec.Codec) {
	m.Entries.Code(c)
	m.Leases.Code(c)
}

// ListedRecord names an entry that the caller has or, by the symbol of its provider, a lease.
type ListedRecord struct {
	Symbol uint64
	// Lifetime orders the leases of an entry: the expiry minus the request's Cutoff, plus 2^48 for a withdrawal.
	// The server needs a lease if it has an entry of that provider with a lower one.
	Lifetime int64
}

// Code implements codec.Value.
func (m *ListedRecord) Code(c *codec.Codec) {
	codec.Word(c, &m.Symbol)
	codec.Uint(c, &m.Lifetime)
}

// Part describes the caller's records in a range, by Records if IsListed is set
// and by Digest otherwise.
type Part struct {
	Range    record.Range
	IsListed bool
	Digest   Digest
	// CellCount is the size of the sketch that a differing server should send, or 0 for none.
	CellCount int
	Records   []ListedRecord
}

// Code implements codec.Value.
func (m *Part) Code(c *codec.Codec) {
	m.Range.Code(c)
	if c.Flags(&m.IsListed); m.IsListed {
		codec.Slice(c, &m.Records, MaxListSize)
		return
	}
	m.Digest.Code(c)
	if codec.Uint(c, &m.CellCount); m.CellCount > sketch.MaxCellCount {
		c.Fail("a part asks for %d cells, expected at most %d", m.CellCount, sketch.MaxCellCount)
	}
}

// Selection asks for the records and leases in the listed parts whose symbols end in these 32 bits.
type Selection struct {
	Selectors []uint32
	// ReferenceSalt, if not nil, asks for LeaseReferences in place of the leases of the selected entries.
	ReferenceSalt *ReferenceSalt
}

// Code implements codec.Value.
func (m *Selection) Code(c *codec.Codec) {
	codec.Words(c, &m.Selectors, MaxSelectorCount)
	codec.Optional(c, &m.ReferenceSalt)
}

// ReferenceSalt is the salt of the symbols in LeaseReferences.
type ReferenceSalt struct{ Salt uint64 }

// Code implements codec.Value.
func (m *ReferenceSalt) Code(c *codec.Codec) { codec.Word(c, &m.Salt) }

// EntryName identifies an entry as store.IndexEntry does.
type EntryName struct{ Offset, Fingerprint uint64 }

// Code implements codec.Value.
func (m *EntryName) Code(c *codec.Codec) {
	codec.Word(c, &m.Offset)
	codec.Word(c, &m.Fingerprint)
}

// Difference describes the server's records in a part whose digest differs.
type Difference struct {
	PartIndex int
	Digest    Digest
	// MinLifetime is their earliest expiry minus the request's Cutoff, or 0 if there are none.
	MinLifetime int64
	// Sketch has the symbols of both sums of Digest. It is nil if the part has asked for none.
	Sketch *sketch.Sketch
}

// Code implements codec.Value.
func (m *Difference) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	m.Digest.Code(c)
	codec.Uint(c, &m.MinLifetime)
	codec.Optional(c, &m.Sketch)
}

// LeaseReferences names the leases of the entries of a Batch, which omits those. The claims of that batch have
// a zero provider, and their serials count from the first one of their lease.
type LeaseReferences struct {
	Symbols []uint64
	// Indexes has an index into Symbols for each entry.
	Indexes []int
}

// Code implements codec.Value.
func (m *LeaseReferences) Code(c *codec.Codec) {
	codec.Words(c, &m.Symbols, MaxStreamPageSize)
	codec.SliceFunc(c, &m.Indexes, MaxStreamPageSize, func(index *int) {
		if codec.Uint(c, index); *index >= len(m.Symbols) {
			c.Fail("an entry refers to lease %d of %d", *index, len(m.Symbols))
		}
	})
}
