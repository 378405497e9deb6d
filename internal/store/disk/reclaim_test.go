package disk

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func waitUntilCompacted(records *Records) {
	isBusy := func(d *database) bool {
		metrics := d.pebble.Metrics()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.stopReclaim != nil || metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0
	}
	for isBusy(records.database.current) {
		time.Sleep(5 * time.Millisecond)
	}
}

func getTableSize(records *Records) int64 {
	waitUntilCompacted(records)
	return records.database.current.pebble.Metrics().Total().TablesSize
}

// runCycle renews the newer half of a provider's entries, adds as many, and
// expires the older half.
func runCycle(t testing.TB, records *Records, cycle, entryCount int) {
	half, provider := uint64(entryCount/2), storetest.NewPeerID(0)
	lease := storetest.NewLease(provider, uint64(cycle)*half, uint64(cycle+2)*half-1, int64(cycle+1))
	for batch := range slices.Chunk(storetest.NewRecords(v2.Scheme{}, lease)[min(cycle, 1)*int(half):], record.MaxBatchSize) {
		_, err := records.Put(provider, batch, nil)
		storetest.RequireNoError(t, err)
	}
	if storetest.RequireNoError(t, records.Expire(int64(cycle))); records.GetCount() != entryCount {
		t.Fatalf("%d entries remain after cycle %d, expected %d", records.GetCount(), cycle, entryCount)
	}
}

func TestDiskStaysLevelOverCyclesAndEmptiesOnExpiry(t *testing.T) {
	t.Parallel()
	const entryCount, cycleCount, maxEntrySize = 5000, 20, 230
	records, err := OpenRecords(t.TempDir(), v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	defer records.Close()
	for cycle := range cycleCount {
		if runCycle(t, records, cycle, entryCount); getTableSize(records) > entryCount*maxEntrySize {
			t.Fatalf("tables take %d bytes after cycle %d, expected at most %d for each of %d entries", getTableSize(records), cycle, maxEntrySize, entryCount)
		}
	}
	if storetest.RequireNoError(t, records.Expire(cycleCount)); getTableSize(records) > 4096 {
		t.Fatalf("tables take %d bytes after all entries expired", getTableSize(records))
	}
}

// A compaction that a failure has stopped must not keep Close waiting.
func TestWriteErrorDuringReclaimLosesNothing(t *testing.T) {
	t.Parallel()
	const entryCount = 2 * minReclaimedRowCount
	fileSystem, isInjecting := vfs.NewCrashableMem(), atomic.Bool{}
	records := openTestRecords(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isInjecting.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	})), store.Quota{})
	runCycle(t, records, 0, entryCount)
	storetest.RequireNoError(t, records.database.current.pebble.Flush())
	renewal := storetest.NewLease(storetest.NewPeerID(0), 0, entryCount/2-1, 2)
	_, err := records.Put(renewal.Provider, nil, []*record.Lease{renewal})
	storetest.RequireNoError(t, errors.Join(err, records.Records.Expire(1)))
	isInjecting.Store(true)
	for storetest.RequireNoError(t, records.runDeletion(func() error { return nil })); records.database.current.failure.get() == nil; {
		time.Sleep(time.Millisecond)
	}
	if err := records.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Close returned %v, expected EIO", err)
	}
	records = openTestRecords(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), store.Quota{})
	defer records.Close()
	if count := len(storetest.ScanAll(t, records, 0)); count != entryCount/2 || records.GetCount() != count {
		t.Fatalf("%d entries are readable and %d counted, expected %d", count, records.GetCount(), entryCount/2)
	}
}

// BenchmarkCycles reports the size of the directory of one production keyspace.
func BenchmarkCycles(b *testing.B) {
	const entryCount, cycleCount = 665_000, 20
	for b.Loop() {
		directory := b.TempDir()
		records, err := OpenRecords(directory, v2.Scheme{}, store.Quota{})
		storetest.RequireNoError(b, err)
		var sizes []float64
		for cycle := range cycleCount + 1 {
			runCycle(b, records, cycle, entryCount)
			waitUntilCompacted(records)
			sizes = append(sizes, float64(storetest.GetDirectorySize(b, directory))/1e6)
		}
		b.ReportMetric(sizes[1], "first-MB")
		b.ReportMetric(slices.Max(sizes[1:]), "max-MB")
		b.ReportMetric(sizes[cycleCount], "last-MB")
		storetest.RequireNoError(b, records.Close())
	}
}
