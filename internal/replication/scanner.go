package replication

import (
	"bytes"
	"sort"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// seekThreshold is the run of unselected records after which a seek is cheaper
// than reading on.
const seekThreshold = 32

// scanner visits a set of records within bounds in ascending order of ID, until
// visit returns false. It may block.
type scanner func(bounds record.Range, visit func(*record.Record) bool) error

// newSliceScanner scans records, which must be in ascending order of ID.
func newSliceScanner(records []record.Record) scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		first := sort.Search(len(records), func(i int) bool {
			id := records[i].ID()
			return bytes.Compare(id[:], bounds.Lower) >= 0
		})
		for i := first; i < len(records) && bounds.Contains(records[i].ID()); i++ {
			if !visit(&records[i]) {
				break
			}
		}
		return nil
	}
}

// newStoreScanner scans the stored records in keys that expire after cutoff.
func newStoreScanner(records store.Records, keys keyspace.Set, cutoff int64) scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		for hasMore := !keys.IsEmpty(); hasMore; {
			hasMore = false
			missCount := 0
			err := records.Scan(bounds, cutoff, func(r *record.Record) bool {
				if keys.Contains(r.Position) {
					missCount = 0
					return visit(r)
				}
				if missCount++; missCount < seekThreshold {
					return true
				}
				next, exists := keys.FindNext(r.Position)
				bounds.Lower, hasMore = next[:], exists && bounds.Contains(record.NewID(next, record.ClaimID{}))
				return false
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// newRenewalScanner scans the stored records in keys that leases, all of one
// provider, cover.
func newRenewalScanner(records store.Records, keys keyspace.Set, cutoff int64, leases []*record.Lease) scanner {
	return func(bounds record.Range, visit func(*record.Record) bool) error {
		return records.ScanProvider(leases[0].Provider, bounds, cutoff, func(r *record.Record) bool {
			return !keys.Contains(r.Position) || record.FindLease(leases, r.Entry.Claim.ClaimID) == nil || visit(r)
		})
	}
}
