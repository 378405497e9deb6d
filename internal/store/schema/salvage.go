package schema

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// salvageTable precedes the keys of a damaged catalog in the database of a Salvage.
const salvageTable table = '~'

// salvagedTables are those that a Salvage reads, beside the base index.
var salvagedTables = []table{itemTable, stateTable, membershipTable, groupItemTable, pendingWithdrawalTable, withdrawalTable, requestTable}

// Salvage rebuilds a catalog from those of its mutations that are readable. An item has
// a row in itemTable and one in the base index, so either restores it, and the deletion of
// either shows its withdrawal. Groups, requests and unsent withdrawals are kept too. All other tables follow from these.
type Salvage struct {
	// rows has the newest salvagedRow of each key.
	rows    kv.Database
	pending map[string]salvagedRow
}

type salvagedRow struct {
	sequence   uint64
	isDeletion bool
	value      []byte
}

func (row *salvagedRow) Code(c *codec.Codec) {
	codec.Uint(c, &row.sequence)
	c.Flags(&row.isDeletion)
	codec.Bytes(c, &row.value, math.MaxInt)
}

func getSalvagedRow(reader kv.Reader, key []byte) (row salvagedRow, exists bool) {
	key = salvageTable.newKey(key)
	data, exists := reader.Get(key)
	return row, exists && decodeRow(reader, key, data, &row)
}

// NewSalvage keeps its work in rows, an empty database.
func NewSalvage(rows kv.Database) *Salvage {
	return &Salvage{rows: rows, pending: map[string]salvagedRow{}}
}

func getBaseIndexPrefix() []byte {
	return positionIndexTable.newKey([]byte{byte(baseScheme.Version())})
}

// AddMutation takes mutations in any order. Of those of one key, the highest sequence counts.
func (s *Salvage) AddMutation(mutation kv.Mutation, sequence uint64) error {
	key := mutation.Key
	if len(key) == 0 || !slices.Contains(salvagedTables, table(key[0])) && !bytes.HasPrefix(key, getBaseIndexPrefix()) {
		return nil
	}
	if sequence >= s.pending[string(key)].sequence {
		s.pending[string(key)] = salvagedRow{sequence, mutation.IsDeletion, bytes.Clone(mutation.Value)}
	}
	if len(s.pending) < indexChunkSize {
		return nil
	}
	return s.flushPending()
}

func (s *Salvage) flushPending() error {
	defer clear(s.pending)
	return s.rows.Update(func(reader kv.Reader, batch *kv.Batch) {
		for key, row := range s.pending {
			if stored, _ := getSalvagedRow(reader, []byte(key)); row.sequence >= stored.sequence {
				batch.Set(salvageTable.newKey([]byte(key)), codec.Encode(&row))
			}
		}
	})
}

// salvagedItem is an item of the new catalog.
type salvagedItem struct {
	serial    uint64
	multihash []byte
}

// WriteCatalog adds the state, the items, their groups and the unsent withdrawals to target, an empty database.
func (s *Salvage) WriteCatalog(target kv.Database) error {
	catalog, err := OpenCatalog(target)
	if err != nil {
		return err
	}
	if err := s.flushPending(); err != nil {
		return err
	}
	return s.rows.View(func(reader kv.Reader) {
		if row, exists := getSalvagedRow(reader, stateTable.newKey()); exists && !row.isDeletion {
			reader.Fail(catalog.SaveState(row.value))
		}
		copySalvagedRows(reader, []table{itemTable, positionIndexTable}, func(reader kv.Reader, key []byte, row salvagedRow) []salvagedItem {
			if item, isKept := findSalvagedItem(reader, key, row); isKept {
				return []salvagedItem{item}
			}
			return nil
		}, catalog.addSalvagedItems)
		copySalvagedRows(reader, []table{membershipTable, groupItemTable}, findSalvagedMemberships, catalog.addSalvagedMemberships)
		copySalvagedRows(reader, []table{pendingWithdrawalTable, withdrawalTable, requestTable}, func(_ kv.Reader, key []byte, row salvagedRow) []kv.Mutation {
			return []kv.Mutation{{Key: bytes.Clone(key), Value: bytes.Clone(row.value)}}
		}, func(mutations []kv.Mutation) error {
			return target.Update(func(_ kv.Reader, batch *kv.Batch) { *batch = append(*batch, mutations...) })
		})
	})
}

// copySalvagedRows converts each row of tables that is no deletion, and writes the results in chunks.
func copySalvagedRows[T any](reader kv.Reader, tables []table, convert func(kv.Reader, []byte, salvagedRow) []T, write func([]T) error) {
	var chunk []T
	for _, source := range tables {
		for key, data := range kv.ScanPrefix(reader, salvageTable.newKey(source.newKey())) {
			var row salvagedRow
			if !decodeRow(reader, key, data, &row) || row.isDeletion {
				continue
			}
			if chunk = append(chunk, convert(reader, key[1:], row)...); len(chunk) >= indexChunkSize {
				reader.Fail(write(chunk))
				chunk = nil
			}
		}
	}
	reader.Fail(write(chunk))
}

// findSalvagedItem returns the item of a row of itemTable, unless a later row of the index
// contradicts it, or that of a row of the index whose row of itemTable is lost.
func findSalvagedItem(reader kv.Reader, key []byte, row salvagedRow) (item salvagedItem, isKept bool) {
	if table(key[0]) == itemTable {
		item = salvagedItem{decodeNumberKey(reader, key), row.value}
		indexRow, exists := getSalvagedRow(reader, newPositionKey(baseScheme, item.multihash))
		if indexSerial, _ := binary.Uvarint(indexRow.value); exists && !indexRow.isDeletion {
			return item, indexSerial <= item.serial
		}
		return item, indexRow.sequence <= row.sequence
	}
	if len(key) < multihashStart {
		return item, false
	}
	item.serial, _ = binary.Uvarint(row.value)
	item.multihash = bytes.Clone(key[multihashStart:])
	_, exists := getSalvagedRow(reader, newItemKey(item.serial))
	return item, !exists
}

// addSalvagedItems keeps the serial of each item. Of those with one multihash it adds the first.
func (c *Catalog) addSalvagedItems(items []salvagedItem) error {
	multihashes := make([][]byte, len(items))
	for i := range items {
		multihashes[i] = items[i].multihash
	}
	list := newKeyList(multihashes)
	_, err := c.updateCounted(func(reader kv.Reader, batch *kv.Batch) (addedCount int) {
		serials, firstIndexes := list.findSerials(reader)
		bitmaps := serialEditor{}
		for i, item := range items {
			if serials[i] == 0 && firstIndexes[i] == i {
				batch.Set(newItemKey(item.serial), item.multihash)
				setCounter(batch, list.keys[i], item.serial)
				bitmaps.setPresence(reader, item.serial, true)
				addedCount++
			}
		}
		bitmaps.writeRows(batch)
		return addedCount
	})
	return err
}
