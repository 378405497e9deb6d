package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/record"
)

// DelegateCount is the number of servers that must agree on a delegated request.
const DelegateCount = 3

// MaxDelegatedPageCount bounds the pages of a DelegatedReadReply.
const MaxDelegatedPageCount = 16

// PageCount is the number of pages that a reader can use.
type PageCount uint8

// Code implements codec.Value.
func (n *PageCount) Code(c *codec.Codec) { codec.Uint(c, n) }

// Pages is those of a DelegatedReadReply beyond the first.
type Pages []*record.Page

// Code implements codec.Value.
func (pages *Pages) Code(c *codec.Codec) {
	codec.Pointers(c, (*[]*record.Page)(pages), MaxDelegatedPageCount-1)
}

// DelegatedRead asks a server of a later version to look up a multihash in the
// keyspace of Context, which the caller does not speak.
type DelegatedRead struct {
	Context Context
	Read    Read
	// Priority is passed on in the requests of the bridge.
	Priority flow.Priority
	// PageCount is nil for one page.
	PageCount *PageCount
}

// Code implements codec.Value.
func (m *DelegatedRead) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Read.Code(c)
	codec.Uint(c, &m.Priority)
	codec.Optional(c, &m.PageCount)
}

// MaxReasonLength bounds DelegatedReadReply.Reason.
const MaxReasonLength = 512

// DelegatedReadReply answers a DelegatedRead.
type DelegatedReadReply struct {
	Context Context
	// IsExhaustive means that a quorum proved that no stored record is missing from the pages.
	IsExhaustive bool
	Page         record.Page
	// Reason tells a user why there was no quorum, or is empty.
	Reason string
	// MorePages continues Page.
	MorePages *Pages
}

// Code implements codec.Value.
func (m *DelegatedReadReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	c.Flags(&m.IsExhaustive)
	m.Page.Code(c)
	c.String(&m.Reason, MaxReasonLength)
	codec.Optional(c, &m.MorePages)
}

// Convert asks a server of a later version for the form in which the keyspace of
// Context holds the caller's own claims.
type Convert struct {
	Context Context
	Entries []ConvertedEntry
}

// ConvertedEntry is the content of one claim of a Convert.
type ConvertedEntry struct {
	Serial    uint64
	Multihash []byte
}

// Code implements codec.Value.
func (m *Convert) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.SliceFunc(c, &m.Entries, record.MaxBatchSize, func(entry *ConvertedEntry) {
		codec.Uint(c, &entry.Serial)
		codec.Bytes(c, &entry.Multihash, record.MaxMultihashLength)
	})
}

// ConvertReply has one conversion for each entry of a Convert.
type ConvertReply struct {
	Context     Context
	Conversions []record.Conversion
}

// Code implements codec.Value.
func (m *ConvertReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Slice(c, &m.Conversions, record.MaxBatchSize)
}
