package disk

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// sizedFS reports availableSize as its free space.
type sizedFS struct {
	vfs.FS
	availableSize atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableSize.Load()}, nil
}

func TestSortedRunsAreMergedOnlyOnceReadsHavePaidForIt(t *testing.T) {
	t.Parallel()
	const runCount = 8
	fileSystem := &sizedFS{FS: vfs.NewMem()}
	records := openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	for batchIndex := range runCount {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		storetest.RequireNoError(t, records.database.current.pebble.Flush())
	}
	for _, step := range []struct{ readCount, availableSize, expectedRunCount int }{{100, 1 << 30, runCount}, {2000, 1 << 10, runCount}, {2000, 1 << 30, 1}} {
		fileSystem.availableSize.Store(uint64(step.availableSize))
		for range step.readCount {
			storetest.RequireNoError(t, records.ReadPages(keyspace.Prefix{}, nil, 1, 0, func([]record.Record, bool) bool { return false }))
		}
		waitUntilCompacted(records)
		if count := records.database.current.pebble.Metrics().ReadAmp(); count != step.expectedRunCount {
			t.Errorf("%d sorted runs after %d more reads with %d free bytes, expected %d", count, step.readCount, step.availableSize, step.expectedRunCount)
		}
	}
}

func TestEndOfABulkLoadMergesItsSortedRuns(t *testing.T) {
	t.Parallel()
	fileSystem := &sizedFS{FS: vfs.NewMem()}
	fileSystem.availableSize.Store(1 << 30)
	records := openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	for batchIndex, expectedRunCount := range []int{1, 2, 1, 2} {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		storetest.RequireNoError(t, records.database.current.pebble.Flush())
		records.EndBulkLoad()
		waitUntilCompacted(records)
		if count := records.database.current.pebble.Metrics().ReadAmp(); count != expectedRunCount {
			t.Errorf("%d sorted runs after batch %d, expected %d", count, batchIndex, expectedRunCount)
		}
	}
}
