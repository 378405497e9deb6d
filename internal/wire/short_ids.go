package wire

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// MaxShortIDCount is the most records of one ShortIDList. If each side has a tenth that
	// the other lacks, 1% of such lists have a collision that hides a difference.
	MaxShortIDCount = 256
	// shortIDExtension is even, since a server that skips it still compares the digests.
	shortIDExtension = 2
)

// ShortIDList names records in the range of one part, by record.Item.ComputeShortID.
type ShortIDList struct {
	PartIndex int
	IDs       []uint16
}

// Code implements codec.Value.
func (m *ShortIDList) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	codec.SliceFunc(c, &m.IDs, MaxShortIDCount, func(id *uint16) {
		var data [2]byte
		binary.BigEndian.PutUint16(data[:], *id)
		if c.Fixed(data[:]); c.IsDecoding() {
			*id = binary.BigEndian.Uint16(data[:])
		}
	})
}

// ShortIDRequest asks for the server's short IDs in the small parts whose digests differ.
type ShortIDRequest struct {
	Salt uint64
	// Filters is in ascending order of PartIndex. Each restricts a listed part to the
	// server's records with those IDs.
	Filters []ShortIDList
}

// Code implements codec.Value.
func (m *ShortIDRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.Salt)
	codec.Slice(c, &m.Filters, MaxPartCount)
}

// ShortIDReply answers a ShortIDRequest.
type ShortIDReply struct {
	// Lists has all records of some of the differences, in ascending order of PartIndex.
	Lists []ShortIDList
	// Summaries has, for each filter, the records that passed it. A truncated reply omits the last ones.
	Summaries []record.Summary
}

// Code implements codec.Value.
func (m *ShortIDReply) Code(c *codec.Codec) {
	codec.Slice(c, &m.Lists, MaxPartCount)
	codec.Slice(c, &m.Summaries, MaxPartCount)
}
