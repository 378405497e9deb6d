package schema

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/summary"
)

// Records implements store.Records. Every entry has a stored lease, unless its
// provider's row has hasOrphans set.
type Records struct {
	base
	quota      store.Quota
	leaseCache leaseCache
	summaries  *summary.Index
	// expireMutex keeps one Expire from clearing a hasOrphans that another has set.
	expireMutex sync.Mutex
}

var _ store.Records = (*Records)(nil)

// OpenRecords returns the records in database. It reads one row.
func OpenRecords(database kv.Database, quota store.Quota) (*Records, error) {
	r := &Records{quota: quota}
	r.summaries = summary.NewIndex(r)
	return r, r.open(database)
}

// encodedEntry is an entry that is prepared outside the update that writes it.
type encodedEntry struct {
	id         record.ID
	key, value []byte
}

// encodeEntries returns the first entry of each ID, in ascending order.
func encodeEntries(writer identity.PeerID, records []record.Record) []*encodedEntry {
	entries := make([]*encodedEntry, len(records))
	row, buffer := entryRow{writer: writer}, []byte(nil)
	for i := range records {
		id := records[i].ID()
		row.Record = records[i]
		buffer = codec.Append(buffer[:0], &row)
		entries[i] = &encodedEntry{id: id, key: newEntryKey(&id), value: bytes.Clone(buffer)}
	}
	slices.SortStableFunc(entries, func(a, b *encodedEntry) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(entries, func(a, b *encodedEntry) bool { return a.id == b.id })
}

// Put implements store.Records. It fails, and writes nothing, if no lease
// covers one of the new entries.
func (r *Records) Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error) {
	entries, leaseGroups := encodeEntries(writer, records), groupLeases(records, leases)
	changed := &summary.Change{Positions: make([]keyspace.Position, len(records))}
	for i := range records {
		changed.Positions[i] = records[i].Position
	}
	defer r.summaries.BeginChange(changed)()
	var quotaErr error
	addedCount, err := r.updateCounted(func(reader kv.Reader, batch *kv.Batch) int {
		stored := r.newLeaseReader(reader)
		for provider, group := range leaseGroups {
			state := stored.getState(provider)
			for _, lease := range group {
				if state.hasOrphans || state.leases.isChangedBy(lease) {
					r.summaries.AddRenewal(changed, lease.Lease)
				}
			}
			leases, difference := state.leases.add(group)
			stored.setState(batch, provider, providerState{leases, state.hasOrphans}, difference)
		}
		added := slices.DeleteFunc(slices.Clone(entries), func(entry *encodedEntry) bool {
			_, exists := reader.Get(entry.key)
			return exists
		})
		if quotaErr = r.checkQuota(reader, writer, len(added)); quotaErr != nil {
			return 0
		}
		*batch = slices.Grow(*batch, 2*len(added)+2)
		for _, entry := range added {
			if claim := getClaimID(&entry.id); stored.findLease(claim) == nil {
				reader.Fail(fmt.Errorf("claim %d of provider %s has no lease", claim.Serial, claim.Provider))
			}
			batch.Set(entry.key, entry.value)
		}
		for _, entry := range added { // a backend inserts neighbouring keys faster
			batch.Set(newIndexKey(&entry.id), nil)
		}
		addToCounter(reader, batch, writerTable.newKey(writer[:]), len(added))
		return len(added)
	})
	if err != nil {
		return 0, err
	}
	return addedCount, quotaErr
}

func (r *Records) checkQuota(reader kv.Reader, writer identity.PeerID, addedCount int) error {
	isExceeded := func(key []byte, limit int) bool {
		return addedCount > 0 && limit > 0 && int(getCounter(reader, key))+addedCount > limit
	}
	switch {
	case isExceeded(countTable.newKey(), r.quota.MaxEntries):
		return fmt.Errorf("%w: %d new entries exceed the limit of %d entries", store.ErrQuota, addedCount, r.quota.MaxEntries)
	case isExceeded(writerTable.newKey(writer[:]), r.quota.MaxEntriesPerWriter):
		return fmt.Errorf("%w: %d new entries exceed the limit of %d entries per writer", store.ErrQuota, addedCount, r.quota.MaxEntriesPerWriter)
	}
	return nil
}

func scanEntries(reader kv.Reader, bounds record.Range) iter.Seq2[[]byte, []byte] {
	upper := kv.GetPrefixEnd(entryTable.newKey())
	if len(bounds.Upper) > 0 {
		upper = entryTable.newKey(bounds.Upper)
	}
	return reader.Scan(entryTable.newKey(bounds.Lower), upper)
}

// Scan implements store.Records.
func (r *Records) Scan(bounds record.Range, cutoff int64, visit func(*record.Record) bool) error {
	return r.database.View(func(reader kv.Reader) {
		leases := r.newLeaseReader(reader)
		for key, data := range scanEntries(reader, bounds) {
			id := parseEntryKey(key)
			if lease := leases.findLease(getClaimID(&id)); lease != nil && lease.Expiry > cutoff {
				row := newEntryRow(&id)
				if row.Lease = lease; !decodeRow(reader, key, data, row) || !visit(&row.Record) {
					return
				}
			}
		}
	})
}

// scanIndex yields the IDs of a provider's entries in bounds. It reuses the ID.
func scanIndex(reader kv.Reader, provider identity.PeerID, bounds record.Range) iter.Seq[*record.ID] {
	// The index keys have another layout after the position, so only that part
	// of bounds narrows the scan.
	newBound := func(bound []byte) []byte {
		return providerIndexTable.newKey(provider[:], bound[:min(len(bound), providerOffset)])
	}
	upper := newBound(bounds.Upper)
	if len(bounds.Upper) == 0 || len(bounds.Upper) > providerOffset {
		upper = kv.GetPrefixEnd(upper)
	}
	isExact := max(len(bounds.Lower), len(bounds.Upper)) <= providerOffset
	return func(yield func(*record.ID) bool) {
		var id record.ID
		for key := range reader.Scan(newBound(bounds.Lower), upper) {
			if id = parseIndexKey(key); (isExact || bounds.Contains(id)) && !yield(&id) {
				return
			}
		}
	}
}

// ScanProviderIDs implements store.Records.
func (r *Records) ScanProviderIDs(provider identity.PeerID, bounds record.Range, visit func(*record.ID) bool) error {
	return r.database.View(func(reader kv.Reader) { scanIndex(reader, provider, bounds)(visit) })
}

// ScanProvider implements store.Records.
func (r *Records) ScanProvider(provider identity.PeerID, bounds record.Range, cutoff int64, visit func(*record.Record) bool) error {
	return r.database.View(func(reader kv.Reader) {
		leases := r.newLeaseReader(reader)
		for id := range scanIndex(reader, provider, bounds) {
			lease := leases.findLease(getClaimID(id))
			if lease == nil || lease.Expiry <= cutoff {
				continue
			}
			row := newEntryRow(id)
			if row.Lease = lease; !getRow(reader, newEntryKey(id), row) {
				reader.Fail(fmt.Errorf("stored row %x is corrupt: it indexes no entry", newIndexKey(id)))
			} else if !visit(&row.Record) {
				return
			}
		}
	})
}
