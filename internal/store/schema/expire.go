package schema

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Expire implements store.Records. If a lease may have expired, it reads the start
// of each row of leases.
func (r *Records) Expire(cutoff int64) error {
	r.expireMutex.Lock()
	defer r.expireMutex.Unlock()
	earliestExpiry := r.earliestExpiry.Load()
	if cutoff < earliestExpiry {
		return nil
	}
	r.earliestExpiry.Store(math.MaxInt64)
	err := r.removeExpired(cutoff, earliestExpiry == 0)
	if err != nil {
		r.earliestExpiry.Store(0)
	}
	return err
}

func (r *Records) lowerEarliestExpiry(expiry int64) {
	for previous := r.earliestExpiry.Load(); expiry < previous && !r.earliestExpiry.CompareAndSwap(previous, expiry); {
		previous = r.earliestExpiry.Load()
	}
}

// removeExpired removes the leases first. A concurrent Put brings its own lease, so
// the search for orphans that follows cannot miss one. With isFirstRun it
// also removes the tables that only earlier formats used.
func (r *Records) removeExpired(cutoff int64, isFirstRun bool) error {
	if err := r.expireLeases(cutoff, isFirstRun); err != nil {
		return err
	}
	err := updateInChunks(r, findOrphans, func(t *transaction, id *entryID) {
		if lease, _ := t.findInRows(id.getProvider(), id.getSerial()); lease == nil {
			t.deleteEntry(id)
		}
	})
	if err != nil || !isFirstRun {
		return err
	}
	for _, obsolete := range []table{providerIndexTable, orphanTable} {
		findAll := func(leases *leaseReader) iter.Seq[[]byte] {
			return findKeys(leases.Reader, obsolete, func(_, _ []byte) bool { return true })
		}
		if err := updateInChunks(r, findAll, func(t *transaction, key *[]byte) { t.batch.Delete(*key) }); err != nil {
			return err
		}
	}
	return nil
}

// findKeys yields the keys in a table whose row is selected.
func findKeys(reader kv.Reader, t table, isSelected func(key, value []byte) bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for key, value := range kv.ScanPrefix(reader, t.newKey()) {
			if isSelected(key, value) && !yield(bytes.Clone(key)) {
				return
			}
		}
	}
}

// expireLeases removes the leases that end at or before cutoff. Their serials
// have no later lease, or it would have been preferred. With isFirstRun it also
// repacks the fragmented rows of earlier formats, which have no index.
func (r *Records) expireLeases(cutoff int64, isFirstRun bool) error {
	findExpired := func(leases *leaseReader) iter.Seq[[]byte] {
		return findKeys(leases.Reader, leaseTable, func(key, value []byte) bool {
			earliestExpiry, _ := binary.Uvarint(value)
			isExpired := int64(earliestExpiry) <= cutoff
			if !isExpired {
				r.lowerEarliestExpiry(int64(earliestExpiry))
			}
			return isExpired || isFirstRun && leases.lacksIndex(key, value)
		})
	}
	defer r.rankings.removeExpired(cutoff)
	return updateInChunks(r, findExpired, func(t *transaction, key *[]byte) {
		data, exists := t.Get(*key)
		if !exists {
			return
		}
		row := decodeLeaseRow(t.Reader, t.decoded, *key, data)
		if row == nil {
			return
		}
		provider, _ := parseLeaseKey(t.Reader, *key)
		edit := leaseEdit{provider: provider, removed: []*leaseRow{row}}
		segments := leasePool{}.getSegments(edit.removed)
		segments = slices.DeleteFunc(segments, func(part segment) bool { return part.lease.Expiry <= cutoff })
		edit.added = packRows(segments)
		t.applyLeaseEdit(&edit)
	})
}

// lacksIndex reports whether a stored row is plain although it is fragmented.
func (l *leaseReader) lacksIndex(key, data []byte) bool {
	if _, isIndexed := parseIndexedRow(l.Reader, key, data); isIndexed {
		return false
	}
	row := decodeLeaseRow(l.Reader, l.decoded, key, data)
	return row != nil && row.needsIndex()
}

// findOrphans yields the entries that have no lease in the index.
func findOrphans(leases *leaseReader) iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		if !leases.index.HasOrphans() {
			return
		}
		leases.index.Scan(index.Query{Last: math.MaxUint64, MinExpiry: index.NoLease.Expiry, MaxExpiry: index.NoLease.Expiry}, func(orphans []store.IndexEntry) bool {
			return findEntryRows(leases.Reader, orphans, func(_ *store.IndexEntry, id *entryID, _ entryValue) bool { return yield(*id) })
		})
	}
}
