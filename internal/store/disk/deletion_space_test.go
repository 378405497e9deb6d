package disk

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func (f *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(f.capacity.Load()-f.getUsedSize(), 0))}, nil
}

// openNearlyFullStore returns expiringCount entries that expire at 10 and lastingCount that do not, with a fifth of their size free.
func openNearlyFullStore(t *testing.T, expiringCount, lastingCount uint64) (*limitedFS, *Records) {
	t.Helper()
	fileSystem := &limitedFS{FS: vfs.NewMem()}
	fileSystem.capacity.Store(1 << 30)
	records := openTestRecords(t, fileSystem, store.Quota{})
	t.Cleanup(func() { storetest.RequireNoError(t, records.Close()) })
	provider := storetest.NewPeerID(0)
	for _, lease := range []*record.Lease{storetest.NewLease(provider, 1, expiringCount, 10), storetest.NewLease(provider, expiringCount+1, expiringCount+lastingCount, 20)} {
		for batch := range slices.Chunk(storetest.NewRecords(v2.Scheme{}, lease), record.MaxBatchSize) {
			_, err := records.Put(provider, batch, nil)
			storetest.RequireNoError(t, err)
		}
	}
	storetest.RequireNoError(t, records.database.current.pebble.Flush())
	tableSize := getTableSize(records)
	records.database.current.pebble.TestOnlyWaitForCleaning()
	fileSystem.capacity.Store(fileSystem.getUsedSize() + tableSize/5)
	return fileSystem, records
}

func TestMassExpiryFreesANearlyFullDisk(t *testing.T) {
	t.Parallel()
	const lastingCount = 1000
	_, records := openNearlyFullStore(t, 200_000, lastingCount)
	tableSize := getTableSize(records)
	storetest.RequireNoError(t, records.Expire(10))
	if size, found := getTableSize(records), storetest.ScanAll(t, records, 0); size > tableSize/10 || len(found) != lastingCount {
		t.Errorf("%d entries take %d bytes of the former %d, expected %d entries in a tenth", len(found), size, tableSize, lastingCount)
	}
	requireConsistentCounts(t, records)
}

func TestExpiryThatNoMergeCanFollowLeavesSpaceForWrites(t *testing.T) {
	t.Parallel()
	const lastingCount = 200_000
	fileSystem, records := openNearlyFullStore(t, lastingCount, lastingCount)
	if err := records.Expire(10); !errors.Is(err, errDeletionPostponed) {
		t.Fatalf("Expire returned %v, expected %v", err, errDeletionPostponed)
	}
	storetest.RequireNoError(t, errors.Join(putBatch(records, 1, 0), records.database.current.pebble.Flush(), records.SaveState([]byte("state"))))
	fileSystem.capacity.Store(1 << 30)
	if storetest.RequireNoError(t, records.Expire(10)); records.GetCount() != lastingCount {
		t.Errorf("%d entries remain, expected %d", records.GetCount(), lastingCount)
	}
	requireConsistentCounts(t, records)
}
