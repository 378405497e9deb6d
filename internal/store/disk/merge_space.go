package disk

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

const (
	// maxMergeSize bounds the output of one compaction of a record store: level 0 and the base level.
	maxMergeSize = 2 * maxBaseLevelSize
	// maxMergeMargin remains free for the logs and flushes during a compaction.
	maxMergeMargin = 16 << 20
	// mergeRetryInterval is the time between two checks for a postponed compaction.
	mergeRetryInterval = 2 * time.Second
)

// runningMergeSize is the input size of the process's running compactions, whose stores usually share a disk.
var runningMergeSize atomic.Int64

// mergeGate postpones the compactions of a record store whose output would fill the disk. Such a
// compaction would fail the store, and start again after each reopening. See journal/syncs.md.
type mergeGate struct {
	database  *database
	scheduler *compactionScheduler
	// isApproved is set while checkSpace grants the waiting compaction.
	isApproved atomic.Bool
	// checkMutex serializes the calls of checkSpace.
	checkMutex sync.Mutex

	mutex sync.Mutex
	// timer is not nil while a check is scheduled.
	timer    *time.Timer
	isActive bool
}

// installMergeGate must precede openPebble. The gate schedules checks only after activate.
func installMergeGate(d *database, options *pebble.Options) *mergeGate {
	scheduler := options.Experimental.CompactionScheduler.(*compactionScheduler)
	scheduler.gate = &mergeGate{database: d, scheduler: scheduler}
	options.EventListener.CompactionBegin = func(info pebble.CompactionInfo) { runningMergeSize.Add(getInputSize(&info)) }
	options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) { runningMergeSize.Add(-getInputSize(&info)) }
	return scheduler.gate
}

func getInputSize(info *pebble.CompactionInfo) (size int64) {
	for _, level := range info.Input {
		for i := range level.Tables {
			size += int64(level.Tables[i].Size)
		}
	}
	return size
}

// activate follows a successful opening of the database. A nil gate is valid.
func (g *mergeGate) activate() {
	if g == nil {
		return
	}
	g.mutex.Lock()
	g.isActive = true
	if g.mutex.Unlock(); !g.hasSpaceFor(maxMergeSize) {
		g.scheduleCheck(0)
	}
}

// allowsMerge runs under Pebble's lock, so it leaves the estimate of the output size to checkSpace. A nil gate allows all.
func (g *mergeGate) allowsMerge() bool {
	if g == nil || g.isApproved.Load() || g.hasSpaceFor(maxMergeSize) {
		return true
	}
	g.scheduleCheck(0)
	return false
}

// getMergeSpace returns the free space that a compaction with outputSize needs.
func getMergeSpace(outputSize uint64) uint64 { return outputSize + min(outputSize, maxMergeMargin) }

func (g *mergeGate) hasSpaceFor(outputSize uint64) bool {
	return g.hasFreeSpace(getMergeSpace(outputSize))
}

// hasFreeSpace is true if the free space is unknown.
func (g *mergeGate) hasFreeSpace(size uint64) bool {
	usage, err := g.database.config.fileSystem.GetDiskUsage(g.database.config.directory)
	return err != nil || usage.AvailBytes >= size+uint64(runningMergeSize.Load())
}

func (g *mergeGate) scheduleCheck(delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isActive && g.timer == nil {
		g.timer = time.AfterFunc(delay, func() { _ = g.database.runTransaction(g.checkSpace) }) // a closed or failed database needs no check
	}
}

// checkSpace starts the waiting compaction if its output fits, and otherwise schedules the next check.
func (g *mergeGate) checkSpace() error {
	g.checkMutex.Lock()
	defer g.checkMutex.Unlock()
	g.mutex.Lock()
	g.timer = nil
	g.mutex.Unlock()
	levels, err := g.database.pebble.SSTables(pebble.WithProperties())
	if err != nil || !g.hasSpaceFor(min(g.database.estimateLiveSize(levels), maxMergeSize)) {
		g.scheduleCheck(mergeRetryInterval)
		return err
	}
	g.isApproved.Store(true)
	defer g.isApproved.Store(false)
	g.scheduler.grantWaiting()
	return nil
}

// estimateLiveSize returns the size of the tables after a full compaction. It discounts the deleted rows,
// so that a store on a nearly full disk can still free the space of its expired entries.
func (d *database) estimateLiveSize(levels [][]pebble.SSTableInfo) uint64 {
	var size, rowCount, deletionCount, maxLiveCount uint64
	for _, table := range slices.Concat(levels...) {
		setCount := table.Properties.NumEntries - table.Properties.NumDeletions
		size, rowCount, deletionCount = size+table.Size, rowCount+setCount, deletionCount+table.Properties.NumDeletions
		if !schema.IsEntryKey(table.Smallest.UserKey) {
			maxLiveCount += setCount
		}
	}
	// A deleted range counts as one deletion, so only the counter shows how many entries are left.
	if _, err := runReader(d.pebble, d.split, 0, func(reader kv.Reader) { maxLiveCount += schema.ReadCount(reader) }); err != nil {
		maxLiveCount = rowCount
	}
	return uint64(float64(size) * float64(min(rowCount-min(rowCount, deletionCount), maxLiveCount)) / float64(max(rowCount, 1)))
}
