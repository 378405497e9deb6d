package disk

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func openTestRecords(t *testing.T, fileSystem vfs.FS, quota store.Quota) *Records {
	t.Helper()
	records, err := OpenRecordsOn(fileSystem, "/peer/records", v2.Scheme{}, quota)
	storetest.RequireNoError(t, err)
	return records
}

const batchSize = 25

// putBatch writes a provider's batch with the given index, under its own lease.
func putBatch(records *Records, providerIndex, batchIndex int) error {
	first := uint64(batchIndex * batchSize)
	lease := storetest.NewLease(storetest.NewPeerID(providerIndex), first, first+batchSize-1, 10)
	_, err := records.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil)
	return err
}

// checkRecovery checks that each provider's confirmed batches are present, that
// no batch is partial, and that the total and per-writer counts are exact.
func checkRecovery(t *testing.T, fileSystem vfs.FS, confirmedCounts []int) {
	t.Helper()
	records, totalCount := openTestRecords(t, fileSystem, store.Quota{}), 0
	batchCounts, isReadable := make([]int, len(confirmedCounts)), map[uint64]bool{}
	for _, r := range storetest.ScanAll(t, records, 0) {
		isReadable[r.ComputeFingerprint()] = true
	}
	for i, confirmedCount := range confirmedCounts {
		count := 0
		storetest.RequireNoError(t, records.ScanProviderIndex(storetest.NewPeerID(i), 0, math.MaxUint64, func(entry *store.IndexEntry) bool {
			if count++; !isReadable[entry.Fingerprint] {
				t.Errorf("the index has %x, which lacks its entry or its lease", entry.Fingerprint)
			}
			return true
		}))
		if count < confirmedCount*batchSize || count%batchSize != 0 {
			t.Fatalf("provider %d has %d entries after %d confirmed batches of %d", i, count, confirmedCount, batchSize)
		}
		batchCounts[i], totalCount = count/batchSize, totalCount+count
	}
	if records.GetCount() != totalCount || len(isReadable) != totalCount {
		t.Fatalf("%d entries are counted and %d readable, expected %d", records.GetCount(), len(isReadable), totalCount)
	}
	storetest.RequireNoError(t, records.Close())
	records = openTestRecords(t, fileSystem, store.Quota{MaxEntriesPerWriter: (batchCounts[0] + 1) * batchSize})
	defer records.Close()
	storetest.RequireNoError(t, putBatch(records, 0, batchCounts[0]))
	if err := putBatch(records, 0, batchCounts[0]+1); !errors.Is(err, store.ErrQuota) {
		t.Fatalf("Put beyond the quota of the writer returned %v", err)
	}
}

func TestReturnedWritesSurviveCrash(t *testing.T) {
	t.Parallel()
	const writerCount, batchCount = 4, 120
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	records := openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	var confirmedCounts [writerCount]atomic.Int64
	var group sync.WaitGroup
	crashRequests := make(chan struct{})
	for i := range writerCount {
		group.Go(func() {
			for batchIndex := range batchCount {
				if err := putBatch(records, i, batchIndex); err != nil {
					t.Error(err)
				}
				if confirmedCounts[i].Add(1)%24 == 0 {
					crashRequests <- struct{}{}
				}
			}
		})
	}
	go func() { group.Wait(); close(crashRequests) }()
	var checks []func()
	for range crashRequests {
		counts := make([]int, writerCount)
		for i := range counts {
			counts[i] = int(confirmedCounts[i].Load())
		}
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(checks) % 3), RNG: random})
		checks = append(checks, func() { checkRecovery(t, crashed, counts) })
	}
	for _, check := range checks {
		check()
	}
}

func TestUnsyncedWriteIsNeitherReadNorConfirmed(t *testing.T) {
	getFileCache() // the shared cache must be created outside the bubble
	synctest.Test(t, func(t *testing.T) {
		var isBlocking atomic.Bool
		var syncCount, returnedCount atomic.Int64
		release := make(chan struct{})
		records := openTestRecords(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isBlocking.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				if !strings.HasSuffix(op.Path, WatermarkName) { // how many Puts share each of its syncs depends on the scheduler
					syncCount.Add(1)
				}
				<-release
			}
			return nil
		})), store.Quota{})
		defer records.Close()
		isBlocking.Store(true)
		for _, batchIndex := range []int{0, 0, 1, 2, 3} { // the second Put finds its entries present
			go func() {
				if err := putBatch(records, 0, batchIndex); err != nil {
					t.Error(err)
				}
				returnedCount.Add(1)
			}()
			synctest.Wait()
		}
		if readCount := len(storetest.ScanAll(t, records, 0)); readCount+records.GetCount() > 0 || returnedCount.Load() > 0 {
			t.Errorf("before the sync, %d records were read, %d counted and %d Puts returned", readCount, records.GetCount(), returnedCount.Load())
		}
		close(release)
		synctest.Wait()
		if readCount := len(storetest.ScanAll(t, records, 0)); readCount != 4*batchSize || returnedCount.Load() != 5 || syncCount.Load() != 2 {
			t.Errorf("%d records were read after %d Puts and %d syncs, expected 100, 5 and 2", readCount, returnedCount.Load(), syncCount.Load())
		}
	})
}

// newFailingFS fails its nth write operation with writeErr, and no other, so that
// a store which carries on after the error is noticed.
func newFailingFS(fileSystem vfs.FS, operationNumber int64, writeErr error) (_ vfs.FS, hasFailed func() bool) {
	var operationCount atomic.Int64
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && operationCount.Add(1) == operationNumber {
			return writeErr
		}
		return nil
	})), func() bool { return operationCount.Load() >= operationNumber }
}

// The failing operation moves through Open, log writes and rotations, flushes,
// compactions and manifest updates.
func TestWriteErrorAtAnyOperationIsReturnedAndLosesNothing(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	for _, writeErr := range []error{syscall.EIO, syscall.ENOSPC} {
		for shardIndex := range int64(shardCount) {
			t.Run(fmt.Sprintf("%v/%d", writeErr, shardIndex), func(t *testing.T) {
				t.Parallel()
				failEachOperation(t, writeErr, 1+shardIndex, shardCount)
			})
		}
	}
}

func failEachOperation(t *testing.T, writeErr error, firstNumber, step int64) {
	for operationNumber := firstNumber; ; operationNumber += step {
		fileSystem := vfs.NewCrashableMem()
		failingFS, hasFailed := newFailingFS(fileSystem, operationNumber, writeErr)
		isChecked := false
		confirmedCount, err := writeUntilError(failingFS, func(confirmedCount int) {
			// A later flush would hide a Put that ignored the failure of its own log write.
			if hasFailed() && !isChecked {
				isChecked = true
				checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), []int{confirmedCount})
			}
		})
		if !hasFailed() {
			storetest.RequireNoError(t, err)
			return
		}
		// If only background work ran out of space, the next call reopens the store.
		if isRecovered := err == nil && isTransient(writeErr); !errors.Is(err, writeErr) && !isRecovered {
			t.Fatalf("failure of operation %d ended with %v, expected %v", operationNumber, err, writeErr)
		}
		checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), []int{confirmedCount})
		checkRecovery(t, fileSystem, []int{confirmedCount})
	}
}

func writeUntilError(fileSystem vfs.FS, onConfirmed func(confirmedCount int)) (confirmedCount int, err error) {
	records, err := OpenRecordsOn(fileSystem, "/peer/records", v2.Scheme{}, store.Quota{})
	if err != nil {
		return 0, err
	}
	for confirmedCount < 6 && err == nil {
		if err = putBatch(records, 0, confirmedCount); err == nil {
			confirmedCount++
			onConfirmed(confirmedCount)
			err = records.database.current.pebble.Flush()
		}
	}
	return confirmedCount, errors.Join(err, records.Close())
}

func TestStateFileIsOldOrNewAfterFailureAndCrash(t *testing.T) {
	for operationNumber, hasFailed := int64(1), true; hasFailed; operationNumber++ {
		fileSystem := vfs.NewCrashableMem()
		storetest.RequireNoError(t, (&stateFile{fileSystem: fileSystem, path: "/state"}).SaveState([]byte("old")))
		failingFS, checkFailed := newFailingFS(fileSystem, operationNumber, syscall.ENOSPC)
		saveErr := (&stateFile{fileSystem: failingFS, path: "/state"}).SaveState([]byte("new"))
		hasFailed = checkFailed()
		state, err := (&stateFile{fileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{}), path: "/state"}).LoadState()
		if err != nil || hasFailed != (saveErr != nil) || string(state) != "new" && (!hasFailed || string(state) != "old") {
			t.Fatalf("operation %d: SaveState returned %v; after a crash the state is %q, error %v", operationNumber, saveErr, state, err)
		}
	}
}
