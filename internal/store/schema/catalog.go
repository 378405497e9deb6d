package schema

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Catalog implements store.Catalog. It numbers its items in the order of their
// addition. No two items may have the same serial.
type Catalog struct{ base }

var _ store.Catalog = (*Catalog)(nil)

// OpenCatalog returns the catalog in database. It reads one row. The functions
// that the catalog passes to database.Update may be run more than once.
func OpenCatalog(database kv.Database) (*Catalog, error) {
	c := &Catalog{}
	return c, c.open(database)
}

type itemRow store.Provided

func (row *itemRow) Code(c *codec.Codec) {
	codec.Bytes(c, &row.Multihash, record.MaxMultihashLength)
	row.Claim.Code(c)
}

func newItemKey(number uint64) []byte { return itemTable.newKey(encodeKeyPart(number)) }

// findItem returns the item of multihash and its number, or nil.
func findItem(reader kv.Reader, multihash []byte) (*itemRow, uint64) {
	if number := getCounter(reader, multihashTable.newKey(multihash)); number > 0 {
		if row := new(itemRow); getRow(reader, newItemKey(number), row) {
			return row, number
		}
	}
	return nil, 0
}

// Get implements store.Catalog.
func (c *Catalog) Get(multihashes [][]byte) ([]*record.Claim, error) {
	claims := make([]*record.Claim, len(multihashes))
	err := c.database.View(func(reader kv.Reader) {
		for i, multihash := range multihashes {
			if row, _ := findItem(reader, multihash); row != nil {
				claims[i] = &row.Claim
			}
		}
	})
	return claims, err
}

// Add implements store.Catalog. It skips an item whose multihash is present.
func (c *Catalog) Add(items []store.Provided, state []byte) error {
	for _, item := range items {
		if err := checkMultihash(item.Multihash); err != nil {
			return err
		}
	}
	// Ascending keys are faster to look up and to insert.
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b store.Provided) int { return bytes.Compare(a.Multihash, b.Multihash) })
	items = slices.CompactFunc(items, func(a, b store.Provided) bool { return bytes.Equal(a.Multihash, b.Multihash) })
	_, err := c.updateCounted(func(reader kv.Reader, batch *kv.Batch) (addedCount int) {
		number, serials := getCounter(reader, lastItemTable.newKey()), serialEditor{}
		for _, item := range items {
			key := multihashTable.newKey(item.Multihash)
			if _, exists := reader.Get(key); exists {
				continue
			}
			addedCount++
			number++
			setCounter(batch, key, number)
			batch.Set(newItemKey(number), codec.Encode((*itemRow)(&item)))
			serials.setPresence(reader, item.Claim.Serial, true)
		}
		setCounter(batch, lastItemTable.newKey(), number)
		serials.writeRows(batch)
		setState(batch, state)
		return addedCount
	})
	return err
}

// checkMultihash refuses an item that would not decode again.
func checkMultihash(multihash []byte) error {
	if len(multihash) > record.MaxMultihashLength {
		return fmt.Errorf("multihash has %d bytes, expected at most %d", len(multihash), record.MaxMultihashLength)
	}
	return nil
}

// Remove implements store.Catalog.
func (c *Catalog) Remove(multihashes [][]byte) (int, error) {
	difference, err := c.updateCounted(func(reader kv.Reader, batch *kv.Batch) int {
		cursors, serials, isRemoved := getCursors(reader), serialEditor{}, map[uint64]bool{}
		for _, multihash := range multihashes {
			row, number := findItem(reader, multihash)
			if row == nil || isRemoved[number] {
				continue
			}
			isRemoved[number] = true
			batch.Delete(multihashTable.newKey(multihash))
			batch.Delete(newItemKey(number))
			serials.setPresence(reader, row.Claim.Serial, false)
			cursors.recordRemoval(batch, multihash, number)
		}
		serials.writeRows(batch)
		return -len(isRemoved)
	})
	return -difference, err
}
