package schema

import (
	"math/bits"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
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
		} else {
			batch.Set(key, bitmap[:])
		}
	}
}

// GetSerials implements store.Catalog.
func (c *Catalog) GetSerials() (ranges []record.SerialRange, err error) {
	err = c.database.View(func(reader kv.Reader) {
		for key, data := range kv.ScanPrefix(reader, serialTable.newKey()) {
			var bitmap serialBitmap
			decodeRow(reader, key, data, &bitmap)
			first := decodeNumberKey(reader, key)
			for i, remaining := range bitmap {
				for ; remaining != 0; remaining &= remaining - 1 {
					ranges = record.AppendSerial(ranges, first+uint64(8*i+bits.TrailingZeros8(remaining)))
				}
			}
		}
	})
	return ranges, err
}
