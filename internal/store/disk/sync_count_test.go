package disk

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/keyfilter"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newSyncCountingFS(fileSystem vfs.FS) (vfs.FS, *atomic.Int64) {
	syncCount := &atomic.Int64{}
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncCount.Add(1)
		}
		return nil
	})), syncCount
}

func TestWriteOfARecordStoreTakesOneSync(t *testing.T) {
	fileSystem, syncCount := newSyncCountingFS(vfs.NewMem())
	records := openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	for name, write := range map[string]func() error{
		"intent":  func() error { return records.GetFilter().Merge([]keyfilter.Entry{{Fingerprint: 1, Expiry: 1 << 40}}) },
		"records": func() error { return putBatch(records, 0, 0) },
		"state":   func() error { return records.SaveState([]byte("state")) },
	} {
		syncCount.Store(0)
		if err := write(); err != nil || syncCount.Load() != 1 {
			t.Errorf("%s: %d syncs with error %v, expected 1", name, syncCount.Load(), err)
		}
	}
}

// The watermark of a record store can lag after a loss of power. A damaged log must then leave what
// a snapshot would: the records and the state of one earlier update, which a server verifies.
func TestRecordStoreThatLosesPowerAndPartOfItsLogIsAnEarlierSnapshot(t *testing.T) {
	t.Parallel()
	const directory, batchCount, step = "/peer/records", 6, 499
	fileSystem := vfs.NewCrashableMem()
	records := openTestRecords(t, fileSystem, store.Quota{})
	defer records.Close()
	for batchIndex := range batchCount {
		storetest.RequireNoError(t, putBatch(records, 0, batchIndex))
		storetest.RequireNoError(t, records.SaveState([]byte{byte(batchIndex + 1)}))
	}
	names, err := fileSystem.List(directory)
	storetest.RequireNoError(t, err)
	rollbackCount := 0
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		log, _ := readFile(fileSystem, path) // fails for the marker's directory
		for offset := 0; strings.HasSuffix(name, logSuffix) && offset < len(log); offset += step {
			flipped := bytes.Clone(log)
			flipped[offset] ^= 1
			for _, damaged := range [][]byte{log[:offset], flipped} {
				crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
				file, err := crashed.Create(path, vfs.WriteCategoryUnspecified)
				storetest.RequireNoError(t, err)
				_, _ = file.Write(bytes.Clone(damaged)) // a MemFS does not fail
				storetest.RequireNoError(t, file.Close())
				recovered, err := RecoverRecords(crashed, directory, v2.Scheme{}, store.Quota{}, func(error) {})
				storetest.RequireNoError(t, err)
				state, err := recovered.LoadState()
				storetest.RequireNoError(t, err)
				if count := len(storetest.ScanAll(t, recovered, 0)); state != nil {
					if rollbackCount++; count != int(state[0])*batchSize && count != int(state[0]+1)*batchSize {
						t.Errorf("damage at offset %d leaves %d records and the state that follows batch %d", offset, count, state[0])
					}
				}
				storetest.RequireNoError(t, recovered.Close())
			}
		}
	}
	if rollbackCount == 0 {
		t.Error("no damaged store kept a state, expected earlier states")
	}
}
