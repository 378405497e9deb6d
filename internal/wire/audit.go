package wire

import "github.com/wayfern/wayfern/internal/codec"

// MaxAuditCount bounds the keys of an Audit.
const MaxAuditCount = 256

// Audit asks a server under which keys it would serve a record of the caller.
type Audit struct {
	Context Context
	// Offsets has record.GetOffset of each position.
	Offsets []uint64
}

// Code implements codec.Value.
func (m *Audit) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Words(c, &m.Offsets, MaxAuditCount)
}

// AuditReply answers an Audit.
type AuditReply struct {
	Context Context
	// Held is a result of PackBits, with one bit for each offset.
	Held []byte
}

// Code implements codec.Value.
func (m *AuditReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Bytes(c, &m.Held, MaxAuditCount/8)
}
