package disk

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/storetest"
)

const cachePath = "/state"

func expectCachedState(t *testing.T, fileSystem vfs.FS, description, expected string) {
	t.Helper()
	if state, err := NewCacheFileOn(fileSystem, cachePath).LoadState(); err != nil || string(state) != expected {
		t.Errorf("%s: the state is %q with error %v, expected %q", description, state, err, expected)
	}
}

func TestUnsyncedStateSurvivesACrashAndFallsBackAfterAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	counted, syncCount := newSyncCountingFS(fileSystem)
	cache := NewCacheFileOn(counted, cachePath)
	storetest.RequireNoError(t, cache.SaveState([]byte("synced")))
	syncCount.Store(0)
	for _, state := range []string{"a long unsynced state", "short"} {
		storetest.RequireNoError(t, cache.SaveUnsynced([]byte(state)))
		expectCachedState(t, fileSystem, "after a crash", state)
	}
	if count := syncCount.Load(); count != 0 {
		t.Errorf("SaveUnsynced made %d syncs, expected 0", count)
	}
	expectCachedState(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "after a loss of power", "synced")

	storetest.RequireNoError(t, syncFiles(fileSystem, "/", func(string) bool { return true }))
	storetest.RequireNoError(t, cache.SaveState([]byte("synced")))
	expectCachedState(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "after a synced save of the first state", "synced")
}

func TestOverlayOfAReplacedStateFileIsIgnored(t *testing.T) {
	fileSystem := vfs.NewMem()
	storetest.RequireNoError(t, NewCacheFileOn(fileSystem, cachePath).SaveUnsynced([]byte("overlay")))
	expectCachedState(t, fileSystem, "without a state file", "overlay")
	storetest.RequireNoError(t, NewStateFileOn(fileSystem, cachePath).SaveState([]byte("earlier release")))
	expectCachedState(t, fileSystem, "after a save that ignored the overlay", "earlier release")
}

func TestUnsyncedSaveReplacesACorruptStateFile(t *testing.T) {
	fileSystem := vfs.NewMem()
	file, err := fileSystem.Create(cachePath, vfs.WriteCategoryUnspecified)
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, file.Close())
	storetest.RequireNoError(t, NewCacheFileOn(fileSystem, cachePath).SaveUnsynced([]byte("new")))
	expectCachedState(t, fileSystem, "after the save", "new")
}

func TestTornOverlayIsIgnored(t *testing.T) {
	base, former, next := []byte("base"), []byte("the former state"), []byte("one that follows")
	formerData, nextData := encodeOverlay(base, former), encodeOverlay(base, next)
	for size := range nextData {
		if state := decodeOverlay(base, nextData[:size]); !bytes.Equal(state, base) {
			t.Errorf("the first %d bytes give %q, expected %q", size, state, base)
		}
		mixed := append(bytes.Clone(nextData[:size]), formerData[size:]...)
		if state := decodeOverlay(base, mixed); !bytes.Equal(state, base) && !bytes.Equal(mixed, formerData) {
			t.Errorf("%d new bytes over the former overlay give %q, expected %q", size, state, base)
		}
	}
}

func FuzzOverlay(f *testing.F) {
	base := []byte("base")
	f.Add(encodeOverlay(base, []byte("state")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state := decodeOverlay(base, data); !bytes.Equal(state, base) && !bytes.HasPrefix(data, encodeOverlay(base, state)) {
			t.Errorf("%x gives %x, which it does not encode", data, state)
		}
		if state := decodeOverlay(base, append(encodeOverlay(base, data), data...)); !bytes.Equal(state, data) {
			t.Errorf("the overlay of %x gives %x", data, state)
		}
	})
}
