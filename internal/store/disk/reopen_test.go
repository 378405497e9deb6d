package disk

import (
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// runAfterWriteError confirms one batch and has a second fail with writeErr, in
// the operations that isFailing selects. It runs check once writes succeed again.
func runAfterWriteError(t *testing.T, writeErr error, isFailing func(errorfs.OpKind) bool, check func(*testing.T, *vfs.MemFS, *Records)) {
	getFileCache() // the shared cache must be created outside the bubble
	synctest.Test(t, func(t *testing.T) {
		var isInjecting atomic.Bool
		fileSystem := vfs.NewCrashableMem()
		records := openTestRecords(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isInjecting.Load() && isFailing(op.Kind) {
				return writeErr
			}
			return nil
		})), store.Quota{})
		defer records.Close()
		storetest.RequireNoError(t, putBatch(records, 0, 0))
		requireConsistentCounts(t, records)
		isInjecting.Store(true)
		for range 3 {
			if err := putBatch(records, 0, 1); !errors.Is(err, writeErr) {
				t.Fatalf("Put returned %v, expected %v", err, writeErr)
			}
			time.Sleep(reopenInterval)
		}
		isInjecting.Store(false)
		check(t, fileSystem, records)
	})
}

func requireConsistentCounts(t *testing.T, records *Records) {
	t.Helper()
	indexedCount := 0
	storetest.RequireNoError(t, records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, 0, func(entries []store.IndexEntry) bool { indexedCount += len(entries); return true }))
	if count := len(storetest.ScanAll(t, records, 0)); count < batchSize || records.GetCount() != count || indexedCount != count {
		t.Fatalf("%d records were read, %d counted and %d indexed, expected equal counts of at least %d", count, records.GetCount(), indexedCount, batchSize)
	}
}

func isFileWrite(kind errorfs.OpKind) bool { return kind == errorfs.OpFileWrite }

func TestStoreRecoversWhenSpaceIsFreed(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.OpKind) bool{
		"write": isFileWrite,
		// The failed batch is in the log, and so appears after reopening.
		"sync": func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterWriteError(t, syscall.ENOSPC, isFailing, func(t *testing.T, fileSystem *vfs.MemFS, records *Records) {
				storetest.RequireNoError(t, records.SaveState([]byte("state")))
				requireConsistentCounts(t, records)
				storetest.RequireNoError(t, putBatch(records, 0, 1))
				checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), []int{2})
			})
		})
	}
}

func TestStoreStaysFailedIfSpaceIsFreedByDeletingItsLog(t *testing.T) {
	runAfterWriteError(t, syscall.ENOSPC, isFileWrite, func(t *testing.T, fileSystem *vfs.MemFS, records *Records) {
		names, err := fileSystem.List("/peer/records")
		storetest.RequireNoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".log") {
				storetest.RequireNoError(t, fileSystem.Remove("/peer/records/"+name))
			}
		}
		for range 3 {
			requireErrorText(t, records.SaveState(nil), "restart the peer")
			time.Sleep(reopenInterval)
		}
	})
}

func TestStoreStaysFailedAfterOtherWriteErrors(t *testing.T) {
	runAfterWriteError(t, syscall.EIO, isFileWrite, func(t *testing.T, _ *vfs.MemFS, records *Records) {
		if err := records.SaveState(nil); !errors.Is(err, syscall.EIO) {
			t.Fatalf("SaveState returned %v, expected EIO", err)
		}
	})
}
