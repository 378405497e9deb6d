package reconcile

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSkippedCount is the run of unneeded records after which a seek is cheaper than reading on.
	maxSkippedCount = 16
	// offsetSize is the bytes of a position that the index has.
	offsetSize = 8
	// scansPerSeek is the entries that scanIndex passes in the time that it takes for one offset alone.
	scansPerSeek = 48
	// spareSymbolCount allows for the writes since a count.
	spareSymbolCount = 64
)

// Selection is the stored records in keys, outside hiddenKeys, that expire after
// cutoff. Its methods block.
type Selection struct {
	records          store.Records
	Keys, hiddenKeys keyspace.Set
	cutoff           int64
}

// NewSelection returns the records in keys that expire after cutoff, without the retained ones.
func (rc *Reconciler) NewSelection(keys keyspace.Set, cutoff int64) Selection {
	return Selection{rc.Records, keys, rc.GetHiddenKeys(), cutoff}
}

// Scan visits the records in bounds in ascending order of ID, until visit returns false.
func (s Selection) Scan(bounds record.Range, visit func(*record.Record) bool) error {
	return scanInKeys(s, bounds, s.records.Scan, func(r *record.Record) *keyspace.Position { return &r.Position }, visit)
}

// scanUnleased is Scan without the leases.
func (s Selection) scanUnleased(bounds record.Range, visit func(*store.UnleasedRecord) bool) error {
	return scanInKeys(s, bounds, s.records.ScanUnleased, func(r *store.UnleasedRecord) *keyspace.Position { return &r.Position }, visit)
}

// scanInKeys visits what scan finds in the keys of s, and seeks past long runs of other records.
func scanInKeys[R any](s Selection, bounds record.Range, scan func(record.Range, int64, func(R) bool) error, getPosition func(R) *keyspace.Position, visit func(R) bool) error {
	keys := s.Keys.Subtract(s.hiddenKeys)
	for hasMore := !keys.IsEmpty(); hasMore; {
		hasMore = false
		missCount := 0
		err := scan(bounds, s.cutoff, func(r R) bool {
			if keys.Contains(*getPosition(r)) {
				missCount = 0
				return visit(r)
			}
			if missCount++; missCount < maxSkippedCount {
				return true
			}
			next, exists := keys.FindNext(*getPosition(r))
			bounds.Lower, hasMore = next[:], exists && bounds.Contains(record.NewID(next, record.ClaimID{}))
			return false
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// getOffset returns the first 8 bytes of a bound, padded with zeros.
func getOffset(bound []byte) uint64 {
	var offset [offsetSize]byte
	copy(offset[:], bound)
	return binary.BigEndian.Uint64(offset[:])
}

// scanIndex visits what Scan would, in ascending order of offset.
func (s Selection) scanIndex(bounds record.Range, visit func([]store.IndexEntry) bool) error {
	return s.scanOffsets(bounds, visit, s.records.ScanIndex)
}

// indexScan is the type of store.Records.ScanIndex.
type indexScan func(keys keyspace.Set, first, last uint64, cutoff int64, visit func([]store.IndexEntry) bool) error

// scanOffsets passes the whole offsets in bounds to scanWhole. It reads the disk only
// where a bound divides the records of one offset, which the index cannot order.
func (s Selection) scanOffsets(bounds record.Range, visit func([]store.IndexEntry) bool, scanWhole indexScan) error {
	keys, isUnbounded := s.Keys.Subtract(s.hiddenKeys), len(bounds.Upper) == 0
	if keys.IsEmpty() || !isUnbounded && bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
		return nil
	}
	isContinued := true
	visitBatch := func(entries []store.IndexEntry) bool {
		isContinued = visit(entries)
		return isContinued
	}
	scanOffset := func(offset uint64) error {
		var records []record.Record
		err := s.Scan(bounds.Intersect(record.NewOffsetRange(offset, offset)), func(r *record.Record) bool {
			if records = append(records, *r); len(records) == pageSize {
				visitBatch(newIndexEntries(records))
				records = records[:0]
			}
			return isContinued
		})
		if len(records) > 0 {
			visitBatch(newIndexEntries(records))
		}
		return err
	}
	first, end := getOffset(bounds.Lower), getOffset(bounds.Upper) // an empty Upper wraps around
	if len(bounds.Lower) > offsetSize {
		if err := scanOffset(first); err != nil || !isContinued || first == math.MaxUint64 || first == end && !isUnbounded {
			return err
		}
		first++
	}
	if isUnbounded || first < end {
		if err := scanWhole(keys, first, end-1, s.cutoff, visitBatch); err != nil || !isContinued {
			return err
		}
	}
	if len(bounds.Upper) > offsetSize {
		return scanOffset(end)
	}
	return nil
}

// scanFingerprints visits what scanIndex would, in a fifth of its time and in no order.
func (s Selection) scanFingerprints(bounds record.Range, visit func(*store.FingerprintBatch)) error {
	visitEntries := func(entries []store.IndexEntry) bool {
		visit(store.NewFingerprintBatch(entries))
		return true
	}
	return s.scanOffsets(bounds, visitEntries, func(keys keyspace.Set, first, last uint64, cutoff int64, _ func([]store.IndexEntry) bool) error {
		return s.records.ScanFingerprints(keys, first, last, cutoff, visit)
	})
}

// scanMatches is scanIndex, but may omit any entry except those with a symbol that isMatch accepts, and one with each such lease.
func (s Selection) scanMatches(bounds record.Range, n *namer, isMatch func(symbol uint64) bool, visit func([]store.IndexEntry) bool) error {
	var offsets, leaseSymbols []uint64
	entryCount := 0
	err := s.scanFingerprints(bounds, func(batch *store.FingerprintBatch) {
		entryCount += len(batch.Offsets)
		for i, offset := range batch.Offsets {
			if isMatch(n.nameFingerprint(offset, batch.Fingerprints[i])) {
				offsets = append(offsets, offset)
			}
		}
		for i := range batch.Leases {
			if symbol := n.nameLease(&batch.Leases[i].Digest); isMatch(symbol) {
				offsets, leaseSymbols = append(offsets, batch.Leases[i].Offset), append(leaseSymbols, symbol)
			}
		}
	})
	if err != nil {
		return err
	}
	if len(offsets)*scansPerSeek > entryCount {
		return s.scanIndex(bounds, visit)
	}
	var found []store.IndexEntry
	slices.Sort(offsets)
	for _, offset := range slices.Compact(offsets) {
		if err := s.scanIndex(bounds.Intersect(record.NewOffsetRange(offset, offset)), func(entries []store.IndexEntry) bool {
			found = append(found, entries...)
			return true
		}); err != nil {
			return err
		}
	}
	foundLeases := make([]uint64, len(found))
	for i := range found {
		foundLeases[i] = n.nameLease(&found[i].LeaseDigest)
	}
	if len(sketch.SubtractList(leaseSymbols, foundLeases)) > 0 { // a renewal has just taken the lease from that entry, but perhaps not from all
		return s.scanIndex(bounds, visit)
	}
	visit(found)
	return nil
}

// takeInventory returns the inventory of bounds, which the caller must release even after an error. symbolCount is as for acquireInventory.
func (s Selection) takeInventory(bounds record.Range, n *namer, symbolCount int) (*inventory, error) {
	local := acquireInventory(n, symbolCount)
	return local, s.scanFingerprints(bounds, local.addBatch)
}

// summarize scans bounds once, and keeps no symbol beyond those of a sketch of cellCount cells.
func (s Selection) summarize(bounds record.Range, n *namer, cellCount int) (summary, error) {
	local, result := acquireInventory(n, 0), summary{cellCount: cellCount}
	defer local.release()
	if cellCount > 0 {
		local.builder = sketch.NewBuilder(cellCount)
		result.sketch = local.builder.GetSketch()
	}
	err := s.scanFingerprints(bounds, local.addBatch)
	result.digest, result.minExpiry = local.digest, local.minExpiry
	return result, err
}

// isSketchUseful is false if the counts of two digests show that a sketch of cellCount cells would neither decode nor change the next step.
func isSketchUseful(a, b wire.Digest, cellCount int) bool {
	isList := min(countSymbols(a), countSymbols(b)) <= 2*cellCount
	return cellCount > 0 && (isList || cellCount <= sketch.MinCellCount || getDistance(a.Entries.Count, b.Entries.Count) <= sketch.MaxCellCount)
}

// listEntries returns the entries in bounds that isListed accepts, and stops soon after maxCount.
func (s Selection) listEntries(bounds record.Range, maxCount int, isListed func(*store.IndexEntry) bool) (listed []store.IndexEntry, err error) {
	err = s.scanIndex(bounds, func(entries []store.IndexEntry) bool {
		for i := range entries {
			if isListed(&entries[i]) {
				listed = append(listed, entries[i])
			}
		}
		return len(listed) < maxCount
	})
	return listed, err
}

// readRecords returns the records of those of entries that are still stored, in ascending order of ID.
func (s Selection) readRecords(entries []store.IndexEntry) (records []record.Record, err error) {
	if len(entries) == 0 {
		return nil, nil
	}
	records = make([]record.Record, 0, len(entries))
	err = s.records.ReadIndexed(entries, s.cutoff, func(r *record.Record) bool {
		if s.Keys.Contains(r.Position) { // the index resolves only 64 bits of the keys
			records = append(records, *r)
		}
		return true
	})
	slices.SortFunc(records, record.CompareRecords)
	return slices.CompactFunc(records, func(a, b record.Record) bool { return record.CompareRecords(a, b) == 0 }), err
}

// split returns the bounds between partCount parts of a range that has
// recordCount records. It divides by offset, which needs no scan.
func (s Selection) split(whole record.Range, recordCount, partCount int) (bounds [][]byte, err error) {
	first, last := getOffset(whole.Lower), getOffset(whole.Upper)-1 // an empty Upper wraps around
	if last < first || last-first < maxSplitCount || len(whole.Upper) > 0 && last == math.MaxUint64 {
		return s.splitByCount(whole, recordCount/partCount+1, partCount)
	}
	step := (last-first-uint64(partCount-1))/uint64(partCount) + 1
	for i := 1; i < partCount; i++ {
		bounds = append(bounds, record.NewOffsetRange(first+uint64(i)*step, last).Lower)
	}
	return bounds, nil
}

// splitByCount makes parts of partSize records, which also works within one key
// that has many providers.
func (s Selection) splitByCount(whole record.Range, partSize, partCount int) (bounds [][]byte, err error) {
	var previous record.ID
	count := 0
	err = s.Scan(whole, func(r *record.Record) bool {
		id := r.ID()
		if count == partSize {
			length := 1
			for id[length-1] == previous[length-1] {
				length++
			}
			bounds, count = append(bounds, bytes.Clone(id[:length])), 0
		}
		previous, count = id, count+1
		return len(bounds) < partCount-1
	})
	return bounds, err
}

// CountRecords passes done the unexpired records in keys, hidden ones included.
func (rc *Reconciler) CountRecords(keys keyspace.Set, done func(count int, err error)) {
	counted := Selection{records: rc.Records, Keys: keys, cutoff: rc.Router.GetRetentionCutoff()}
	var result summary
	rc.queueScan(replica.ClassUpkeep, func() (err error) {
		result, err = counted.summarize(record.Range{}, newNamer(0), 0)
		return err
	}, func(err error) { done(result.digest.Entries.Count, err) })
}

// queueScan offloads work, which scans the index, as a step of the budget.
func (rc *Reconciler) queueScan(class replica.Class, work func() error, done func(error)) {
	var err error
	rc.Budget.Offload(class, func() { err = work() }, func() { done(err) })
}
