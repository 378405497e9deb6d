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
	var progress *withdrawalProgress
	if row.IsUrgent || row.Confirmed != 0 || row.Expiry != 0 {
		progress = (*withdrawalProgress)(row)
	}
	if codec.Extension(c, progressExtension, &progress); c.IsDecoding() && progress != nil {
		row.IsUrgent, row.Confirmed, row.Expiry = progress.IsUrgent, progress.Confirmed, progress.Expiry
	}
}

// progressExtension is the codec.Extension of a pendingWithdrawalRow that has its withdrawalProgress.
const progressExtension = 0

// withdrawalProgress codes the fields that a bulk withdrawal lacks before its first attempt.
type withdrawalProgress store.PendingWithdrawal

func (progress *withdrawalProgress) Code(c *codec.Codec) {
	c.Flags(&progress.IsUrgent)
	progress.Confirmed.Code(c)
	codec.Uint(c, &progress.Expiry)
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

// GetPendingWithdrawals implements store.Catalog.
func (c *Catalog) GetPendingWithdrawals(serials []uint64) (withdrawals []store.PendingWithdrawal, err error) {
	err = c.database.View(func(reader kv.Reader) {
		for _, serial := range serials {
			key, row := newPendingWithdrawalKey(serial), pendingWithdrawalRow{Provided: store.Provided{Serial: serial}}
			if data, exists := reader.Get(key); exists && decodeRow(reader, key, bytes.Clone(data), &row) {
				withdrawals = append(withdrawals, store.PendingWithdrawal(row))
			}
		}
	})
	return withdrawals, err
}

// UpdatePendingWithdrawals implements store.Catalog.
func (c *Catalog) UpdatePendingWithdrawals(update store.WithdrawalUpdate) (difference int, err error) {
	err = c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		isPending := func(serial uint64) bool {
			_, exists := reader.Get(newPendingWithdrawalKey(serial))
			return exists
		}
		difference = 0
		for _, serial := range update.Ended {
			if isPending(serial) {
				batch.Delete(newPendingWithdrawalKey(serial))
				difference--
			}
		}
		for _, withdrawal := range update.Changed {
			if isPending(withdrawal.Serial) {
				setPendingWithdrawal(batch, withdrawal)
			}
		}
		for _, withdrawal := range update.Added {
			if !isPending(withdrawal.Serial) {
				setPendingWithdrawal(batch, withdrawal)
				difference++
			}
		}
	})
	return difference, err
}
