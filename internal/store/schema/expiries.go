package schema

import (
	"math"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// ScanExpiries implements summary.Source.
func (r *Records) ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error {
	lower, upper, isExact := newKeyBounds(entryTable.newKey(), bounds, sharedIDSize)
	return r.view(func(leases *leaseReader) {
		var whole record.ID
		leases.scanEntries(lower, upper, math.MinInt64, func(id *entryID, lease *record.Lease, _ entryValue) bool {
			whole = id.expand(lease.Provider)
			return !isExact && !bounds.Contains(whole) || visit(&whole, lease.Expiry)
		})
	})
}

// ReadExpiries implements summary.Source.
func (r *Records) ReadExpiries(ids []record.ID, visit func(index int, expiry int64)) error {
	return r.view(func(leases *leaseReader) {
		for i := range ids {
			if lease := leases.findLease(new(newEntryID(keyspace.Position(ids[i][:]), ids[i].GetClaimID()))); lease != nil {
				visit(i, lease.Expiry)
			}
		}
	})
}

// ScanProviderIDs implements summary.Source.
func (r *Records) ScanProviderIDs(provider identity.PeerID, bounds record.Range, visit func(*record.ID) bool) error {
	query := index.Query{Last: math.MaxUint64, MinExpiry: math.MinInt64, MaxExpiry: math.MaxInt64, Provider: new(record.NewProviderKey(provider))}
	return r.database.View(func(reader kv.Reader) {
		r.indexed.index.Scan(query, func(entries []store.IndexEntry) bool {
			return findEntryRows(reader, entries, func(_ *store.IndexEntry, id *entryID, _ entryValue) bool {
				whole := id.expand(provider)
				return !bounds.Contains(whole) || visit(&whole)
			})
		})
	})
}
