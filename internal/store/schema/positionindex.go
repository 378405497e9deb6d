package schema

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A catalog has one position index per scheme. Add and Remove know only the base
// scheme, so UpdateIndex brings another index up to date: first with the removals
// that were recorded for it, then with the items above its cursor.

const (
	// indexChunkSize bounds how long UpdateIndex delays other writes.
	indexChunkSize = 1 << 14
	// An index key is the table, the version, the offset and the multihash.
	offsetStart, multihashStart = 2, 10
)

func newPositionKey(scheme record.Scheme, multihash []byte) []byte {
	position := scheme.Locate(multihash)
	return positionIndexTable.newKey([]byte{byte(scheme.Version())}, position[:multihashStart-offsetStart], multihash)
}

// cursors has, by keyspace version, the highest serial in each index.
type cursors [keyspace.MaxVersion + 1]uint64

func getCursors(reader kv.Reader, t table) (result cursors) {
	for version := range result {
		result[version] = getCounter(reader, t.newKey([]byte{byte(version)}))
	}
	return result
}

// recordRemoval leaves a note for each index that has the item.
func (c *cursors) recordRemoval(batch *kv.Batch, multihash []byte, serial uint64) {
	for version, cursor := range c {
		if serial <= cursor {
			batch.Set(removalTable.newKey([]byte{byte(version)}, multihash), nil)
		}
	}
}

// scanItemsAfter yields the serials above cursor, and their multihashes.
func scanItemsAfter(reader kv.Reader, cursor uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for key, multihash := range reader.Scan(newItemKey(cursor+1), kv.GetPrefixEnd(itemTable.newKey())) {
			if !yield(decodeNumberKey(reader, key), multihash) {
				return
			}
		}
	}
}

// appendSorted appends added by ascending key, which is faster to insert.
func appendSorted(batch *kv.Batch, added kv.Batch) {
	slices.SortFunc(added, func(a, b kv.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	*batch = append(*batch, added...)
}

// advanceIndex does one chunk of catching up, and reports whether it was the last.
func advanceIndex(reader kv.Reader, batch *kv.Batch, scheme record.Scheme) bool {
	version := []byte{byte(scheme.Version())}
	removalPrefix := removalTable.newKey(version)
	for key := range kv.ScanPrefix(reader, removalPrefix) {
		batch.Delete(newPositionKey(scheme, key[len(removalPrefix):]))
		if batch.Delete(bytes.Clone(key)); len(*batch) >= indexChunkSize {
			return false
		}
	}
	cursorKey, lastSerial := cursorTable.newKey(version), uint64(0)
	var added kv.Batch
	for serial, multihash := range scanItemsAfter(reader, getCounter(reader, cursorKey)) {
		lastSerial = serial
		if setCounter(&added, newPositionKey(scheme, multihash), lastSerial); len(added) == indexChunkSize {
			break
		}
	}
	if appendSorted(batch, added); lastSerial > 0 {
		setCounter(batch, cursorKey, lastSerial)
	}
	return len(added) < indexChunkSize
}

func isIndexCurrent(reader kv.Reader, scheme record.Scheme) bool {
	version := []byte{byte(scheme.Version())}
	for range kv.ScanPrefix(reader, removalTable.newKey(version)) {
		return false
	}
	for range scanItemsAfter(reader, getCounter(reader, cursorTable.newKey(version))) {
		return false
	}
	return true
}

// UpdateIndex implements store.Catalog.
func (c *Catalog) UpdateIndex(scheme record.Scheme) (isCurrent bool, err error) {
	if scheme.Version() == baseScheme.Version() {
		return true, nil
	}
	// A current index needs no update, which would fail on a full disk.
	if err := c.database.View(func(reader kv.Reader) { isCurrent = isIndexCurrent(reader, scheme) }); err != nil || isCurrent {
		return isCurrent, err
	}
	err = c.database.Update(func(reader kv.Reader, batch *kv.Batch) { isCurrent = advanceIndex(reader, batch, scheme) })
	return isCurrent, err
}

// Scan implements store.Catalog.
func (c *Catalog) Scan(scheme record.Scheme, start uint64, visit func(uint64, store.Provided) bool) error {
	prefix := positionIndexTable.newKey([]byte{byte(scheme.Version())})
	return c.database.View(func(reader kv.Reader) {
		for key, data := range reader.Scan(slices.Concat(prefix, encodeKeyPart(start)), kv.GetPrefixEnd(prefix)) {
			serial, length := binary.Uvarint(data)
			if length != len(data) || serial == 0 || len(key) < multihashStart {
				reader.Fail(newRowError(key, "expected an offset and a serial"))
				return
			}
			if !visit(binary.BigEndian.Uint64(key[offsetStart:]), store.Provided{Multihash: key[multihashStart:], Serial: serial}) {
				return
			}
		}
	})
}
