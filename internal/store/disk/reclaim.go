package disk

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minReclaimedRowCount, about 0.4 MB, is what is worth a compaction of its own.
	minReclaimedRowCount = 4096
	// reclaimedTableCount is the tables of one step, which bounds the extra disk
	// space and how long other compactions wait.
	reclaimedTableCount = 4
)

// startReclaim compacts the whole database in the background, if at least
// minDeletedCount rows were deleted since it last did. Pebble alone would keep
// them until later writes push their tombstones to the last level.
func (d *database) startReclaim(minDeletedCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || d.stopReclaim != nil || d.deletedCount.Load() < int64(max(minDeletedCount, minReclaimedRowCount)) {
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

func getStepEnds(tables []pebble.SSTableInfo) (ends [][]byte) {
	for i := reclaimedTableCount - 1; i < len(tables)-1; i += reclaimedTableCount {
		ends = append(ends, tables[i].Largest.UserKey)
	}
	return append(ends, []byte{0xff})
}
