package disk

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// fillLevelZero writes more sorted runs than start a compaction, and returns their total size.
func fillLevelZero(t *testing.T, records *Records) (tableSize uint64) {
	t.Helper()
	const runCount = 40
	for batchIndex := range runCount {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		storetest.RequireNoError(t, records.database.current.pebble.Flush())
	}
	requireNoCompaction(t, records)
	return uint64(getTableSize(records))
}

func requireNoCompaction(t *testing.T, records *Records) {
	t.Helper()
	current := records.database.current
	storetest.RequireNoError(t, current.runTransaction(current.mergeGate.checkSpace))
	if metrics := current.pebble.Metrics(); metrics.Compact.Count+metrics.Compact.NumInProgress > 0 {
		t.Fatalf("%d compactions started without free space for their output, expected none", metrics.Compact.Count+metrics.Compact.NumInProgress)
	}
}

func waitUntilLevelZeroIsMerged(t *testing.T, records *Records) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); records.database.current.pebble.Metrics().Levels[0].Sublevels >= 16; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no compaction has merged level 0 within a minute")
		}
	}
}

func openRecordsWithoutMergeSpace(t *testing.T) (*sizedFS, *Records) {
	t.Helper()
	fileSystem := &sizedFS{FS: vfs.NewMem()}
	return fileSystem, openTestRecords(t, fileSystem, store.Quota{})
}

func TestMergeIsPostponedUntilItsOutputFits(t *testing.T) {
	fileSystem, records := openRecordsWithoutMergeSpace(t)
	tableSize, entryCount := fillLevelZero(t, records), records.GetCount()
	fileSystem.availableSize.Store(tableSize / 2)
	storetest.RequireNoError(t, records.Close())
	records = openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	requireNoCompaction(t, records)
	fileSystem.availableSize.Store(3 * tableSize)
	if waitUntilLevelZeroIsMerged(t, records); records.GetCount() != entryCount {
		t.Errorf("the store has %d entries, expected %d", records.GetCount(), entryCount)
	}
}

func TestDeletedEntriesAreReclaimedWithLessSpaceThanTheTablesTake(t *testing.T) {
	fileSystem, records := openRecordsWithoutMergeSpace(t)
	defer records.Close()
	tableSize := fillLevelZero(t, records)
	fileSystem.availableSize.Store(tableSize / 2)
	storetest.RequireNoError(t, records.Delete(keyspace.Prefix{}.Set()))
	storetest.RequireNoError(t, records.database.current.pebble.Flush())
	if waitUntilLevelZeroIsMerged(t, records); uint64(getTableSize(records)) > tableSize/2 {
		t.Errorf("tables take %d bytes after the deletion of all entries, and took %d before", getTableSize(records), tableSize)
	}
}

func TestCloseCancelsAPostponedReclaim(t *testing.T) {
	_, records := openRecordsWithoutMergeSpace(t)
	fillLevelZero(t, records)
	records.database.current.startReclaim(0)
	requireNoCompaction(t, records)
	storetest.RequireNoError(t, records.Close())
}

func TestPostponedMergesNeverStallWrites(t *testing.T) {
	t.Parallel()
	const runCount = 1100 // Pebble's limit was 1,000
	_, records := openRecordsWithoutMergeSpace(t)
	done := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < runCount && err == nil; index++ {
			err = errors.Join(records.SaveState([]byte{byte(index)}), records.database.current.pebble.Flush())
		}
		done <- err
	}()
	select {
	case err := <-done:
		if sublevelCount := records.database.current.pebble.Metrics().Levels[0].Sublevels; err != nil || sublevelCount < runCount {
			t.Errorf("the writes returned %v and left %d sorted runs, expected %d", err, sublevelCount, runCount)
		}
		storetest.RequireNoError(t, records.Close())
	case <-time.After(5 * time.Minute):
		t.Fatal("a write waits for a postponed merge")
	}
}
