package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Writes are cheapest with many sorted runs in level 0, and reads with none. A store therefore merges
// them once reads have spent as much on the additional runs as the merge takes. Whatever the
// load turns out to be, that costs at most twice the better choice. See journal/syncs.md.

// The costs are in microseconds of CPU time. Only their ratios matter.
const (
	// pointSeekCost and rangeSeekCost are for each sorted run. A point seek mostly ends at the run's filter.
	pointSeekCost, rangeSeekCost = 1, 6
	// minMergeCost is the files and syncs of any merge.
	minMergeCost = 20_000
	// mergedBytesPerCost is the speed of a merge.
	mergedBytesPerCost = 128
	// costCheckInterval is the seek cost between two readings of Pebble's metrics, which take about 50.
	costCheckInterval = 4096
	// minLoadedRunCount is the runs from which the end of a bulk load is worth a merge.
	minLoadedRunCount = 3
)

// readCost is what the reads of a database have cost since its last full compaction.
type readCost struct {
	// unchecked is for each sorted run, and excess for all runs beyond the first.
	unchecked, excess atomic.Int64
}

// addSeekCost takes the seeks of one transaction, before it ends.
func (d *database) addSeekCost(seekCost int) {
	if !d.config.mergesForReads || seekCost == 0 || d.readCost.unchecked.Add(int64(seekCost)) < costCheckInterval {
		return
	}
	uncheckedCost, metrics := d.readCost.unchecked.Swap(0), d.pebble.Metrics()
	if metrics.Levels[0].Sublevels == 0 || metrics.ReadAmp() == 1 {
		d.readCost.excess.Store(0)
	} else if d.readCost.excess.Add(uncheckedCost*int64(metrics.ReadAmp()-1)) >= minMergeCost+metrics.Total().TablesSize/mergedBytesPerCost {
		d.startMerge(metrics)
	}
}

// startMerge compacts the database in the background, if the disk has room.
func (d *database) startMerge(metrics *pebble.Metrics) {
	if d.readCost.excess.Store(0); d.mergeGate.hasSpaceFor(min(uint64(metrics.Total().TablesSize), maxMergeSize)) {
		d.startReclaim(0)
	}
}

// EndBulkLoad implements store.Records. A merge on idle cores costs nothing, and spares the first busy readers both the runs and the merge.
func (r *Records) EndBulkLoad() {
	_ = r.database.use(func(d *database) error { // the next write gets the error
		return d.runTransaction(func() error {
			if metrics := d.pebble.Metrics(); metrics.ReadAmp() >= minLoadedRunCount {
				d.startMerge(metrics)
			}
			return nil
		})
	})
}
