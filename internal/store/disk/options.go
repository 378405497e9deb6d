package disk

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockCacheSize is shared by a process's databases, and also pays for their memtables.
	blockCacheSize = 128 << 20
	// maxOpenTableCount bounds the descriptors that a process's databases cache.
	maxOpenTableCount = 512
	// fileCacheShardCount is small because each shard has a goroutine.
	fileCacheShardCount = 2
	// maxMemTableSize is reached by doubling from 256 KiB as memtables fill.
	maxMemTableSize = 8 << 20
	// bloomBitsPerKey gives about 1% of false positives.
	bloomBitsPerKey = 10
	// maxL0SublevelCount is high enough that no write waits for a compaction,
	// which would never come after a failure.
	maxL0SublevelCount = 1000
)

// The caches live as long as the process.
var (
	getBlockCache = sync.OnceValue(func() *pebble.Cache { return pebble.NewCache(blockCacheSize) })
	getFileCache  = sync.OnceValue(func() *pebble.FileCache { return pebble.NewFileCache(fileCacheShardCount, maxOpenTableCount) })
)

func newOptions(fileSystem vfs.FS, failure *failure) *pebble.Options {
	options := &pebble.Options{
		FS:                    &failStopFS{FS: fileSystem, failure: failure},
		FormatMajorVersion:    pebble.FormatWALSyncChunks, // tells a corrupt log from a torn one
		Cache:                 getBlockCache(),
		FileCache:             getFileCache(),
		MemTableSize:          maxMemTableSize,
		L0StopWritesThreshold: maxL0SublevelCount,
		// Loading statistics retries without a pause if a table is unreadable.
		DisableTableStats: true,
		Logger:            logger{failure},
		EventListener: &pebble.EventListener{
			BackgroundError: failure.set,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { failure.set(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // the other levels inherit it
	// The default scheduler wakes every 100 ms to notice a higher concurrency
	// limit. Here the limit is always 1, so this variant loses nothing.
	options.Experimental.CompactionScheduler = compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), failure}
	return options
}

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
}

func (s compactionScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, compactionLimit{db, s.failure})
}

type compactionLimit struct {
	pebble.DBForCompaction
	failure *failure
}

func (l compactionLimit) GetAllowedWithoutPermission() int {
	if l.failure.get() != nil {
		return 0
	}
	return 1
}
