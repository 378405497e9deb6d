package schema

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Summarize implements store.Records.
func (r *Records) Summarize(keys keyspace.Set, bounds record.Range, cutoff int64) (record.Summary, error) {
	return r.summaries.Summarize(keys, bounds, cutoff)
}

// ListItems implements store.Records.
func (r *Records) ListItems(keys keyspace.Set, bounds record.Range, cutoff int64, maxCount int) ([]record.Item, error) {
	return r.summaries.ListItems(keys, bounds, cutoff, maxCount)
}

// ScanExpiries implements summary.Source.
func (r *Records) ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error {
	return r.database.View(func(reader kv.Reader) {
		leases := r.newLeaseReader(reader)
		var id record.ID
		for key := range scanEntries(reader, bounds) {
			id = parseEntryKey(key)
			if lease := leases.findLease(getClaimID(&id)); lease != nil && !visit(&id, lease.Expiry) {
				return
			}
		}
	})
}
