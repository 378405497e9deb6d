package schema

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Reads of the index run in a view although most read no row, so that they fail when the database has failed.

// maxSkippedEntryCount is about the entries whose iteration costs as much as a seek.
const maxSkippedEntryCount = 32

// HasLease implements store.Records.
func (r *Records) HasLease(lease *record.Lease) bool {
	if len(lease.Serials) == 0 || !r.indexed.build.isBuilt() {
		return false
	}
	location, _ := r.indexed.index.FindLocation(record.NewProviderKey(lease.Provider), describeLease(lease, lease.ComputeDigest(), index.LocationNone))
	return location != index.LocationNone
}

// ListDoubtfulClaims implements store.Records.
func (r *Records) ListDoubtfulClaims(records []record.Record) (claims []record.ClaimID) {
	for i := range records {
		claim, lease := &records[i].Entry.Claim, index.NoLease
		if r.indexed.build.isBuilt() {
			lease, _ = r.indexed.index.FindLease(index.Key{Offset: record.GetOffset(records[i].Position), Provider: record.NewProviderKey(claim.Provider), Serial: claim.Serial})
		}
		if (lease.IsWithdrawal || lease.Location == index.LocationNone) && !records[i].Lease.IsWithdrawal {
			claims = append(claims, claim.ClaimID)
		}
	}
	return claims
}

// PeekIndex implements store.Records.
func (r *Records) PeekIndex(prefix keyspace.Prefix, buffer []store.IndexEntry) (entries []store.IndexEntry, isComplete bool) {
	if !r.indexed.build.isBuilt() || r.indexed.hasFailedChange.Load() || r.indexed.hasFailedView.Load() {
		return nil, false
	}
	return r.indexed.index.Peek(record.GetOffset(prefix.First()), record.GetOffset(prefix.Last()), buffer)
}

// ScanOffsets implements store.Records.
func (r *Records) ScanOffsets(prefix keyspace.Prefix, cutoff int64, visit func(offset uint64) bool) error {
	return r.viewWithoutWaiting(func(leases *leaseReader) {
		if leases.index == nil {
			leases.scanRowOffsets(prefix, cutoff, visit)
		} else {
			leases.index.ScanOffsets(record.GetOffset(prefix.First()), record.GetOffset(prefix.Last()), cutoff, visit)
		}
	})
}

// ScanProviderIndex implements store.Records.
func (r *Records) ScanProviderIndex(provider identity.PeerID, first, last uint64, visit func(*store.IndexEntry) bool) error {
	query := index.Query{First: first, Last: last, MinExpiry: math.MinInt64, MaxExpiry: math.MaxInt64, Provider: new(record.NewProviderKey(provider))}
	return r.indexed.viewIndex(func(kv.Reader) {
		r.indexed.index.Scan(query, func(entries []store.IndexEntry) bool {
			for i := range entries {
				if !visit(&entries[i]) {
					return false
				}
			}
			return true
		})
	})
}

// ScanIndex implements store.Records.
func (r *Records) ScanIndex(keys keyspace.Set, first, last uint64, cutoff int64, visit func([]store.IndexEntry) bool) error {
	return r.indexed.viewIndex(func(reader kv.Reader) {
		start, exists := keys.FindNext(record.GetFirstPosition(first))
		if !exists || cutoff == math.MaxInt64 {
			return
		}
		last = min(last, record.GetOffset(keys.GetEnclosingPrefix().Last()))
		r.indexed.index.Scan(index.Query{First: record.GetOffset(start), Last: last, MinExpiry: cutoff + 1, MaxExpiry: math.MaxInt64}, func(entries []store.IndexEntry) bool {
			return visitInKeys(reader, keys, entries, visit)
		})
	})
}

// visitInKeys visits those of ascending entries whose position is in keys. It halves them until keys has all or none.
func visitInKeys(reader kv.Reader, keys keyspace.Set, entries []store.IndexEntry, visit func([]store.IndexEntry) bool) (isContinued bool) {
	first := entries[0].Offset
	commonBitCount := bits.LeadingZeros64(first ^ entries[len(entries)-1].Offset)
	if hasAny, hasAll := keys.Classify(keyspace.NewPrefix(record.GetFirstPosition(first), commonBitCount)); !hasAny || hasAll {
		return !hasAny || visit(entries)
	}
	if commonBitCount < 64 {
		middle := sort.Search(len(entries), func(i int) bool { return bits.LeadingZeros64(first^entries[i].Offset) == commonBitCount })
		return visitInKeys(reader, keys, entries[:middle], visit) && visitInKeys(reader, keys, entries[middle:], visit)
	}
	// Only the ids of members that share 64 bits divide an offset, and only the rows have the further bits.
	var selected []store.IndexEntry
	findEntryRows(reader, entries, func(entry *store.IndexEntry, id *entryID, _ entryValue) bool {
		if keys.Contains(id.getPosition()) {
			selected = append(selected, *entry)
		}
		return true
	})
	slices.SortFunc(selected, store.CompareIndexEntries)
	return reader.Err() == nil && (len(selected) == 0 || visit(selected))
}

// ReadIndexed implements store.Records.
func (r *Records) ReadIndexed(entries []store.IndexEntry, cutoff int64, visit func(*record.Record) bool) error {
	entries = slices.SortedFunc(slices.Values(entries), store.CompareIndexEntries)
	return r.view(func(leases *leaseReader) {
		findEntryRows(leases.Reader, entries, func(_ *store.IndexEntry, id *entryID, value entryValue) bool {
			lease := leases.findLease(id)
			return lease == nil || lease.Expiry <= cutoff || visit(value.newRetainedRecord(id, lease))
		})
	})
}

// rowVisitor gets the row of an entry of the index, which is valid only during the visit.
type rowVisitor func(entry *store.IndexEntry, id *entryID, value entryValue) (isContinued bool)

// findEntryRows visits the rows of ascending entries in ascending order of their IDs. It omits those that reader lacks.
func findEntryRows(reader kv.Reader, entries []store.IndexEntry, visit rowVisitor) (isContinued bool) {
	for run := range splitRuns(entries, func(a, b *store.IndexEntry) bool { return a.Offset == b.Offset }) {
		start := entryTable.newKey(encodeKeyPart(run[0].Offset))
		upper := slices.Concat(start, maxKeySuffix, maxKeySuffix)
		for lower := start; lower != nil; {
			if lower, isContinued = findRowsUntilSeek(reader, lower, upper, run, visit); !isContinued {
				return false
			}
		}
	}
	return true
}

// findRowsUntilSeek handles entries of one offset. After many rows of other
// entries it returns the key at which to go on, and otherwise nil.
func findRowsUntilSeek(reader kv.Reader, lower, upper []byte, entries []store.IndexEntry, visit rowVisitor) (next []byte, isContinued bool) {
	skippedCount := 0
	for key, data := range reader.Scan(lower, upper) {
		value, isValid := parseEntryValue(reader, key, data)
		if !isValid || !checkKeySize(reader, key, entryKeySize) {
			return nil, false
		}
		id := parseEntryKey(key)
		found := value.getIndexKey(&id)
		i, exists := slices.BinarySearchFunc(entries, store.IndexEntry{Offset: found.Offset, Provider: found.Provider, Serial: found.Serial, Fingerprint: found.Fingerprint}, store.CompareIndexEntries)
		if exists && !visit(&entries[i], &id, value) {
			return nil, false
		}
		if skippedCount++; exists || skippedCount < maxSkippedEntryCount {
			continue
		}
		position := id.getPosition()
		i = sort.Search(len(entries), func(i int) bool {
			return cmp.Or(bytes.Compare(entries[i].Provider[:], found.Provider[:]), cmp.Compare(entries[i].Serial, found.Serial)) > 0
		})
		if i == len(entries) {
			return newPositionEnd(position), true
		}
		return entryTable.newKey(position[:], entries[i].Provider[:], encodeKeyPart(entries[i].Serial)), true
	}
	return nil, true
}
