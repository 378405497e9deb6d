package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// newWithdrawalKey returns the key of a row of withdrawalTable, whose value is the multihash.
func newWithdrawalKey(expiry int64, serial uint64) []byte {
	return withdrawalTable.newKey(encodeKeyPart(uint64(expiry)), encodeKeyPart(serial))
}

// ListWithdrawn implements store.Catalog.
func (c *Catalog) ListWithdrawn(minExpiry int64, minSerial uint64, maxCount int) (items []store.Provided, expiry int64, err error) {
	lower := newWithdrawalKey(minExpiry, minSerial)
	err = c.database.View(func(reader kv.Reader) {
		for key, multihash := range reader.Scan(lower, kv.GetPrefixEnd(withdrawalTable.newKey())) {
			if !checkKeySize(reader, key, len(lower)) {
				return
			}
			rowExpiry := int64(binary.BigEndian.Uint64(key[1:]))
			if len(items) == maxCount || len(items) > 0 && rowExpiry != expiry {
				return
			}
			items, expiry = append(items, store.Provided{Multihash: bytes.Clone(multihash), Serial: binary.BigEndian.Uint64(key[9:])}), rowExpiry
		}
	})
	return items, expiry, err
}

// DeleteWithdrawn implements store.Catalog.
func (c *Catalog) DeleteWithdrawn(expiry int64, items []store.Provided) error {
	return c.database.Update(func(_ kv.Reader, batch *kv.Batch) {
		for _, item := range items {
			batch.Delete(newWithdrawalKey(expiry, item.Serial))
		}
	})
}
