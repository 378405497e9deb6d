package schema_test

import (
	"path/filepath"
	"testing"

	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// backend returns functions that open a store. Each further call reopens it.
type backend struct {
	newRecordsOpener func(*testing.T, store.Quota) func() store.Records
	newCatalogOpener func(*testing.T) func() store.Catalog
}

var memoryBackend = backend{
	func(_ *testing.T, quota store.Quota) func() store.Records {
		records := memory.NewRecords(quota)
		return func() store.Records { records = records.Clone(); return records }
	},
	func(*testing.T) func() store.Catalog {
		catalog := memory.NewCatalog()
		return func() store.Catalog { catalog = catalog.Clone(); return catalog }
	},
}

var diskBackend = backend{
	func(t *testing.T, quota store.Quota) func() store.Records {
		open := newDiskOpener(t, func(directory string) (*disk.Records, error) { return disk.OpenRecords(directory, v2.Scheme{}, quota) })
		return func() store.Records { return open() }
	},
	func(t *testing.T) func() store.Catalog {
		open := newDiskOpener(t, disk.OpenCatalog)
		return func() store.Catalog { return open() }
	},
}

func newDiskOpener[S interface{ Close() error }](t *testing.T, open func(string) (S, error)) func() S {
	directory, closeStore := filepath.Join(t.TempDir(), "store"), func() error { return nil }
	t.Cleanup(func() { storetest.RequireNoError(t, closeStore()) })
	return func() S {
		storetest.RequireNoError(t, closeStore())
		opened, err := open(directory)
		storetest.RequireNoError(t, err)
		closeStore = opened.Close
		return opened
	}
}

func runOnBackends(t *testing.T, test func(*testing.T, backend)) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { test(t, memoryBackend) })
	t.Run("disk", func(t *testing.T) { test(t, diskBackend) })
}

func TestStateDistinguishesEmptyFromMissing(t *testing.T) {
	checkState := func(t *testing.T, open func() store.State) {
		if state, err := open().LoadState(); state != nil || err != nil {
			t.Fatalf("new store has state %q, error %v", state, err)
		}
		for _, expected := range []string{"first", "", "second"} {
			buffer := []byte(expected)
			storetest.RequireNoError(t, open().SaveState(buffer))
			clear(buffer)
			if state, err := open().LoadState(); state == nil || string(state) != expected || err != nil {
				t.Fatalf("state is %q, error %v, expected %q", state, err, expected)
			}
		}
	}
	memoryState, path := memory.NewState(), filepath.Join(t.TempDir(), "state")
	checkState(t, func() store.State { memoryState = memoryState.Clone(); return memoryState })
	checkState(t, func() store.State { return disk.NewStateFile(path) })
	runOnBackends(t, func(t *testing.T, b backend) {
		openRecords, openCatalog := b.newRecordsOpener(t, store.Quota{}), b.newCatalogOpener(t)
		checkState(t, func() store.State { return openRecords() })
		checkState(t, func() store.State { return openCatalog() })
	})
}

func TestMemoryCloneIsIndependent(t *testing.T) {
	original, provider := memory.NewRecords(store.Quota{}), storetest.NewPeerID(0)
	putLease(t, original, storetest.NewLease(provider, 1, 100, 10))
	clone := original.Clone()
	putLease(t, original, storetest.NewLease(provider, 1, 200, 20))
	storetest.RequireNoError(t, clone.Expire(5))
	requireCount(t, clone, 100)
	storetest.RequireNoError(t, clone.Expire(10))
	requireCount(t, clone, 0)
	requireCount(t, original, 200)
}
