package disk

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/schema"
)

const (
	// A process's databases cache a quarter of its descriptors, within these bounds.
	// Beyond that each read opens a table, which doubles the cost of a small write.
	minOpenTableCount, maxOpenTableCount = 512, 16384
	// fileCacheShardCount is small because each shard has a goroutine.
	fileCacheShardCount = 2
	// bloomBitsPerKey gives about 1% of false positives.
	bloomBitsPerKey = 10
	// maxL0SublevelCount keeps every write from waiting for a compaction, which
	// would never come after a failure, or while a mergeGate postpones it.
	maxL0SublevelCount = math.MaxInt32
	// maxBaseLevelSize lets a production server's records stay in one level below level 0.
	maxBaseLevelSize = 256 << 20
)

// The file cache lives as long as the process.
var getFileCache = sync.OnceValue(func() *pebble.FileCache {
	return pebble.NewFileCache(fileCacheShardCount, int(min(max(GetDescriptorLimit()/4, minOpenTableCount), maxOpenTableCount)))
})

// tuning adapts the options to one kind of store. A memtable reaches its size by
// doubling from 256 KiB, and is charged to the block cache, which fills on demand.
type tuning func(*pebble.Options)

// tuneForCatalog suits hundreds of millions of random inserts.
func tuneForCatalog(options *pebble.Options) {
	options.CacheSize, options.MemTableSize = 48<<20, 16<<20
	options.CompactionConcurrencyRange = func() (int, int) { return 2, 2 }
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, schema.GetCatalogTableEnd(start), nil
	}
}

// tuneForRecords suits point reads within a small memory.
func tuneForRecords(options *pebble.Options) {
	// Pebble keeps a second memtable for reuse, so 3 MiB remain for blocks: a full store's filters and indexes.
	options.CacheSize, options.MemTableSize = 7<<20, 2<<20
	options.L0CompactionThreshold = 32 // 16 sublevels, unless reads ask for a merge earlier
	options.LBaseMaxBytes = maxBaseLevelSize
	// Old logs are overwritten, so that a sync allocates no block and commits no journal of the file system.
	options.Cleaner = pebble.DeleteCleaner{}
	options.Levels[0].BlockSize = 3700          // with its metadata, a cached block fits in 4 KiB
	options.Levels[0].IndexBlockSize = 64 << 10 // one level of index per table
	// Entries are incompressible and stay raw; leases and the index shrink.
	compression := *sstable.SnappyCompression
	compression.MinReductionPercent, compression.OtherBlocks = 5, sstable.NoCompression.OtherBlocks
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression }
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, schema.GetTableGroupEnd(start), nil
	}
}

func newOptions(fileSystem vfs.FS, failure *failure, mark *watermark, tune tuning) *pebble.Options {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "wayfern", schema.GetFilterPrefixLength
	options := &pebble.Options{
		FS:                    &failStopFS{FS: fileSystem, failure: failure},
		FormatMajorVersion:    pebble.FormatWALSyncChunks, // tells a corrupt log from a torn one
		Cleaner:               deletingCleaner{},
		Comparer:              &comparer,
		FileCache:             getFileCache(),
		L0StopWritesThreshold: maxL0SublevelCount,
		// Loading statistics retries without a pause if a table is unreadable.
		DisableTableStats: true,
		Logger:            logger{failure},
		EventListener: &pebble.EventListener{
			BackgroundError: failure.set,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if failure.get() == nil { // after a failure, Pebble misses the tables that were discarded
					mark.markCorrupt()
				}
				failure.set(info.Details)
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // the other levels inherit it
	// The default scheduler wakes every 100 ms to notice a higher concurrency
	// limit. Here grantWaiting follows each raise, so this variant loses nothing.
	options.Experimental.CompactionScheduler = &compactionScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), failure: failure}
	tune(options)
	return options
}

// openPebble takes the result of newOptions, and enables compactions only after a success. A
// failed pebble.Open releases its lock and its caches without waiting for those that it has started.
func openPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	scheduler := options.Experimental.CompactionScheduler.(*compactionScheduler)
	scheduler.isEnabled.Store(true)
	scheduler.grantWaiting()
	return database, nil
}

// deletingCleaner has the methods of DeleteCleaner, and the unexported marker by
// which ArchiveCleaner keeps Pebble from holding three old logs for reuse. Those
// would take 48 MB of a catalog, and a salvage would take their old records for damage.
type deletingCleaner struct {
	pebble.DeleteCleaner
	archiveMarker
}

type archiveMarker struct{ pebble.ArchiveCleaner }

// logger discards Pebble's messages, and turns a fatal one into a failure.
type logger struct{ failure *failure }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

func (l logger) Fatalf(format string, arguments ...any) {
	l.failure.set(fmt.Errorf(format, arguments...))
}

// compactionScheduler starts no compaction after a failure, because Pebble
// would retry it without a pause.
type compactionScheduler struct {
	pebble.CompactionScheduler
	failure *failure
	// isEnabled is set by openPebble.
	isEnabled atomic.Bool
	// gate is nil unless the database is a record store.
	gate *mergeGate
}

// grantWaiting starts the waiting compactions, which Pebble does not request again.
func (s *compactionScheduler) grantWaiting() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

func (s *compactionScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, compactionLimit{db, s})
}

type compactionLimit struct {
	pebble.DBForCompaction
	scheduler *compactionScheduler
}

func (l compactionLimit) GetAllowedWithoutPermission() int {
	if !l.scheduler.isEnabled.Load() || l.scheduler.failure.get() != nil || !l.scheduler.gate.allowsMerge() {
		return 0
	}
	return l.DBForCompaction.GetAllowedWithoutPermission()
}
