package schema

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// pendingWithdrawalRow is a row of pendingWithdrawalTable, whose key has the serial.
type pendingWithdrawalRow store.PendingWithdrawal

func (row *pendingWithdrawalRow) Code(c *codec.Codec) {
	codec.Uint(c, &row.NextSerial)
	codec.Bytes(c, &row.Multihash, record.MaxMultihashLength)
}

func newPendingWithdrawalKey(serial uint64) []byte {
	return pendingWithdrawalTable.newKey(encodeKeyPart(serial))
}

func setPendingWithdrawal(batch *kv.Batch, withdrawal store.PendingWithdrawal) {
	batch.Set(newPendingWithdrawalKey(withdrawal.Serial), codec.Append(nil, (*pendingWithdrawalRow)(&withdrawal)))
}

// RemoveAndWithdraw implements store.Catalog.
func (c *Catalog) RemoveAndWithdraw(multihashes [][]byte, nextSerial uint64) (int, error) {
	return group{c, scope{isAll: true}}.RemoveAndWithdraw(multihashes, nextSerial)
}

// ListPendingWithdrawals implements store.Catalog.
func (c *Catalog) ListPendingWithdrawals(minSerial uint64, maxCount int) (withdrawals []store.PendingWithdrawal, err error) {
	err = c.database.View(func(reader kv.Reader) {
		for key, data := range reader.Scan(newPendingWithdrawalKey(minSerial), kv.GetPrefixEnd(pendingWithdrawalTable.newKey())) {
			var row pendingWithdrawalRow
			if row.Serial = decodeNumberKey(reader, key); len(withdrawals) == maxCount || !decodeRow(reader, key, bytes.Clone(data), &row) {
				return
			}
			withdrawals = append(withdrawals, store.PendingWithdrawal(row))
		}
	})
	return withdrawals, err
}

// UpdatePendingWithdrawals implements store.Catalog.
func (c *Catalog) UpdatePendingWithdrawals(confirmed, added []store.PendingWithdrawal) (difference int, err error) {
	err = c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		difference = 0
		for _, withdrawal := range confirmed {
			key := newPendingWithdrawalKey(withdrawal.Serial)
			if _, exists := reader.Get(key); exists {
				batch.Delete(key)
				difference--
			}
		}
		for _, withdrawal := range added {
			if _, exists := reader.Get(newPendingWithdrawalKey(withdrawal.Serial)); !exists {
				setPendingWithdrawal(batch, withdrawal)
				difference++
			}
		}
	})
	return difference, err
}
