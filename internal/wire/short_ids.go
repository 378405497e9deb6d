package wire

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// MaxShortIDCount is the most records of one ShortList. If each side has a tenth that
	// the other lacks, 1% of such lists have a collision that hides a difference.
	MaxShortIDCount = 256
	// MaxPointCount is the most points of one PointList.
	MaxPointCount = 512
)

// ShortRecord names a record by record.Item.ComputeShortID.
type ShortRecord struct {
	ID uint16
	// ExpiryStep is the record's expiry minus that of the one before it, or minus the request's Cutoff.
	ExpiryStep int64
}

func codeShortID(c *codec.Codec, id *uint16) {
	var data [2]byte
	binary.BigEndian.PutUint16(data[:], *id)
	if c.Fixed(data[:]); c.IsDecoding() {
		*id = binary.BigEndian.Uint16(data[:])
	}
}

// Code implements codec.Value.
func (m *ShortRecord) Code(c *codec.Codec) {
	codeShortID(c, &m.ID)
	codec.Uint(c, &m.ExpiryStep)
}

// ShortList is all records of the server in the range of one part.
type ShortList struct {
	PartIndex int
	// Checksum is the sum of record.Item.GetChecksum.
	Checksum uint64
	Records  []ShortRecord
}

// Code implements codec.Value.
func (m *ShortList) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	codec.Uint(c, &m.Checksum)
	codec.Slice(c, &m.Records, MaxShortIDCount)
}

// Point is the server's records whose positions begin with the same 64 bits.
type Point struct {
	Position uint64
	Digest   Digest
}

// Code implements codec.Value.
func (m *Point) Code(c *codec.Codec) {
	codec.Uint(c, &m.Position)
	m.Digest.Code(c)
}

// PointList replaces a ShortList in a part where the caller has far more records.
type PointList struct {
	PartIndex int
	// Points is in ascending order.
	Points []Point
}

// Code implements codec.Value.
func (m *PointList) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	codec.Slice(c, &m.Points, MaxPointCount)
}

// Filter restricts the reply to a listed part to the server's records with IDs.
type Filter struct {
	PartIndex int
	IDs       []uint16
}

// Code implements codec.Value.
func (m *Filter) Code(c *codec.Codec) {
	codec.Uint(c, &m.PartIndex)
	codec.SliceFunc(c, &m.IDs, MaxShortIDCount, func(id *uint16) { codeShortID(c, id) })
}

// ShortIDRequest asks for the server's short IDs in the small parts whose digests differ.
type ShortIDRequest struct {
	Salt uint64
	// Filters is in ascending order of PartIndex.
	Filters []Filter
}

// Code implements codec.Value.
func (m *ShortIDRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.Salt)
	codec.Slice(c, &m.Filters, MaxPartCount)
}

// ShortIDReply answers a ShortIDRequest.
type ShortIDReply struct {
	// Lists and PointLists are for some of the differences, in ascending order of PartIndex.
	Lists      []ShortList
	PointLists []PointList
	// Checksums has, for each filter, that of the records that passed it. A truncated reply omits the last ones.
	Checksums []uint64
}

// Code implements codec.Value.
func (m *ShortIDReply) Code(c *codec.Codec) {
	codec.Slice(c, &m.Lists, MaxPartCount)
	codec.Slice(c, &m.PointLists, MaxPartCount)
	codec.SliceFunc(c, &m.Checksums, MaxPartCount, func(checksum *uint64) { codec.Uint(c, checksum) })
}
