package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/store/disk"
)

func TestDiskStorageSurvivesReopening(t *testing.T) {
	directory := t.TempDir()
	storage, err := OpenStorageOn(vfs.Default, directory)
	assertNoError(t, err)
	reopenAndCheck := func(expected string) {
		t.Helper()
		assertNoError(t, storage.Close())
		if err := storage.Append(nil); !errors.Is(err, disk.ErrClosed) {
			t.Fatalf("a write after Close returned %v", err)
		}
		storage, err = OpenStorageOn(vfs.Default, directory)
		assertNoError(t, err)
		records, err := storage.Load()
		if got := string(bytes.Join(records, []byte(","))); err != nil || got != expected {
			t.Fatalf("loaded %q with error %v, expected %q", got, err, expected)
		}
	}
	reopenAndCheck("")
	assertNoError(t, errors.Join(storage.Replace([]byte("a")), storage.Append([]byte("b"))))
	reopenAndCheck("a,b")
	assertNoError(t, storage.Append([]byte("c")))
	reopenAndCheck("a,b,c")
	assertNoError(t, errors.Join(storage.Replace([]byte("d")), storage.Append([]byte("e"))))
	reopenAndCheck("d,e")

	assertNoError(t, storage.Close())
}

func TestDiskStorageRefusesAnotherFormat(t *testing.T) {
	fileSystem := vfs.NewMem()
	database, err := disk.OpenDatabase(fileSystem, "raft", "a future format")
	assertNoError(t, err)
	assertNoError(t, database.Close())
	if _, err := OpenStorageOn(fileSystem, "raft"); err == nil || !strings.Contains(err.Error(), "a future format") {
		t.Fatalf("opening an unknown format returned %v", err)
	}
}

func TestDiskStorageRecoversFromAFullDisk(t *testing.T) {
	// After a failed sync the write is in the log, and so appears after reopening.
	for name, failingKinds := range map[string][]errorfs.OpKind{"write": {errorfs.OpFileWrite}, "sync": {errorfs.OpFileSync, errorfs.OpFileSyncData}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			storage, err := OpenStorageOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && slices.Contains(failingKinds, operation.Kind) {
					return syscall.ENOSPC
				}
				return nil
			})), "raft")
			assertNoError(t, err)
			defer storage.Close()
			assertNoError(t, storage.Append([]byte("a")))
			retryAndCheck := func(write func([]byte) error, record, expected string) {
				isFull.Store(true)
				if err := write([]byte(record)); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("a write to a full disk returned %v", err)
				}
				isFull.Store(false)
				for deadline := time.Now().Add(time.Minute); write([]byte(record)) != nil; time.Sleep(50 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatal("writes still fail although the disk has space")
					}
				}
				if records, err := storage.Load(); err != nil || string(bytes.Join(records, []byte(","))) != expected {
					t.Fatalf("loaded %q with error %v, expected %q", records, err, expected)
				}
			}
			retryAndCheck(storage.Append, "b", "a,b")
			retryAndCheck(storage.Replace, "c", "c")
		})
	}
}
