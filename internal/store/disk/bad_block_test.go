package disk

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// badBlockFS fails every read of one block of a file, also after a rename.
type badBlockFS struct {
	vfs.FS
	file   fs.FileInfo
	offset int64
}

// newBadBlockFS selects the middle of the largest table in directory.
func newBadBlockFS(t *testing.T, directory string) badBlockFS {
	t.Helper()
	fileSystem := badBlockFS{FS: vfs.Default}
	for _, path := range listFiles(t, directory, "*.sst") {
		info, err := os.Stat(path)
		if storetest.RequireNoError(t, err); info.Size()/2 > fileSystem.offset {
			fileSystem.file, fileSystem.offset = info, info.Size()/2
		}
	}
	return fileSystem
}

func (f badBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if info, statErr := os.Stat(path); err != nil || statErr != nil || !os.SameFile(info, f.file) {
		return file, err
	}
	return &badBlockFile{File: file, path: path, badOffset: f.offset}, nil
}

type badBlockFile struct {
	vfs.File
	path              string
	offset, badOffset int64
}

func (f *badBlockFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(data)) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(data, offset)
}

func (f *badBlockFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

// writeFlushedStore returns the directory of a store with a state, whose entryCount entries are all in tables.
func writeFlushedStore(t *testing.T, entryCount int) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "records")
	records, err := OpenRecords(directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	stored := storetest.NewRecords(v2.Scheme{}, storetest.NewLease(storetest.NewPeerID(1), 1, uint64(entryCount), 100))
	for batch := range slices.Chunk(stored, record.MaxBatchSize) {
		_, err = records.Put(store.CopyWriter, batch, nil)
		storetest.RequireNoError(t, err)
	}
	storetest.RequireNoError(t, errors.Join(records.SaveState([]byte("state")), records.database.current.pebble.Flush(), records.Close()))
	logs, err := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range logs[:len(logs)-1] { // those that Pebble keeps for reuse still have entries
		err = errors.Join(err, os.Remove(path))
	}
	storetest.RequireNoError(t, errors.Join(err, os.Truncate(logs[len(logs)-1], 0)))
	return directory
}

func TestStoreWithABadBlockKeepsItsOtherRecords(t *testing.T) {
	t.Parallel()
	const maxLostCount = 100 // a bad block overlaps at most 3 blocks of a table
	for name, entryCount := range map[string]int{"found at the start": 3000, "found by the build of the index": minDeferredCount} {
		t.Run(name, func(t *testing.T) {
			directory := writeFlushedStore(t, entryCount)
			fileSystem := newBadBlockFS(t, directory)
			var damage error
			open := func() *Records {
				records, err := RecoverRecords(fileSystem, directory, v2.Scheme{}, store.Quota{}, func(cause error) { damage = cause })
				storetest.RequireNoError(t, err)
				return records
			}
			if entryCount == minDeferredCount {
				records := open()
				select {
				case <-records.Damaged():
				case <-time.After(time.Minute):
					t.Error("the store has not reported its damage")
				}
				_ = records.Close() // it repeats the failure
			}
			records := open()
			defer records.Close()
			state, err := records.LoadState()
			if requireConsistentCounts(t, records); !errors.Is(damage, ErrDamaged) || state != nil || err != nil || records.GetCount() < entryCount-maxLostCount || records.GetCount() == entryCount {
				t.Errorf("the store has %d of %d entries and the state %q (%v), with the damage %v", records.GetCount(), entryCount, state, err, damage)
			}
			if kept := listFiles(t, directory+damagedSuffix, "*.sst"); len(kept) != 1 || filepath.Base(kept[0]) != fileSystem.file.Name() {
				t.Errorf("the tables %q remain, expected only %s", kept, fileSystem.file.Name())
			}
		})
	}
}

func TestCatalogWithABadBlockCanBeSalvaged(t *testing.T) {
	directory := writeCatalogWithTwoTables(t)
	catalog, err := OpenCatalogOn(newBadBlockFS(t, directory), directory, func() error { return nil })
	storetest.RequireNoError(t, err)
	if storetest.RequireNoError(t, catalog.Close()); catalog.Damage == nil {
		t.Fatal("the catalog was not salvaged")
	}
	requireSalvagedItems(t, directory)
}

func TestTruncatedTableOfARunningStoreIsDamage(t *testing.T) {
	t.Parallel()
	directory := writeFlushedStore(t, 60_000) // more than the cache holds
	records, err := RecoverRecords(vfs.Default, directory, v2.Scheme{}, store.Quota{}, func(damage error) { t.Error(damage) })
	storetest.RequireNoError(t, err)
	defer records.Close()
	for _, path := range listFiles(t, directory, "*.sst") {
		storetest.RequireNoError(t, os.Truncate(path, 100))
	}
	err = records.Scan(record.Range{}, 0, func(*record.Record) bool { return true })
	select {
	case <-records.Damaged():
	case <-time.After(time.Minute):
		t.Errorf("the store reports no damage after the error %v", err)
	}
}

func TestCorruptStateIsFoundByTheFirstStart(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "records")
	records, err := OpenRecords(directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	state := make([]byte, 20_000) // in a table of its own, which is the largest
	_, err = rand.Read(state)
	storetest.RequireNoError(t, errors.Join(err, putBatch(records, 0, 0), records.database.current.pebble.Flush()))
	storetest.RequireNoError(t, errors.Join(records.SaveState(state), records.database.current.pebble.Flush(), records.Close()))
	editFile(t, filepath.Join(directory, newBadBlockFS(t, directory).file.Name()), flipMiddleBit)
	if state, count, damage, err := recoverAndRead(directory); err != nil || damage == nil || state != nil || count != batchSize {
		t.Errorf("the store has %d records and %d bytes of state, with damage %v and error %v", count, len(state), damage, err)
	}
}
