package record

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// GetOffset returns the first 8 bytes of position, by which a provider sweeps a keyspace.
func GetOffset(position keyspace.Position) uint64 { return binary.BigEndian.Uint64(position[:]) }

// GetFirstPosition returns the lowest position with offset.
func GetFirstPosition(offset uint64) (position keyspace.Position) {
	binary.BigEndian.PutUint64(position[:], offset)
	return position
}

// NewOffsetRange returns the IDs whose offset is from first to last, inclusive.
func NewOffsetRange(first, last uint64) Range {
	encode := func(offset uint64) []byte { return bytes.TrimRight(binary.BigEndian.AppendUint64(nil, offset), "\x00") }
	if last == math.MaxUint64 {
		return Range{Lower: encode(first)}
	}
	return Range{Lower: encode(first), Upper: encode(last + 1)}
}

// GetOffsets returns the lowest and the highest offset of the IDs in r. If it has none, first may exceed last.
func (r Range) GetOffsets() (first, last uint64) {
	var lower, upper keyspace.Position
	copy(lower[:], r.Lower)
	copy(upper[:], r.Upper)
	switch first, last = GetOffset(lower), GetOffset(upper); {
	case len(r.Upper) == 0:
		return first, math.MaxUint64
	case len(bytes.TrimRight(r.Upper, "\x00")) > 8 || len(r.Upper) > len(ID{}):
		return first, last
	case last == 0:
		return 1, 0
	}
	return first, last - 1
}
