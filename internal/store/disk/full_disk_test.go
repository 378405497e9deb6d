package disk

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// limitedFS writes as much as fits in capacity, which counts the files of one store.
type limitedFS struct {
	vfs.FS
	capacity atomic.Int64
}

func (f *limitedFS) getUsedSize() (size int64) {
	names, _ := f.List("/peer/records")
	for _, name := range names {
		if info, err := f.Stat("/peer/records/" + name); err == nil {
			size += info.Size()
		}
	}
	return size
}

func (f *limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return &limitedFile{file, f}, err
}

type limitedFile struct {
	vfs.File
	fileSystem *limitedFS
}

func (f *limitedFile) Write(data []byte) (int, error) {
	freeSize := max(f.fileSystem.capacity.Load()-f.fileSystem.getUsedSize(), 0)
	if int64(len(data)) <= freeSize {
		return f.File.Write(data)
	}
	count, _ := f.File.Write(data[:freeSize])
	return count, &fs.PathError{Op: "write", Err: syscall.ENOSPC}
}

const fullBatchCount = 20

// runOnFullDisk runs check on a store whose log has fullBatchCount batches, and whose next write has failed.
func runOnFullDisk(t *testing.T, check func(*testing.T, *limitedFS, *Records)) {
	getFileCache() // the shared cache must be created outside the bubble
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &limitedFS{FS: vfs.NewMem()}
		fileSystem.capacity.Store(1 << 30)
		records := openTestRecords(t, fileSystem, store.Quota{})
		defer records.Close()
		for batchIndex := range fullBatchCount {
			storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		}
		fileSystem.capacity.Store(fileSystem.getUsedSize())
		if err := putBatch(records, 0, fullBatchCount); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Put returned %v, expected ENOSPC", err)
		}
		check(t, fileSystem, records)
	})
}

func TestStoreOnAFullDiskIsReadableAndConfirmsNothing(t *testing.T) {
	runOnFullDisk(t, func(t *testing.T, _ *limitedFS, records *Records) {
		for range 6 {
			if count := len(storetest.ScanAll(t, records, 0)); count != fullBatchCount*batchSize {
				t.Fatalf("%d records were read, expected %d", count, fullBatchCount*batchSize)
			}
			if err := putBatch(records, 0, 0); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("a Put of stored records returned %v, expected ENOSPC", err)
			}
			time.Sleep(reopenInterval / 2)
		}
	})
}

func TestSpaceThatIsFreedInSmallStepsAddsUp(t *testing.T) {
	runOnFullDisk(t, func(t *testing.T, fileSystem *limitedFS, records *Records) {
		for range 40 {
			fileSystem.capacity.Add(8 << 10)
			time.Sleep(reopenInterval)
			if putBatch(records, 0, fullBatchCount) == nil {
				requireConsistentCounts(t, records)
				return
			}
		}
		t.Fatalf("the store still fails, and its files have grown to %d bytes", fileSystem.getUsedSize())
	})
}

func TestOverlappingReadsDoNotPreventARecovery(t *testing.T) {
	runOnFullDisk(t, func(t *testing.T, fileSystem *limitedFS, records *Records) {
		storetest.ScanAll(t, records, 0)
		fileSystem.capacity.Store(1 << 30)
		defer time.Sleep(reopenInterval)
		for range 100 {
			go func() {
				_ = records.Scan(record.Range{}, 0, func(*record.Record) bool { time.Sleep(reopenInterval / 2); return false })
			}()
			if time.Sleep(reopenInterval / 5); putBatch(records, 0, fullBatchCount) == nil {
				return
			}
		}
		t.Fatal("the store still refuses writes")
	})
}
