package disk

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// minReclaimedRowCount, about 0.4 MB, is what is worth a compaction of its own.
const minReclaimedRowCount = 2048

// Delete implements store.Records.
func (r *Records) Delete(keys keyspace.Set) error {
	return r.runDeletion(func() error { return r.Records.Delete(keys) })
}

// Expire implements store.Records.
func (r *Records) Expire(cutoff int64) error {
	return r.runDeletion(func() error { return r.Records.Expire(cutoff) })
}

// runDeletion frees the space of deleted entries once they amount to a sixteenth of the live ones, or
// the disk has no space for more. Pebble alone would keep them until later writes push their tombstones to the last level.
func (r *Records) runDeletion(deleteEntries func() error) error {
	err := r.database.use(func(d *database) error { return d.runTransaction(d.reserveSpace) })
	if err == nil {
		err = deleteEntries()
	}
	minDeletedCount := max(r.GetCount()/16, minReclaimedRowCount)
	if errors.Is(err, errDeletionPostponed) {
		minDeletedCount = 0
	}
	_ = r.database.use(func(d *database) error { d.startReclaim(minDeletedCount); return nil }) // the next call gets its error
	return err
}

// startReclaim compacts the whole database in the background, if at least
// minDeletedCount rows were deleted since it last did.
func (d *database) startReclaim(minDeletedCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || d.stopReclaim != nil || d.deletedCount.Load() < int64(minDeletedCount) {
		return
	}
	d.deletedCount.Store(0)
	ctx, cancel := context.WithCancel(context.Background())
	d.stopReclaim = cancel
	d.transactions.Go(func() {
		defer cancel()
		if err := d.compactInSteps(ctx); ctx.Err() == nil {
			d.failure.set(err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.stopReclaim = nil
	})
}

func (d *database) compactInSteps(ctx context.Context) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	start := []byte{0}
	for _, end := range getStepEnds(levels[len(levels)-1]) {
		if err := d.pebble.Compact(ctx, start, end, false); err != nil {
			return err
		}
		start = append(bytes.Clone(end), 0)
	}
	return nil
}

// getStepEnds divides the last level into parts of about maxBaseLevelSize. That bounds the extra disk space of a step.
// Smaller steps would gain nothing: each flushes the memtable, whose table overlaps the whole base level.
func getStepEnds(tables []pebble.SSTableInfo) (ends [][]byte) {
	var size uint64
	for _, table := range tables[:max(len(tables)-1, 0)] {
		if size += table.Size; size >= maxBaseLevelSize {
			ends, size = append(ends, table.Largest.UserKey), 0
		}
	}
	return append(ends, []byte{0xff})
}
