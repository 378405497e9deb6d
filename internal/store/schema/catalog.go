package schema

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// baseScheme is known to all software, so its index is always current and also
// finds an item by multihash.
var baseScheme record.Scheme = v1.Scheme{}

// Catalog implements store.Catalog.
type Catalog struct{ base }

var _ store.Catalog = (*Catalog)(nil)

// OpenCatalog returns the catalog in database. It reads one row. The functions
// that the catalog passes to database.Update may be run more than once.
func OpenCatalog(database kv.Database) (*Catalog, error) {
	c := &Catalog{}
	return c, c.open(database)
}

func newItemKey(serial uint64) []byte { return itemTable.newKey(encodeKeyPart(serial)) }

// keyList is the base index keys of some multihashes.
type keyList struct {
	keys [][]byte
	// order is the indexes of keys by ascending key, which is faster to look up
	// and to insert. Of equal keys the first comes first.
	order []int
}

func newKeyList(multihashes [][]byte) keyList {
	list := keyList{make([][]byte, len(multihashes)), make([]int, len(multihashes))}
	for i, multihash := range multihashes {
		list.keys[i], list.order[i] = newPositionKey(baseScheme, multihash), i
	}
	slices.SortFunc(list.order, func(a, b int) int {
		if order := bytes.Compare(list.keys[a], list.keys[b]); order != 0 {
			return order
		}
		return a - b
	})
	return list
}

// findSerials returns the serial of each key, or 0, and the index of its first occurrence.
func (list keyList) findSerials(reader kv.Reader) (serials []uint64, firstIndexes []int) {
	serials, firstIndexes = make([]uint64, len(list.keys)), make([]int, len(list.keys))
	for rank, i := range list.order {
		if previous := list.order[max(rank-1, 0)]; rank > 0 && bytes.Equal(list.keys[previous], list.keys[i]) {
			serials[i], firstIndexes[i] = serials[previous], firstIndexes[previous]
		} else {
			serials[i], firstIndexes[i] = getCounter(reader, list.keys[i]), i
		}
	}
	return serials, firstIndexes
}

// Get implements store.Catalog.
func (c *Catalog) Get(multihashes [][]byte) (serials []uint64, err error) {
	list := newKeyList(multihashes)
	err = c.database.View(func(reader kv.Reader) { serials, _ = list.findSerials(reader) })
	return serials, err
}

// Add implements store.Catalog. Serials follow the order of multihashes, so that
// withdrawing the oldest content leaves no gaps.
func (c *Catalog) Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error) {
	return c.addItems("", multihashes, firstSerial, state)
}

func (c *Catalog) addItems(groupName string, multihashes [][]byte, firstSerial uint64, state []byte) (serials []uint64, err error) {
	for _, multihash := range multihashes {
		if len(multihash) > record.MaxMultihashLength {
			return nil, fmt.Errorf("multihash has %d bytes, expected at most %d", len(multihash), record.MaxMultihashLength)
		}
	}
	list := newKeyList(multihashes)
	_, err = c.updateCounted(func(reader kv.Reader, batch *kv.Batch) int {
		var firstIndexes []int
		serials, firstIndexes = list.findSerials(reader)
		next, bitmaps, groups := firstSerial, serialEditor{}, newGroupEditor(reader, batch, serials)
		for i, multihash := range multihashes {
			if serials[i] = serials[firstIndexes[i]]; serials[i] == 0 {
				serials[i] = next
				next++
				batch.Set(newItemKey(serials[i]), bytes.Clone(multihash))
				bitmaps.setPresence(reader, serials[i], true)
			}
			if firstIndexes[i] == i {
				groups.addItem(serials[i], groupName, serials[i] >= firstSerial)
			}
		}
		for _, i := range list.order {
			if firstIndexes[i] == i && serials[i] >= firstSerial {
				setCounter(batch, list.keys[i], serials[i])
			}
		}
		bitmaps.writeRows(batch)
		groups.writeSizes()
		setState(batch, state)
		return int(next - firstSerial)
	})
	return serials, err
}

// Remove implements store.Catalog.
func (c *Catalog) Remove(multihashes [][]byte) (int, error) { return c.Withdraw(multihashes, 0) }

// Withdraw implements store.Catalog.
func (c *Catalog) Withdraw(multihashes [][]byte, expiry int64) (int, error) {
	return group{c, scope{isAll: true}}.Withdraw(multihashes, expiry)
}

// removeItems runs onItem for each removed item, within the update.
func (c *Catalog) removeItems(s scope, multihashes [][]byte, onItem func(*kv.Batch, store.Provided)) (int, error) {
	list := newKeyList(multihashes)
	difference, err := c.updateCounted(func(reader kv.Reader, batch *kv.Batch) (difference int) {
		serials, firstIndexes := list.findSerials(reader)
		cursors, bitmaps, groups := getCursors(reader, cursorTable), serialEditor{}, newGroupEditor(reader, batch, serials)
		hasConversions := false
		for range kv.ScanPrefix(reader, conversionTable.newKey()) {
			hasConversions = true
			break
		}
		for i, serial := range serials {
			if serial != 0 && firstIndexes[i] == i && groups.removeItem(serial, s) {
				difference--
				batch.Delete(list.keys[i])
				batch.Delete(newItemKey(serial))
				bitmaps.setPresence(reader, serial, false)
				cursors.recordRemoval(batch, multihashes[i], serial)
				if hasConversions {
					removeConversions(reader, batch, serial)
				}
				onItem(batch, store.Provided{Multihash: multihashes[i], Serial: serial})
			}
		}
		bitmaps.writeRows(batch)
		groups.writeSizes()
		return difference
	})
	return -difference, err
}
