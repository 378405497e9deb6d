package schema

import (
	"bytes"
	"iter"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
)

// FindWithdrawals implements store.Records. It reads each lease once if claims ascend.
func (r *Records) FindWithdrawals(claims []record.ClaimID, maxCount int) (withdrawals []*record.Lease, err error) {
	isListed := map[record.LeaseID]bool{}
	err = r.viewWithoutWaiting(func(leases *leaseReader) {
		for index := 0; index < len(claims) && len(withdrawals) < maxCount; index++ {
			lease, _ := leases.findInRows(record.NewProviderKey(claims[index].Provider), claims[index].Serial)
			if lease != nil && lease.IsWithdrawal && !isListed[lease.ID()] {
				withdrawals, isListed[lease.ID()] = append(withdrawals, &lease.Lease), true
			}
		}
	})
	return withdrawals, err
}

// maxWithdrawnScanCount is the consecutive withdrawn rows of a position after which a scan seeks past the others.
const maxWithdrawnScanCount = 256

// entryRow is valid only during its visit. lease is nil if the entry has none.
type entryRow struct {
	key, data []byte
	id        entryID
	lease     *record.Lease
}

// scanSkippingWithdrawn yields the entry rows from the key lower to below upper. After maxWithdrawnScanCount
// consecutive withdrawn ones, it goes on at the key that skip returns for the last of them, unless that is nil.
func (l *leaseReader) scanSkippingWithdrawn(lower, upper []byte, skip func(entryID) []byte) iter.Seq[entryRow] {
	return func(yield func(entryRow) bool) {
		for next := lower; next != nil && bytes.Compare(next, upper) < 0; {
			var position keyspace.Position
			start, withdrawnCount := next, 0
			next = nil
			for key, data := range l.Scan(start, upper) {
				row := entryRow{key: key, data: data, id: parseEntryKey(key)}
				if row.lease = l.findLease(&row.id); !yield(row) {
					return
				}
				if row.lease == nil || !row.lease.IsWithdrawal || row.id.getPosition() != position {
					position, withdrawnCount = row.id.getPosition(), 0
				}
				if withdrawnCount++; withdrawnCount > maxWithdrawnScanCount && checkKeySize(l.Reader, key, entryKeySize) {
					if next = skip(row.id); next != nil {
						break
					}
				}
			}
		}
	}
}

// skipWithdrawn is findKeyAfterWithdrawn for a view. It returns nil while the index is pending.
func (l *leaseReader) skipWithdrawn(id entryID) []byte {
	if l.index == nil {
		return nil
	}
	return findKeyAfterWithdrawn(l.index, id)
}

// findKeyAfterWithdrawn returns a key above that of id, such that x has only withdrawn entries between them.
func findKeyAfterWithdrawn(x *index.Index, id entryID) []byte {
	if next, exists := x.SkipWithdrawn(id.getIndexKey()); exists {
		return newEntryKeyAt(id.getPosition(), next)
	}
	return newPositionEnd(id.getPosition())
}

func newEntryKeyAt(position keyspace.Position, key index.Key) []byte {
	return entryTable.newKey(position[:], key.Provider[:], encodeKeyPart(key.Serial))
}

// skipWithdrawn is findKeyAfterWithdrawn for an update. It skips no entry that a pending update adds.
func (t *transaction) skipWithdrawn(id entryID) []byte {
	key, next := id.getIndexKey(), findKeyAfterWithdrawn(t.committed, id)
	for _, change := range t.pending {
		for _, added := range change.Additions {
			if added.Offset != key.Offset || added.Provider != key.Provider || added.Serial <= key.Serial {
				continue
			}
			if addedKey := newEntryKeyAt(id.getPosition(), added.Key); bytes.Compare(addedKey, next) < 0 {
				next = addedKey
			}
		}
	}
	return next
}

// withdrawnRecords collects the withdrawn records of one page.
type withdrawnRecords struct {
	// records has those that were withdrawn last, which a replica is likeliest to have missed.
	records []record.Record
}

func (w *withdrawnRecords) add(position keyspace.Position, withdrawal *record.Lease) {
	added := record.Record{Position: position, Lease: withdrawal}
	if len(w.records) < record.MaxPageWithdrawalCount {
		w.records = append(w.records, added)
		return
	}
	earliest := &w.records[0]
	for i := range w.records {
		if earliest.Lease.Outlasts(w.records[i].Lease) {
			earliest = &w.records[i]
		}
	}
	if withdrawal.Outlasts(earliest.Lease) {
		*earliest = added
	}
}
