package disk

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func TestOpenRejectsOtherContent(t *testing.T) {
	directory := t.TempDir()
	records, err := OpenRecords(directory, v1.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, records.Close())
	_, err = OpenRecords(directory, v2.Scheme{}, store.Quota{})
	requireErrorText(t, err, "holds the records of keyspace v1, expected the records of keyspace v2")
	_, err = OpenCatalog(directory)
	requireErrorText(t, err, "expected a catalog")
}

func TestOpenRejectsLockedDirectory(t *testing.T) {
	const variable = "WAYFERN_TEST_LOCKED_DIRECTORY"
	directory, isChild := os.LookupEnv(variable)
	if !isChild {
		directory = t.TempDir()
		records, err := OpenRecords(directory, v1.Scheme{}, store.Quota{})
		storetest.RequireNoError(t, err)
		defer records.Close()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+directory)
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("second process: %v\n%s", err, output)
		}
	}
	if _, err := OpenRecords(directory, v1.Scheme{}, store.Quota{}); !errors.Is(err, ErrLocked) {
		t.Fatalf("OpenRecords returned %v, expected ErrLocked", err)
	}
}

func TestCloseEndsGoroutinesAndLaterCalls(t *testing.T) {
	getFileCache() // its goroutines belong to the process
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	records, err := OpenRecords(t.TempDir(), v1.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	catalog, err := OpenCatalog(filepath.Join(t.TempDir(), "catalog"))
	storetest.RequireNoError(t, errors.Join(err, records.Close(), records.Close(), catalog.Close()))
	for _, state := range []store.State{records, catalog} {
		_, loadErr := state.LoadState()
		if saveErr := state.SaveState(nil); !errors.Is(loadErr, ErrClosed) || !errors.Is(saveErr, ErrClosed) {
			t.Fatalf("%T returned %v and %v, expected ErrClosed", state, loadErr, saveErr)
		}
	}
}

func TestCatalogCreatesDirectoryAtFirstWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "catalog")
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	defer catalog.Close()
	_, removeErr := catalog.Remove([][]byte{{1}})
	_, indexErr := catalog.UpdateIndex(v2.Scheme{})
	storetest.RequireNoError(t, errors.Join(removeErr, indexErr, catalog.Scan(v2.Scheme{}, 0, nil)))
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Stat returned %v before the first write", err)
	}
	storetest.RequireNoError(t, catalog.SaveState([]byte("state")))
	_, err = os.Stat(directory)
	storetest.RequireNoError(t, err)
}

func TestStateFileRejectsCorruptionAndOtherVersions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	storetest.RequireNoError(t, NewStateFile(path).SaveState([]byte("state")))
	valid, err := os.ReadFile(path)
	storetest.RequireNoError(t, err)
	loadData := func(data []byte) error {
		storetest.RequireNoError(t, os.WriteFile(path, data, 0o600))
		_, err := NewStateFile(path).LoadState()
		return err
	}
	for i := range valid {
		requireErrorText(t, loadData(valid[:i]), "corrupt")
		valid[i] ^= 1
		requireErrorText(t, loadData(valid), "corrupt")
		valid[i] ^= 1
	}
	requireErrorText(t, loadData(appendChecksum([]byte(stateFileMagic+"\x02\x00"))), "format version 2")
}

func TestCorruptTableFailsReads(t *testing.T) {
	directory := t.TempDir()
	records, err := OpenRecords(directory, v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	for batchIndex := range 20 {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
	}
	defer records.Close()
	storetest.RequireNoError(t, records.database.current.pebble.Flush())
	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	path := paths[1] // the first has the counters
	data, err := os.ReadFile(path)
	storetest.RequireNoError(t, err)
	data[len(data)/4] ^= 1 // in a block of entries
	storetest.RequireNoError(t, os.WriteFile(path, data, 0o600))
	if _, err := OpenRecords(copyDirectory(t, directory), v2.Scheme{}, store.Quota{}); !errors.Is(err, ErrDamaged) {
		t.Errorf("opening returned %v, expected ErrDamaged", err)
	}
	requireErrorText(t, records.Scan(record.Range{}, 0, func(*record.Record) bool { return true }), "checksum")
	requireErrorText(t, records.ScanOffsets(keyspace.Prefix{}, -1, func(uint64) bool { return true }), "checksum")
	requireErrorText(t, records.SaveState(nil), "checksum")
}
