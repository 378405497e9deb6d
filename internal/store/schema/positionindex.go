package schema

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A catalog has one position index per scheme. Add and Remove know no scheme,
// so an index catches up when it is scanned: first with the removals that were
// recorded for it, then with the items above its cursor.

// indexChunkSize is larger than chunkSize because an item needs no lookup.
const indexChunkSize = 8 * chunkSize

// cursors has, by keyspace version, the highest item number in each index.
type cursors [keyspace.MaxVersion + 1]uint64

func getCursors(reader kv.Reader) (result cursors) {
	for version := range result {
		result[version] = getCounter(reader, cursorTable.newKey([]byte{byte(version)}))
	}
	return result
}

// recordRemoval leaves a note for each index that has the item.
func (c *cursors) recordRemoval(batch *kv.Batch, multihash []byte, number uint64) {
	for version, cursor := range c {
		if number <= cursor {
			batch.Set(removalTable.newKey([]byte{byte(version)}, multihash), nil)
		}
	}
}

// advanceIndex does one chunk of catching up, and reports whether it was the last.
func advanceIndex(reader kv.Reader, batch *kv.Batch, scheme record.Scheme) bool {
	version := []byte{byte(scheme.Version())}
	newPositionKey := func(multihash []byte) []byte {
		position := scheme.Locate(multihash)
		return positionIndexTable.newKey(version, position[:])
	}
	removalPrefix := removalTable.newKey(version)
	for key := range kv.ScanPrefix(reader, removalPrefix) {
		batch.Delete(newPositionKey(key[len(removalPrefix):]))
		if batch.Delete(bytes.Clone(key)); len(*batch) >= indexChunkSize {
			return false
		}
	}
	cursorKey, lastNumber := cursorTable.newKey(version), uint64(0)
	for key, data := range reader.Scan(newItemKey(getCounter(reader, cursorKey)+1), kv.GetPrefixEnd(itemTable.newKey())) {
		var row itemRow
		if !decodeRow(reader, key, data, &row) {
			break
		}
		lastNumber = decodeNumberKey(reader, key)
		if batch.Set(newPositionKey(row.Multihash), bytes.Clone(data)); len(*batch) >= indexChunkSize {
			break
		}
	}
	isLast := len(*batch) < indexChunkSize
	if lastNumber > 0 {
		setCounter(batch, cursorKey, lastNumber)
	}
	return isLast
}

// Scan implements store.Catalog. It first indexes the changes since the
// previous Scan with scheme, and so may write.
func (c *Catalog) Scan(scheme record.Scheme, start keyspace.Position, visit func(store.Provided) bool) error {
	for isCurrent := false; !isCurrent; {
		if err := c.database.Update(func(reader kv.Reader, batch *kv.Batch) { isCurrent = advanceIndex(reader, batch, scheme) }); err != nil {
			return err
		}
	}
	version := []byte{byte(scheme.Version())}
	return c.database.View(func(reader kv.Reader) {
		for key, data := range reader.Scan(positionIndexTable.newKey(version, start[:]), kv.GetPrefixEnd(positionIndexTable.newKey(version))) {
			var row itemRow
			if !decodeRow(reader, key, data, &row) || !visit(store.Provided(row)) {
				return
			}
		}
	})
}
