package schema

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// requestTable has a requestRow for the serials of a row of serialTable, and is deleted with it.
const requestTable table = 'Q'

// requestSet is the serials whose latest request has one sequence.
type requestSet struct {
	sequence uint64
	serials  serialBitmap
}

func (s *requestSet) Code(c *codec.Codec) {
	codec.Uint(c, &s.sequence)
	s.serials.Code(c)
}

// requestRow is disjoint sets that are not empty.
type requestRow []requestSet

func (row *requestRow) Code(c *codec.Codec) { codec.Slice(c, (*[]requestSet)(row), serialsPerRow) }

func newRequestKey(serial uint64) []byte {
	return requestTable.newKey(encodeKeyPart(serial - serial%serialsPerRow))
}

// add moves the serials of added out of the other sets.
func (row *requestRow) add(added requestSet) {
	for index := range *row {
		set := &(*row)[index]
		for i := range set.serials {
			if set.sequence == added.sequence {
				added.serials[i] |= set.serials[i]
			}
			set.serials[i] &^= added.serials[i]
		}
	}
	*row = append(slices.DeleteFunc(*row, func(set requestSet) bool { return set.serials == serialBitmap{} }), added)
}

// AddRequests implements store.Catalog.
func (c *Catalog) AddRequests(serials []uint64, sequence uint64) error {
	serials = slices.Sorted(slices.Values(serials))
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		for run := range splitRuns(serials, func(a, b *uint64) bool { return *a/serialsPerRow == *b/serialsPerRow }) {
			added := requestSet{sequence: sequence}
			for _, serial := range run {
				added.serials[serial%serialsPerRow/8] |= 1 << (serial % 8)
			}
			var row requestRow
			getRow(reader, newRequestKey(run[0]), &row)
			row.add(added)
			batch.Set(newRequestKey(run[0]), codec.Encode(&row))
		}
	})
}

// GetRequests implements store.Catalog.
func (c *Catalog) GetRequests(serials []uint64) (sequences []uint64, err error) {
	sequences = make([]uint64, len(serials))
	return sequences, c.database.View(func(reader kv.Reader) {
		for i, serial := range serials {
			var row requestRow
			getRow(reader, newRequestKey(serial), &row)
			for _, set := range row {
				if set.serials[serial%serialsPerRow/8]>>(serial%8)&1 == 1 {
					sequences[i] = set.sequence
				}
			}
		}
	})
}

// ReplaceSerials implements store.Catalog.
func (c *Catalog) ReplaceSerials(items []store.Provided, firstSerial uint64, state []byte) error {
	serials := make([]uint64, len(items))
	for i, item := range items {
		serials[i] = item.Serial
	}
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		cursors, bitmaps, groups := getCursors(reader, cursorTable), serialEditor{}, newGroupEditor(reader, batch, serials)
		for i, item := range items {
			newSerial := firstSerial + uint64(i)
			for _, name := range listMemberships(reader, item.Serial) {
				groups.setMembership(item.Serial, name, false)
				groups.setMembership(newSerial, name, true)
			}
			batch.Delete(newItemKey(item.Serial))
			bitmaps.setPresence(reader, item.Serial, false)
			cursors.recordRemoval(batch, item.Multihash, item.Serial)
			removeConversions(reader, batch, item.Serial)
			setPendingWithdrawal(batch, store.PendingWithdrawal{Provided: item})

			batch.Set(newItemKey(newSerial), bytes.Clone(item.Multihash))
			bitmaps.setPresence(reader, newSerial, true)
			setCounter(batch, newPositionKey(baseScheme, item.Multihash), newSerial)
		}
		bitmaps.writeRows(batch)
		groups.writeSizes()
		setState(batch, state)
	})
}
