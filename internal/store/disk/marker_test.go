package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// markedStore is one kind of database, opened as its owner does.
type markedStore struct {
	isRestored bool
	save       func(state []byte) error
	close      func() error
}

type markedOpener func(t *testing.T, fileSystem vfs.FS, directory string) markedStore

var markedOpeners = map[string]markedOpener{
	"records": func(t *testing.T, fileSystem vfs.FS, directory string) markedStore {
		_, statErr := os.Stat(directory)
		records, err := RecoverRecords(fileSystem, directory, v2.Scheme{}, store.Quota{}, func(error) {})
		storetest.RequireNoError(t, err)
		state, err := records.LoadState()
		storetest.RequireNoError(t, err)
		return markedStore{statErr == nil && state == nil, records.SaveState, records.Close}
	},
	"catalog": func(t *testing.T, fileSystem vfs.FS, directory string) markedStore {
		catalog, err := OpenCatalogOn(fileSystem, directory, func() error { return nil })
		storetest.RequireNoError(t, err)
		isRestored, err := catalog.IsRestored()
		storetest.RequireNoError(t, err)
		return markedStore{isRestored, catalog.SaveState, catalog.Close}
	},
	"log": func(t *testing.T, fileSystem vfs.FS, directory string) markedStore {
		database, err := OpenOriginalDatabase(fileSystem, directory, "a log")
		if errors.Is(err, ErrRestored) {
			return markedStore{isRestored: true, close: func() error { return nil }}
		}
		storetest.RequireNoError(t, err)
		save := func(state []byte) error {
			return database.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set([]byte("~state"), state) })
		}
		return markedStore{false, save, database.Close}
	},
}

func runShell(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// writeBackupAndMore leaves a closed database in "data", and a copy that lacks its last state in "backup".
func writeBackupAndMore(t *testing.T, open markedOpener) (parent string) {
	t.Helper()
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" {
		t.Skip("files have no identity on " + runtime.GOOS)
	}
	parent = t.TempDir()
	opened := open(t, vfs.Default, filepath.Join(parent, "data"))
	storetest.RequireNoError(t, opened.save([]byte("earlier")))
	runShell(t, parent, "cp -Rp data backup")
	storetest.RequireNoError(t, errors.Join(opened.save([]byte("later")), opened.close()))
	return parent
}

func expectRestored(t *testing.T, open markedOpener, fileSystem vfs.FS, directory string, isExpected bool) {
	t.Helper()
	opened := open(t, fileSystem, directory)
	if storetest.RequireNoError(t, opened.close()); opened.isRestored != isExpected {
		t.Errorf("isRestored is %t, expected %t", opened.isRestored, isExpected)
	}
}

func TestOnlyCopiesCountAsRestored(t *testing.T) {
	for _, test := range []struct {
		name, script string
		isRestored   bool
	}{
		{"cp", "rm -r data; cp -Rp backup data", true},
		{"cp over the files", "cp -Rp backup/. data", true},
		{"tar", "tar -C backup -cf backup.tar .; tar -C data -xf backup.tar", true},
		{"renamed backup", "rm -r data; mv backup data", true},
		{"new files, as from rsync", `cd backup; for name in $(find . -type f); do cp -p $name ../data/new; mv ../data/new ../data/$name; done`, true},
		{"overwritten files, as from rsync --inplace", `cd backup; for name in $(find . -type f); do cat $name >../data/$name; done`, true},
		{"rsync --inplace --delete", "rm data/MARKER/*; cp -Rp backup/. data", true},
		{"skipped marker", "rm -r backup/MARKER; cp -Rp backup/. data", true},
		{"backup during a rename", "rm backup/MARKER/* data/MARKER/*; cp -Rp backup/. data", true},
		{"copy of the latest state", "mv data original; cp -Rp original data", true},
		{"restart", "true", false},
		{"chown, chmod and touch", `chown -R "$(id -u):$(id -g)" data; chmod -R g+rw data; touch data/*`, false},
		{"rename", "mkdir other; mv data other/moved; mv other/moved data", false},
		{"earlier release", "rm -r data backup/MARKER; cp -Rp backup data", false},
		{"crash during the creation of a marker", "rm -r data/MARKER; cp -Rp backup/MARKER data/MARKER.tmp", false},
		{"power loss before the last rename", `mv data/MARKER/* "data/MARKER/$(ls backup/MARKER)"`, false},
		{"file of a file manager", ": >data/MARKER/.DS_Store", false},
	} {
		for kind, open := range markedOpeners {
			t.Run(test.name+"/"+kind, func(t *testing.T) {
				parent := writeBackupAndMore(t, open)
				runShell(t, parent, test.script)
				expectRestored(t, open, vfs.Default, filepath.Join(parent, "data"), test.isRestored)
			})
		}
	}
}

func TestAcceptedCopyCountsAsTheOriginalUntilItIsCopiedAgain(t *testing.T) {
	for kind, open := range markedOpeners {
		t.Run(kind, func(t *testing.T) {
			parent := writeBackupAndMore(t, open)
			storetest.RequireNoError(t, AcceptCopy(vfs.Default, filepath.Join(parent, "backup")))
			expectRestored(t, open, vfs.Default, filepath.Join(parent, "backup"), false)
			runShell(t, parent, "cp -Rp backup second")
			expectRestored(t, open, vfs.Default, filepath.Join(parent, "second"), true)
		})
	}
}

// Without a close, only the saves have advanced the marker.
func TestRestoreInPlaceAfterACrashIsDetected(t *testing.T) {
	for kind, open := range markedOpeners {
		for saveCount := 1; saveCount <= 3; saveCount++ {
			t.Run(fmt.Sprint(kind, "/", saveCount), func(t *testing.T) {
				parent := writeBackupAndMore(t, open)
				opened := open(t, vfs.Default, filepath.Join(parent, "data"))
				runShell(t, parent, "cp -Rp data/MARKER earlier")
				for range saveCount {
					storetest.RequireNoError(t, opened.save([]byte("state")))
				}
				runShell(t, parent, "cp -Rp earlier/. data/MARKER")
				if _, err := (&marker{fileSystem: vfs.Default, directory: filepath.Join(parent, "data", MarkerName)}).read(corruptWatermark); !errors.Is(err, ErrRestored) {
					t.Errorf("the check of the overwritten marker gave %v, expected ErrRestored", err)
				}
				storetest.RequireNoError(t, opened.close())
			})
		}
	}
}

func TestLackOfSpaceForTheMarkerFailsNoSaveAndReportsNoRestore(t *testing.T) {
	for _, failed := range []errorfs.OpKind{errorfs.OpMkdirAll, errorfs.OpCreate, errorfs.OpFileSync, errorfs.OpRename} {
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failed && strings.Contains(op.Path, MarkerName) {
				return syscall.ENOSPC
			}
			return nil
		}))
		for _, open := range markedOpeners {
			for _, script := range []string{"true", "rm -r data/MARKER"} {
				parent := writeBackupAndMore(t, open)
				runShell(t, parent, script)
				opened := open(t, fileSystem, filepath.Join(parent, "data"))
				storetest.RequireNoError(t, errors.Join(opened.save([]byte("state")), opened.close()))
				expectRestored(t, open, vfs.Default, filepath.Join(parent, "data"), false)
			}
		}
	}
}

func TestMarkerThatIsDeletedFromAnOpenDatabaseIsCreatedAgain(t *testing.T) {
	for kind, open := range markedOpeners {
		t.Run(kind, func(t *testing.T) {
			parent := writeBackupAndMore(t, open)
			opened := open(t, vfs.Default, filepath.Join(parent, "data"))
			runShell(t, parent, "rm data/MARKER/*")
			storetest.RequireNoError(t, errors.Join(opened.save([]byte("state")), opened.close()))
			runShell(t, parent, "cp -Rp data second")
			expectRestored(t, open, vfs.Default, filepath.Join(parent, "data"), false)
			expectRestored(t, open, vfs.Default, filepath.Join(parent, "second"), true)
		})
	}
}

func TestCatalogStaysRestoredUntilItsProviderEndsThat(t *testing.T) {
	open := markedOpeners["catalog"]
	directory := filepath.Join(writeBackupAndMore(t, open), "backup")
	for range 2 {
		expectRestored(t, open, vfs.Default, directory, true)
	}
	catalog, err := OpenCatalog(directory)
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, errors.Join(catalog.SetRestored(false), catalog.Close()))
	expectRestored(t, open, vfs.Default, directory, false)
}

func TestRestoredRecordStoreKeepsItsRecords(t *testing.T) {
	original := writeStoreWithTwoLogs(t)
	_, expectedCount, _, err := recoverAndRead(original)
	storetest.RequireNoError(t, err)
	restored := t.TempDir()
	storetest.RequireNoError(t, os.CopyFS(restored, os.DirFS(original)))
	if state, count, cause, err := recoverAndRead(restored); err != nil || state != nil || count != expectedCount || !errors.Is(cause, ErrRestored) {
		t.Errorf("the store has state %q and %d records, cause %v and error %v; expected no state, %d records and ErrRestored", state, count, cause, err, expectedCount)
	}
}

func FuzzMarker(f *testing.F) {
	codectest.FuzzRoundTrip(f, &markerContent{fileIdentity{1, 2, 3}, 4})
}

func BenchmarkAdvanceMarker(b *testing.B) {
	m := &marker{fileSystem: vfs.Default, directory: filepath.Join(b.TempDir(), MarkerName), isActive: true}
	var updateNumber uint64
	for b.Loop() {
		updateNumber++
		storetest.RequireNoError(b, m.advance(func() uint64 { return updateNumber }))
	}
}
