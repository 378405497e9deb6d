package schema

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/summary"
)

// orphanSpan spans the serials of a provider whose leases were removed, and whose
// entries may remain.
type orphanSpan record.SerialRange

func (span *orphanSpan) Code(c *codec.Codec) {
	codec.Uint(c, &span.First)
	codec.Uint(c, &span.Last)
}

// Expire implements store.Records. If a lease may have expired, it reads the start
// of each row of leases, and the index of the providers that have an expired one.
func (r *Records) Expire(cutoff int64) error {
	r.expireMutex.Lock()
	defer r.expireMutex.Unlock()
	earliestExpiry := r.earliestExpiry.Load()
	if cutoff < earliestExpiry {
		return nil
	}
	change := &summary.Change{ExpiredCutoff: cutoff}
	r.summaries.BeginChange(change)
	defer r.summaries.FinishChange(change, nil)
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
// the search for orphans that follows cannot miss one.
func (r *Records) removeExpired(cutoff int64, isFirstRun bool) error {
	if err := r.expireLeases(cutoff, isFirstRun); err != nil {
		return err
	}
	err := updateInChunks(r, findOrphans, func(t *transaction, id *entryID) {
		if !t.findExpiry(id).exists {
			t.deleteEntry(id)
		}
	})
	if err != nil {
		return err
	}
	return updateInChunks(r,
		func(leases *leaseReader) iter.Seq[[]byte] {
			return findKeys(leases.Reader, orphanTable, func(_, _ []byte) bool { return true })
		},
		func(t *transaction, key *[]byte) { t.batch.Delete(*key) },
	)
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
	// The rows arrive in ascending order, so one provider's span is open at a time.
	var orphanKey []byte
	var span orphanSpan
	defer r.rankings.removeExpired(cutoff)
	return updateInChunks(r, findExpired, func(t *transaction, key *[]byte) {
		data, exists := t.Get(*key)
		if !exists {
			return
		}
		row := decodeLeaseRow(t.Reader, &t.cache.decoded, *key, data)
		if row == nil {
			return
		}
		provider, _ := parseLeaseKey(t.Reader, *key)
		edit := leaseEdit{provider: provider, removed: []*leaseRow{row}}
		segments := leasePool{}.getSegments(edit.removed)
		segmentCount := len(segments)
		segments = slices.DeleteFunc(segments, func(part segment) bool { return part.lease.Expiry <= cutoff })
		edit.added = packRows(segments)
		if t.applyLeaseEdit(&edit); len(segments) == segmentCount {
			return
		}
		if nextKey := orphanTable.newKey(provider[:]); !bytes.Equal(nextKey, orphanKey) {
			orphanKey, span = nextKey, orphanSpan(row.SerialRange)
			getRow(t.Reader, orphanKey, &span)
		}
		span = orphanSpan{min(span.First, row.First), max(span.Last, row.Last)}
		t.batch.Set(orphanKey, codec.Append(nil, &span))
	})
}

// lacksIndex reports whether a stored row is plain although it is fragmented.
func (l *leaseReader) lacksIndex(key, data []byte) bool {
	if _, isIndexed := parseIndexedRow(l.Reader, key, data); isIndexed {
		return false
	}
	row := l.cache.decodeRow(l.Reader, key, data)
	return row != nil && row.needsIndex()
}

func findOrphans(leases *leaseReader) iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		for key, data := range kv.ScanPrefix(leases.Reader, orphanTable.newKey()) {
			var span orphanSpan
			if !checkKeySize(leases.Reader, key, 1+len(providerKey{})) || !decodeRow(leases.Reader, key, data, &span) {
				return
			}
			for id := range scanIndex(leases.Reader, providerKey(key[1:]), record.Range{}) {
				if serial := id.getSerial(); span.First <= serial && serial <= span.Last && !leases.findExpiry(id).exists && !yield(*id) {
					return
				}
			}
		}
	}
}
