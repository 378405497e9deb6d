package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/internal/keyfilter"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// resumedStore is the directory "store" under parent, with the directory "memory" beside it.
type resumedStore struct {
	*testing.T
	parent  string
	records *Records
	// updateCount makes each update differ.
	updateCount int64
}

func (s *resumedStore) open() {
	var err error
	s.records, err = ResumeRecords(SystemFS, filepath.Join(s.parent, "store"), filepath.Join(s.parent, "memory"), v1.Scheme{}, store.Quota{}, func(error) {})
	storetest.RequireNoError(s, err)
}

func (s *resumedStore) update() {
	s.updateCount++
	storetest.RequireNoError(s, s.records.GetFilter().Merge([]keyfilter.Entry{{Fingerprint: 1, Expiry: 1000 * s.updateCount}}))
}

func (s *resumedStore) saveState() { storetest.RequireNoError(s, s.records.SaveState([]byte("state"))) }

func (s *resumedStore) close() { storetest.RequireNoError(s, s.records.Close()) }

// takeSnapshot keeps the marker's inode, as a snapshot of a block device does. The store is open but idle.
func (s *resumedStore) takeSnapshot(name string) {
	runShell(s.T, s.parent, "cp -a store "+name+" && rm -r "+name+"/MARKER && cp -al store/MARKER "+name)
}

func (s *resumedStore) restoreSnapshot(name string) {
	runShell(s.T, s.parent, "rm -r store && mv "+name+" store")
}

func TestStoreIsIntactOnlyWithEveryUpdateOfItsLastProcess(t *testing.T) {
	for name, test := range map[string]struct {
		// run begins with an open store that has saved a state, and closes it.
		run      func(*resumedStore)
		isIntact bool
	}{
		"restart":                       {func(s *resumedStore) { s.update(); s.close() }, true},
		"two restarts":                  {func(s *resumedStore) { s.close(); s.open(); s.saveState(); s.update(); s.close() }, true},
		"snapshot with every update":    {func(s *resumedStore) { s.update(); s.takeSnapshot("a"); s.close(); s.restoreSnapshot("a") }, true},
		"snapshot before one update":    {func(s *resumedStore) { s.takeSnapshot("a"); s.update(); s.close(); s.restoreSnapshot("a") }, false},
		"reboot":                        {func(s *resumedStore) { s.close(); runShell(s.T, s.parent, "rm memory/*") }, false},
		"truncated file in memory":      {func(s *resumedStore) { s.close(); runShell(s.T, s.parent, "truncate -s 20 memory/*") }, false},
		"copy of the files":             {func(s *resumedStore) { s.close(); runShell(s.T, s.parent, "cp -a store a"); s.restoreSnapshot("a") }, false},
		"restart without a saved state": {func(s *resumedStore) { s.close(); s.open(); s.update(); s.close() }, false},
		"stale twin at another path, which has run": {func(s *resumedStore) {
			s.takeSnapshot("twin")
			s.update()
			s.close()
			twin, err := ResumeRecords(SystemFS, filepath.Join(s.parent, "twin"), filepath.Join(s.parent, "memory"), v1.Scheme{}, store.Quota{}, func(error) {})
			if storetest.RequireNoError(s, err); twin.IsIntact() {
				s.Error("the twin is intact at its own path")
			}
			for range 3 {
				storetest.RequireNoError(s, twin.SaveState([]byte("twin")))
			}
			storetest.RequireNoError(s, twin.Close())
			s.restoreSnapshot("twin")
		}, false},
		"snapshot of a process without the directory in memory": {func(s *resumedStore) {
			s.close()
			var err error
			s.records, err = ResumeRecords(SystemFS, filepath.Join(s.parent, "store"), "", v1.Scheme{}, store.Quota{}, func(error) {})
			storetest.RequireNoError(s, err)
			s.saveState()
			s.takeSnapshot("a")
			s.update()
			s.close()
			s.restoreSnapshot("a")
		}, false},
		"updates after a restore, without a saved state": {func(s *resumedStore) {
			s.takeSnapshot("a")
			s.update()
			s.close()
			s.restoreSnapshot("a")
			s.open()
			s.update()
			s.update()
			s.close()
		}, false},
		"snapshot of an earlier process with more updates": {func(s *resumedStore) {
			s.takeSnapshot("a")
			for range 5 {
				s.update()
			}
			s.takeSnapshot("b")
			s.close()
			s.restoreSnapshot("a")
			s.open()
			s.saveState()
			s.close()
			s.restoreSnapshot("b")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &resumedStore{T: t, parent: t.TempDir()}
			storetest.RequireNoError(t, os.Mkdir(filepath.Join(s.parent, "memory"), 0o700))
			if s.open(); s.records.IsIntact() {
				t.Error("a new store is intact")
			}
			s.saveState()
			test.run(s)
			s.open()
			defer s.close()
			if s.records.IsIntact() != test.isIntact {
				t.Errorf("IsIntact returned %t, expected %t", s.records.IsIntact(), test.isIntact)
			}
		})
	}
}

func TestVolatileFilesOfDeletedStoresAreRemoved(t *testing.T) {
	memory, parent := t.TempDir(), t.TempDir()
	for _, name := range []string{"kept", "deleted", "last"} {
		records, err := ResumeRecords(SystemFS, filepath.Join(parent, name), memory, v1.Scheme{}, store.Quota{}, func(error) {})
		storetest.RequireNoError(t, err)
		storetest.RequireNoError(t, records.SaveState(nil))
		storetest.RequireNoError(t, records.Close())
		storetest.RequireNoError(t, os.RemoveAll(filepath.Join(parent, "deleted")))
	}
	if entries, err := os.ReadDir(memory); err != nil || len(entries) != 2 {
		t.Errorf("the directory has %d files and error %v, expected those of 2 stores", len(entries), err)
	}
}
