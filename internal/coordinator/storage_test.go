package coordinator

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestDiskStorageSurvivesReopening(t *testing.T) {
	directory := t.TempDir()
	storage, err := OpenStorage(directory)
	assertNoError(t, err)
	reopenAndCheck := func(expected string) {
		t.Helper()
		assertNoError(t, storage.Close())
		if err := storage.Append(nil); !errors.Is(err, errStorageClosed) {
			t.Fatalf("a write after Close returned %v", err)
		}
		storage, err = OpenStorage(directory)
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

	assertNoError(t, errors.Join(storage.database.Set([]byte(formatKey), []byte("future"), pebble.Sync), storage.Close()))
	if _, err := OpenStorage(directory); err == nil || !strings.Contains(err.Error(), `format "future"`) {
		t.Fatalf("opening an unknown format returned %v", err)
	}
}
