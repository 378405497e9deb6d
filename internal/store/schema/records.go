package schema

import (
	"fmt"
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/summary"
)

// Records implements store.Records. Every entry has a stored lease, unless its
// serial lies in its provider's row of orphanTable.
type Records struct {
	base
	quota      store.Quota
	leaseCache leaseCache
	rankings   rankingCache
	summaries  *summary.Index
	// expireMutex keeps one Expire from deleting a row of orphanTable that another has set.
	expireMutex sync.Mutex
}

var _ store.Records = (*Records)(nil)

// OpenRecords returns the records in database. It reads one row.
func OpenRecords(database kv.Database, quota store.Quota) (*Records, error) {
	r := &Records{quota: quota}
	r.summaries = summary.NewIndex(r)
	return r, r.open(database)
}

// scanRecords visits the records in bounds that expire after cutoff.
func (l *leaseReader) scanRecords(bounds record.Range, cutoff int64, visit func(*record.ID, *record.Lease, entryValue) bool) {
	var id record.ID
	for key, data := range scanEntries(l.Reader, bounds) {
		id = parseEntryKey(key)
		if lease := l.findLease(&id); lease != nil && lease.Expiry > cutoff {
			if value, isValid := parseEntryValue(l.Reader, key, data); !isValid || !visit(&id, lease, value) {
				return
			}
		}
	}
}

// Scan implements store.Records.
func (r *Records) Scan(bounds record.Range, cutoff int64, visit func(*record.Record) bool) error {
	return r.view(func(leases *leaseReader) {
		leases.scanRecords(bounds, cutoff, func(id *record.ID, lease *record.Lease, value entryValue) bool {
			return visit(value.newRetainedRecord(id, lease))
		})
	})
}

// ScanExpiries implements summary.Source.
func (r *Records) ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error {
	return r.view(func(leases *leaseReader) {
		leases.scanRecords(bounds, -1, func(id *record.ID, lease *record.Lease, _ entryValue) bool { return visit(id, lease.Expiry) })
	})
}

// ScanProviderIDs implements store.Records.
func (r *Records) ScanProviderIDs(provider identity.PeerID, bounds record.Range, visit func(*record.ID) bool) error {
	return r.database.View(func(reader kv.Reader) { scanIndex(reader, provider, bounds)(visit) })
}

// ScanProvider implements store.Records.
func (r *Records) ScanProvider(provider identity.PeerID, bounds record.Range, cutoff int64, visit func(*record.Record) bool) error {
	return r.view(func(leases *leaseReader) {
		for id := range scanIndex(leases.Reader, provider, bounds) {
			lease := leases.findLease(id)
			if lease == nil || lease.Expiry <= cutoff {
				continue
			}
			key := appendEntryKey(nil, id)
			if data, exists := leases.Get(key); !exists {
				leases.Fail(fmt.Errorf("stored row %x is corrupt: it indexes no entry", appendIndexKey(nil, id)))
			} else if value, isValid := parseEntryValue(leases.Reader, key, data); !isValid || !visit(value.newRetainedRecord(id, lease)) {
				return
			}
		}
	})
}

// Summarize implements store.Records.
func (r *Records) Summarize(keys keyspace.Set, bounds record.Range, cutoff int64) (record.Summary, error) {
	return r.summaries.Summarize(keys, bounds, cutoff)
}

// ListItems implements store.Records.
func (r *Records) ListItems(keys keyspace.Set, bounds record.Range, cutoff int64, maxCount int) ([]record.Item, error) {
	return r.summaries.ListItems(keys, bounds, cutoff, maxCount)
}
