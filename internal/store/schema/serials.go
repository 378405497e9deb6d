package schema

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const serialsPerRow = 1024

// serialBitmap has one bit for each of serialsPerRow consecutive serials, the
// first one in the lowest bit of the first byte.
type serialBitmap [serialsPerRow / 8]byte

func (bitmap *serialBitmap) Code(c *codec.Codec) { c.Fixed(bitmap[:]) }

// serialEditor collects the changed bitmaps of one update by their first serial.
type serialEditor map[uint64]*serialBitmap

func (e serialEditor) setPresence(reader kv.Reader, serial uint64, isPresent bool) {
	offset := serial % serialsPerRow
	bitmap := e[serial-offset]
	if bitmap == nil {
		bitmap = new(serialBitmap)
		getRow(reader, serialTable.newKey(encodeKeyPart(serial-offset)), bitmap)
		e[serial-offset] = bitmap
	}
	if isPresent {
		bitmap[offset/8] |= 1 << (offset % 8)
	} else {
		bitmap[offset/8] &^= 1 << (offset % 8)
	}
}

func (e serialEditor) writeRows(batch *kv.Batch) {
	for first, bitmap := range e {
		if key := serialTable.newKey(encodeKeyPart(first)); *bitmap == (serialBitmap{}) {
			batch.Delete(key)
			batch.Delete(newRequestKey(first))
		} else {
			batch.Set(key, bitmap[:])
		}
	}
}

// ScanSerials implements store.Catalog. It handles 64 serials at a time.
func (c *Catalog) ScanSerials(bounds record.SerialRange, visit func(record.SerialRange) bool) error {
	lower := serialTable.newKey(encodeKeyPart(bounds.First - bounds.First%serialsPerRow))
	upper := serialTable.newKey(encodeKeyPart(bounds.Last), []byte{0})
	return c.database.View(func(reader kv.Reader) {
		var open record.SerialRange // no serial is 0
		visitOpen := func() bool {
			clipped := record.SerialRange{First: max(open.First, bounds.First), Last: min(open.Last, bounds.Last)}
			return open.First == 0 || clipped.First > clipped.Last || visit(clipped)
		}
		for key, data := range reader.Scan(lower, upper) {
			var bitmap serialBitmap
			decodeRow(reader, key, data, &bitmap)
			rowStart := decodeNumberKey(reader, key)
			for i := 0; i < len(bitmap); i += 8 {
				for word := binary.LittleEndian.Uint64(bitmap[i:]); word != 0; word &= word + word&-word {
					start := bits.TrailingZeros64(word)
					first := rowStart + uint64(8*i+start)
					if open.First == 0 || first != open.Last+1 {
						if !visitOpen() {
							return
						}
						open.First = first
					}
					open.Last = first + uint64(bits.TrailingZeros64(^(word >> start))) - 1
				}
			}
		}
		visitOpen()
	})
}

// ScanItems implements store.Catalog.
func (c *Catalog) ScanItems(ranges []record.SerialRange, visit func(store.Provided)) error {
	return c.database.View(func(reader kv.Reader) {
		for _, r := range ranges {
			for serial, multihash := range scanItemsAfter(reader, r.First-1) {
				if serial > r.Last {
					break
				}
				visit(store.Provided{Multihash: bytes.Clone(multihash), Serial: serial})
			}
		}
	})
}
