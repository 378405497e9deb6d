package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// The hard link shares WATERMARK, which is overwritten in place, with the original.
func TestOutdatedHardLinksOfARecordStoreCountAsRestored(t *testing.T) {
	open := markedOpeners["records"]
	parent := writeBackupAndMore(t, open)
	directory := filepath.Join(parent, "data")
	runShell(t, parent, `rm -r backup; mkdir -p backup/MARKER; cd data; for name in $(find . -type f); do ln $name ../backup/$name; done`)
	opened := open(t, vfs.Default, directory)
	storetest.RequireNoError(t, errors.Join(opened.save([]byte("latest")), opened.close()))
	runShell(t, parent, "rm -r data; mv backup data")
	expectRestored(t, open, vfs.Default, directory, true)
}

func TestOutdatedCopyWithoutAMarkerCountsAsRestored(t *testing.T) {
	open := markedOpeners["records"]
	parent := writeBackupAndMore(t, open)
	runShell(t, parent, "rm -r data backup/MARKER; cp -Rp backup data")
	opened := open(t, vfs.Default, filepath.Join(parent, "data"))
	storetest.RequireNoError(t, opened.close())
	knownbug.ExpectFailure(t, 402, func(t testing.TB) {
		if !opened.isRestored {
			t.Error("a copy that lacks the last save opened as the original")
		}
	})
}

func TestRecordStoreNoticesALogThatIsLostWithThePower(t *testing.T) {
	const directory = "/records"
	fileSystem := vfs.NewCrashableMem()
	records, err := OpenRecordsOn(fileSystem, directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, errors.Join(records.SaveState([]byte("state")), records.Close()))
	records, err = OpenRecordsOn(fileSystem, directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, putBatch(records, 0, 0))
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	storetest.RequireNoError(t, records.Close())
	names, err := crashed.List(directory)
	storetest.RequireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, logSuffix) {
			storetest.RequireNoError(t, crashed.Remove(crashed.PathJoin(directory, name)))
		}
	}
	var damage error
	records, err = RecoverRecords(crashed, directory, v2.Scheme{}, store.Quota{}, func(cause error) { damage = cause })
	storetest.RequireNoError(t, err)
	recordCount := records.GetCount()
	storetest.RequireNoError(t, records.Close())
	knownbug.ExpectFailure(t, 403, func(t testing.TB) {
		if recordCount < batchSize && damage == nil {
			t.Errorf("the store has %d of %d confirmed records, and reports no damage", recordCount, batchSize)
		}
	})
}

func TestCatalogWithoutWatermarkKeepsTheItemsOfATableWithACorruptFooter(t *testing.T) {
	directory := copyDirectory(t, writeCatalogWithTwoTables(t))
	editFile(t, listFiles(t, directory, "*.sst")[0], func(data []byte) []byte { return flipBit(data, 8*len(data)-1) })
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	itemCount := catalog.GetCount()
	_, err = os.Stat(directory + damagedSuffix)
	storetest.RequireNoError(t, errors.Join(err, catalog.Close()))
	knownbug.ExpectFailure(t, 45, func(t testing.TB) {
		if expectedCount := salvageItemCount + loggedCount - withdrawnCount; itemCount != expectedCount {
			t.Errorf("the catalog has %d items, expected %d", itemCount, expectedCount)
		}
	})
}

// A handoff deletes the entries of a server's former keys.
func TestDeletionOfAllEntriesFreesTheLeaseQuota(t *testing.T) {
	records, err := OpenRecordsOn(vfs.NewMem(), "/records", v2.Scheme{}, store.Quota{MaxLeaseBytes: 4000})
	storetest.RequireNoError(t, err)
	defer records.Close()
	putProvider := func(index int) error {
		lease := storetest.NewLease(storetest.NewPeerID(index), 1, 1, 1000)
		_, err := records.Put(lease.Provider, []record.Record{storetest.NewRecord(v2.Scheme{}, lease, 1, index)}, nil)
		return err
	}
	storedCount := 0
	for storedCount < 1000 && putProvider(storedCount) == nil {
		storedCount++
	}
	if storedCount == 0 || !records.IsLeaseQuotaFull() {
		t.Fatalf("the lease quota is not full after %d providers", storedCount)
	}
	storetest.RequireNoError(t, records.Delete(keyspace.FullSet()))
	err = putProvider(storedCount)
	knownbug.ExpectFailure(t, 80, func(t testing.TB) {
		if err != nil {
			t.Errorf("a store without entries refused a record: %v", err)
		}
	})
}
