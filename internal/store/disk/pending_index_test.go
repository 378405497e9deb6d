package disk

import (
	"errors"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// openWithStalledBuild returns a large store whose index stays pending until resume runs. The build's next read then fails with readErr, unless that is nil.
func openWithStalledBuild(t *testing.T, readErr error) (records *Records, stored []record.Record, resume func()) {
	fileSystem := vfs.NewMem()
	stored = storetest.NewRecords(v1.Scheme{}, storetest.NewLease(storetest.NewPeerID(1), 1, minDeferredCount, 100))
	records, err := OpenRecordsOn(fileSystem, "store", v1.Scheme{}, store.Quota{})
	storetest.RequireNoError(t, err)
	_, err = records.Put(store.CopyWriter, stored, nil)
	storetest.RequireNoError(t, errors.Join(err, records.Close()))

	var readCount atomic.Int64
	stalled, resumed := make(chan struct{}), make(chan struct{})
	records, err = RecoverRecords(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		const stalledRead = 500 // of about 2,000 blocks
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".sst") || !isBuildingIndex() || readCount.Add(1) != stalledRead {
			return nil
		}
		close(stalled)
		<-resumed
		return readErr
	})), "store", v1.Scheme{}, store.Quota{}, func(damage error) { t.Error(damage) })
	storetest.RequireNoError(t, err)
	t.Cleanup(func() { _ = records.Close() }) // it repeats an injected error
	select {
	case <-stalled:
	case <-time.After(time.Minute):
		t.Fatalf("the build has made %d reads", readCount.Load())
	}
	return records, stored, func() { close(resumed) }
}

// isBuildingIndex reports whether the calling goroutine is.
func isBuildingIndex() bool { return strings.Contains(string(debug.Stack()), "schema.buildIndex") }

func TestLargeStoreServesReadsDuringItsBuildAndSurvivesATransientError(t *testing.T) {
	for _, readErr := range []error{nil, syscall.ENOMEM, syscall.EIO} {
		records, stored, resume := openWithStalledBuild(t, readErr)
		storetest.RequireNoError(t, records.SaveState([]byte("state")))
		if count := countPageRecords(t, records, keyspace.NewPrefix(stored[0].Position, keyspace.BitCount)); count != 1 || !records.IsIndexPending() {
			t.Errorf("a read found %d records, and the index is pending: %t, expected 1 and true", count, records.IsIndexPending())
		}
		resume()
		addedCount, err := records.Put(store.CopyWriter, stored, nil)
		storetest.RequireNoError(t, err)
		indexedCount := 0
		storetest.RequireNoError(t, records.ScanFingerprints(keyspace.FullSet(), 0, ^uint64(0), 0, func(batch *store.FingerprintBatch) { indexedCount += len(batch.Offsets) }))
		if addedCount != 0 || indexedCount != len(stored) {
			t.Errorf("after the error %v, a repeated write added %d entries and the index has %d, expected 0 and %d", readErr, addedCount, indexedCount, len(stored))
		}
	}
}
