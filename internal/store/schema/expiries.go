package schema

import (
	"bytes"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/summary"
)

// expiryBatchSize is the entries after which a summary stops a scan, so none is read in vain.
const expiryBatchSize = summary.MaxScanSize + 1

// expiryBatch finds the leases of entries in the order of the lease rows. In the order
// of positions, each entry would read another block of them.
type expiryBatch struct {
	ids     []entryID
	matches []leaseMatch
	// missIndexes has the indexes of the ids whose row is not cached.
	missIndexes []int32
}

var expiryBatches = sync.Pool{New: func() any { return &expiryBatch{} }}

// findExpiries sets matches.
func (b *expiryBatch) findExpiries(leases *leaseReader) {
	b.matches, b.missIndexes = slices.Grow(b.matches[:0], len(b.ids))[:len(b.ids)], b.missIndexes[:0]
	for i := range b.ids {
		if row := leases.cache.get(b.ids[i].getProvider(), b.ids[i].getSerial()); row != nil {
			b.matches[i] = newLeaseMatch(row.find(b.ids[i].getSerial()))
		} else {
			b.missIndexes = append(b.missIndexes, int32(i))
		}
	}
	slices.SortFunc(b.missIndexes, func(i, j int32) int { return bytes.Compare(b.ids[i][positionSize:], b.ids[j][positionSize:]) })
	for _, i := range b.missIndexes {
		b.matches[i] = leases.findExpiry(&b.ids[i])
	}
}

// ScanExpiries implements summary.Source.
func (r *Records) ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error {
	lower, upper, isExact := newKeyBounds(entryTable.newKey(), bounds, sharedIDSize)
	return r.view(func(leases *leaseReader) {
		batch, _ := expiryBatches.Get().(*expiryBatch)
		defer expiryBatches.Put(batch)
		batch.ids = batch.ids[:0]
		var whole record.ID
		visitBatch := func() (isContinued bool) {
			batch.findExpiries(leases)
			for i := range batch.ids {
				match := &batch.matches[i]
				whole = batch.ids[i].expand(match.provider)
				if match.exists && (isExact || bounds.Contains(whole)) && !visit(&whole, match.expiry) {
					return false
				}
			}
			batch.ids = batch.ids[:0]
			return true
		}
		for key, data := range leases.Scan(lower, upper) {
			if _, isValid := parseEntryValue(leases.Reader, key, data); !isValid {
				return
			}
			if batch.ids = append(batch.ids, parseEntryKey(key)); len(batch.ids) == expiryBatchSize && !visitBatch() {
				return
			}
		}
		visitBatch()
	})
}

// ReadExpiries implements summary.Source.
func (r *Records) ReadExpiries(ids []record.ID, visit func(index int, expiry int64)) error {
	return r.view(func(leases *leaseReader) {
		batch, _ := expiryBatches.Get().(*expiryBatch)
		defer expiryBatches.Put(batch)
		for first := 0; first < len(ids); first += expiryBatchSize {
			batch.ids = batch.ids[:0]
			for i := first; i < min(len(ids), first+expiryBatchSize); i++ {
				batch.ids = append(batch.ids, newEntryID(keyspace.Position(ids[i][:]), ids[i].GetClaimID()))
			}
			batch.findExpiries(leases)
			for i := range batch.matches {
				if batch.matches[i].exists {
					visit(first+i, batch.matches[i].expiry)
				}
			}
		}
	})
}
