package disk

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestSalvageMovesRecordsInsteadOfDoublingThem(t *testing.T) {
	t.Parallel()
	const entryCount = 60_000
	directory := writeFlushedStore(t, entryCount)
	tableCount := len(listFiles(t, directory, "*.sst"))
	storetest.RequireNoError(t, os.Remove(listFiles(t, directory, "marker.manifest.*")[0]))
	var minRemainingCount atomic.Int64
	minRemainingCount.Store(int64(tableCount))
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if paths, _ := filepath.Glob(filepath.Join(directory+salvagingSuffix, "*.sst")); op.Kind == errorfs.OpFileWrite && len(paths) > 0 {
			minRemainingCount.Store(min(minRemainingCount.Load(), int64(len(paths))))
		}
		return nil
	}))
	records, err := RecoverRecords(fileSystem, directory, v2.Scheme{}, store.Quota{}, func(error) {})
	storetest.RequireNoError(t, err)
	defer records.Close()
	kept, err := filepath.Glob(filepath.Join(directory+damagedSuffix, "*.sst"))
	if records.GetCount() != entryCount || len(kept) != 0 || err != nil || minRemainingCount.Load() >= int64(tableCount) {
		t.Errorf("the store has %d of %d entries; of %d tables, %d remained during the last write and %q at the end (%v)", records.GetCount(), entryCount, tableCount, minRemainingCount.Load(), kept, err)
	}
}

// Each round fails one more write, and then loses power.
func TestInterruptedSalvageLosesNoRecordWithdrawalOrDeadline(t *testing.T) {
	t.Parallel()
	const directory, batchCount = "/peer/records", 6
	original := vfs.NewCrashableMem()
	records, provider := openTestRecords(t, original, store.Quota{}), storetest.NewPeerID(0)
	for batchIndex := range batchCount {
		storetest.RequireNoError(t, errors.Join(putBatch(records, 0, batchIndex), records.database.current.pebble.Flush()))
	}
	withdrawal, entry := storetest.NewLease(provider, 0, 0, 10), keyfilter.Entry{Fingerprint: 5, Expiry: 9000, Deadline: 9000}
	withdrawal.IsWithdrawal, withdrawal.Addresses, withdrawal.Serials = true, nil, nil
	for serial := uint64(1); serial < batchCount*batchSize; serial += 10 { // enough ranges for an index, and across rows
		withdrawal.Serials = append(withdrawal.Serials, record.SerialRange{First: serial, Last: serial})
	}
	_, err := records.Put(provider, nil, []*record.Lease{withdrawal})
	storetest.RequireNoError(t, errors.Join(err, records.GetFilter().Merge([]keyfilter.Entry{entry}), records.SaveState([]byte("state"))))
	records.database.current.watermark.markCorrupt()
	storetest.RequireNoError(t, records.Close())

	for writeNumber, hasFailed := int64(1), true; hasFailed; writeNumber++ {
		var writeCount atomic.Int64
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		records, err := RecoverRecords(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && writeCount.Add(1) >= writeNumber {
				return syscall.EROFS
			}
			return nil
		})), directory, v2.Scheme{}, store.Quota{}, func(error) {})
		if hasFailed = err != nil; !hasFailed {
			_ = records.Close() // its writes may fail
		}
		records, err = RecoverRecords(fileSystem.CrashClone(vfs.CrashCloneCfg{}), directory, v2.Scheme{}, store.Quota{}, func(error) {})
		storetest.RequireNoError(t, err)
		withdrawnCount, found := 0, storetest.ScanAll(t, records, 0)
		for _, r := range found {
			if r.Lease.IsWithdrawal {
				withdrawnCount++
			}
		}
		state, err := records.LoadState()
		if len(found) != batchCount*batchSize || withdrawnCount != len(withdrawal.Serials) || records.GetFilter().Get(entry.Fingerprint) != entry || state != nil || err != nil {
			t.Fatalf("after write %d failed, the store has %d records, %d withdrawn, the entry %v and the state %q (%v)", writeNumber, len(found), withdrawnCount, records.GetFilter().Get(entry.Fingerprint), state, err)
		}
		storetest.RequireNoError(t, records.Close())
	}
}
