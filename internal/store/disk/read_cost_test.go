package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestSortedRunsAreMergedOnlyOnceReadsHavePaidForIt(t *testing.T) {
	t.Parallel()
	const runCount = 8
	records := openTestRecords(t, vfs.NewMem(), store.Quota{})
	defer records.Close()
	for batchIndex := range runCount {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		storetest.RequireNoError(t, records.database.current.pebble.Flush())
	}
	for _, step := range []struct{ readCount, expectedRunCount int }{{100, runCount}, {2000, 1}} {
		for range step.readCount {
			storetest.RequireNoError(t, records.ReadPages(keyspace.Prefix{}, nil, 1, 0, func([]record.Record, bool) bool { return false }))
		}
		waitUntilCompacted(records)
		if count := records.database.current.pebble.Metrics().ReadAmp(); count != step.expectedRunCount {
			t.Errorf("%d sorted runs after %d more reads, expected %d", count, step.readCount, step.expectedRunCount)
		}
	}
}
