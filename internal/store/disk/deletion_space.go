package disk

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// A deletion takes space until a merge frees it, about half as much as its entry. So while space is short, adjacent
// entries are deleted as one range, and bulk deletions stop before they take what the store needs to go on.

const (
	// minBulkDeletionCount is the deleted entries from which an update is part of a bulk deletion.
	minBulkDeletionCount = 64
	// flushMargin is about two flushes of a record store.
	flushMargin = 4 << 20
	// reservedShare divides the size of a store that has no space for a merge.
	reservedShare = 8
)

// errDeletionPostponed fails only its own update.
var errDeletionPostponed = errors.New("the disk has too little free space to delete more entries before a merge")

// deletedRange has rowCount rows from start to before end.
type deletedRange struct {
	start, end []byte
	rowCount   int
}

// reserveSpace precedes a bulk deletion. It keeps the space for a merge if the disk has that, since the merge frees the rest.
func (d *database) reserveSpace() error {
	levels, err := d.pebble.SSTables(pebble.WithProperties())
	mergeSize := min(d.estimateLiveSize(levels), maxMergeSize)
	if reservedSize := getMergeSpace(mergeSize) + flushMargin; d.mergeGate.hasFreeSpace(reservedSize + flushMargin) {
		d.reservedSize.Store(reservedSize)
	} else {
		d.reservedSize.Store(mergeSize / reservedShare)
	}
	return err
}

// fitDeletions returns the mutations and ranges that have the effect of mutations. It needs updateMutex.
func (d *database) fitDeletions(mutations kv.Batch) (kv.Batch, []deletedRange, error) {
	if d.mergeGate == nil {
		return mutations, nil, nil
	}
	var keys [][]byte
	for _, mutation := range mutations {
		if isEntry := schema.IsEntryKey(mutation.Key); isEntry && !mutation.IsDeletion {
			return mutations, nil, nil // an announce or a copy, whose order of mutations may matter
		} else if isEntry {
			keys = append(keys, mutation.Key)
		}
	}
	if len(keys) < minBulkDeletionCount || d.mergeGate.hasFreeSpace(getMergeSpace(maxMergeSize)+2*flushMargin) {
		return mutations, nil, nil
	}
	slices.SortFunc(keys, bytes.Compare)
	runs, err := d.findRuns(slices.CompactFunc(keys, bytes.Equal))
	if err == nil && len(runs) >= minBulkDeletionCount && !d.mergeGate.hasFreeSpace(d.reservedSize.Load()) {
		err = errDeletionPostponed
	}
	if err != nil {
		return nil, nil, err
	}
	mutations = slices.DeleteFunc(mutations, func(mutation kv.Mutation) bool { return schema.IsEntryKey(mutation.Key) })
	var ranges []deletedRange
	for _, run := range runs {
		if run.rowCount == 1 {
			mutations.Delete(run.start)
		} else {
			ranges = append(ranges, run)
		}
	}
	return mutations, ranges, nil
}

// findRuns joins those of the ascending keys between which the database has no other row.
func (d *database) findRuns(keys [][]byte) (runs []deletedRange, err error) {
	iterator, err := d.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		end := append(bytes.Clone(key), 0)
		if last := len(runs) - 1; last >= 0 && iterator.SeekGE(runs[last].end) && bytes.Equal(iterator.Key(), key) {
			runs[last].end, runs[last].rowCount = end, runs[last].rowCount+1
		} else {
			runs = append(runs, deletedRange{key, end, 1})
		}
	}
	return runs, iterator.Close()
}
