package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, os.WriteFile(path, edit(data), 0o600))
}

func flipMiddleBit(data []byte) []byte {
	if len(data) > 0 {
		data[len(data)/2] ^= 1
	}
	return data
}

func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no file %s: %v", directory, pattern, err)
	}
	return paths
}

// copyDirectory of an open database gives the files that a killed process leaves.
func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "copy")
	storetest.RequireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	storetest.RequireNoError(t, AcceptCopy(vfs.Default, directory))
	return directory
}

func TestCatalogWithCorruptLogRefusesToOpenAndKeepsItsFiles(t *testing.T) {
	const itemCount = 60
	stoppedDirectory := t.TempDir()
	catalog, err := OpenCatalog(stoppedDirectory)
	storetest.RequireNoError(t, err)
	for index := range itemCount {
		_, err := catalog.Add([][]byte{fmt.Append(nil, "multihash", index)}, uint64(index+1), []byte("state"))
		storetest.RequireNoError(t, err)
	}
	killedDirectory := copyDirectory(t, stoppedDirectory)
	storetest.RequireNoError(t, catalog.Close())
	countItems := func(directory string) int {
		catalog, err := OpenCatalog(directory)
		storetest.RequireNoError(t, err)
		defer catalog.Close()
		return catalog.GetCount()
	}
	for _, directory := range []string{stoppedDirectory, killedDirectory} {
		editFile(t, listFiles(t, directory, "*.log")[0], flipMiddleBit)
		for range 2 {
			_, err := OpenCatalog(directory)
			requireErrorText(t, err, "restore "+directory+" from a backup")
		}
		repairedDirectory := copyDirectory(t, directory)
		editFile(t, listFiles(t, repairedDirectory, "*.log")[0], flipMiddleBit)
		if count := countItems(repairedDirectory); count != itemCount {
			t.Errorf("the repaired catalog has %d items, expected %d", count, itemCount)
		}
		storetest.RequireNoError(t, os.Remove(filepath.Join(directory, WatermarkName)))
		for range 2 {
			if count := countItems(directory); count == 0 || count >= itemCount {
				t.Errorf("without its watermark the catalog has %d items, expected a part of %d", count, itemCount)
			}
		}
	}
}

const fixtureBatchCount = 12

// writeStoreWithTwoLogs returns the files of a store with a state, tables and two
// logs, as a crash during a flush leaves them.
func writeStoreWithTwoLogs(t *testing.T) string {
	var isFlushBlocked atomic.Bool
	directory, release := t.TempDir(), make(chan struct{})
	records, err := OpenRecordsOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFlushBlocked.Load() && op.Kind == errorfs.OpCreate && filepath.Ext(op.Path) == ".sst" {
			<-release
		}
		return nil
	})), directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	defer records.Close()
	defer close(release)
	storetest.RequireNoError(t, records.SaveState([]byte("state")))
	for batchIndex := range fixtureBatchCount {
		switch database := records.database.current.pebble; batchIndex {
		case fixtureBatchCount / 3:
			storetest.RequireNoError(t, database.Flush())
			database.TestOnlyWaitForCleaning()
			isFlushBlocked.Store(true)
		case fixtureBatchCount * 2 / 3:
			_, err := database.AsyncFlush()
			storetest.RequireNoError(t, err)
		}
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
	}
	if logs := listFiles(t, directory, "*.log"); len(logs) != 2 {
		t.Fatalf("the logs are %q, expected two", logs)
	}
	return copyDirectory(t, directory)
}

// recoverAndRead returns what a server finds in a store, and the damage that it is told of.
func recoverAndRead(directory string) (state []byte, recordCount int, damage, err error) {
	records, err := RecoverRecords(vfs.Default, directory, v2.Scheme{}, store.Quota{}, func(cause error) { damage = cause })
	if err != nil {
		return nil, 0, damage, err
	}
	state, err = records.LoadState()
	err = errors.Join(err, records.Scan(record.Range{}, 0, func(*record.Record) bool { recordCount++; return true }), records.Close())
	return state, recordCount, damage, err
}

func TestDamagedStoreIsWholeOrLosesItsState(t *testing.T) {
	t.Parallel()
	original := writeStoreWithTwoLogs(t)
	lastLog := filepath.Base(slices.Max(listFiles(t, original, "*.log")))
	for faultName, inject := range map[string]func(*testing.T, string){
		"flip": func(t *testing.T, path string) { editFile(t, path, flipMiddleBit) },
		"truncate": func(t *testing.T, path string) {
			editFile(t, path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"empty":  func(t *testing.T, path string) { editFile(t, path, func([]byte) []byte { return nil }) },
		"delete": func(t *testing.T, path string) { storetest.RequireNoError(t, os.Remove(path)) },
	} {
		for _, path := range listFiles(t, original, "*") {
			name := filepath.Base(path)
			t.Run(faultName+"/"+name, func(t *testing.T) {
				directory := copyDirectory(t, original)
				inject(t, filepath.Join(directory, name))
				state, count, damage, err := recoverAndRead(directory)
				if err != nil { // a corrupt block shows only when it is read, and the next start acts on it
					state, count, damage, err = recoverAndRead(directory)
				}
				storetest.RequireNoError(t, err)
				if isWhole := count == fixtureBatchCount*batchSize; damage == nil && (!isWhole || state == nil) || damage != nil && state != nil {
					t.Fatalf("the store has %d records and state %q, with damage %v", count, state, damage)
				}
				if name == lastLog && count < fixtureBatchCount*2/3*batchSize {
					t.Errorf("the store has %d records, expected all that precede the last log", count)
				}
				if nextState, nextCount, damage, err := recoverAndRead(directory); err != nil || damage != nil || nextCount != count || !bytes.Equal(nextState, state) {
					t.Errorf("the next start has %d records and state %q, with damage %v and error %v", nextCount, nextState, damage, err)
				}
			})
		}
	}
}

// The failing call moves through the opening of logs, tables and manifests, for reads too.
func TestStoreRecoversFromOneEMFILE(t *testing.T) {
	t.Parallel()
	for openNumber, hasFailed := int64(1), true; hasFailed; openNumber++ {
		t.Run(fmt.Sprint(openNumber), func(t *testing.T) {
			var remainingCount atomic.Int64
			fileSystem := vfs.NewCrashableMem()
			records := openTestRecords(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir) && remainingCount.Add(-1) == 0 {
					return syscall.EMFILE
				}
				return nil
			})), store.Quota{})
			defer records.Close()
			remainingCount.Store(openNumber)
			const batchCount = 6
			for batchIndex := range batchCount {
				if err := putBatch(records, 0, batchIndex); err != nil {
					storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
				}
				storetest.RequireNoError(t, records.database.current.pebble.Flush())
			}
			hasFailed = remainingCount.Swap(0) <= 0
			requireConsistentCounts(t, records)
			checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), []int{batchCount})
		})
	}
}
