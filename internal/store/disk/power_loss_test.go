package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// cloneWithWatermark is a loss of power that spares the unsynced watermark, which is
// the worst case for a false alarm.
func cloneWithWatermark(fileSystem *vfs.MemFS, directory string, config vfs.CrashCloneCfg) *vfs.MemFS {
	path := fileSystem.PathJoin(directory, WatermarkName)
	data, _ := readFile(fileSystem, path) // the file may not exist yet
	crashed := fileSystem.CrashClone(config)
	if file, err := crashed.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(data) // a MemFS does not fail
		_ = file.Close()
	}
	return crashed
}

// Every other session ends with a failed sync, which leaves an update in the page
// cache as a killed process does. The next session then opens with that update.
func TestPowerLossBeforeAnyWriteIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	checkPowerLosses(t, 4, 12, func(*pebble.Options) {})
}

func TestPowerLossInAReusedLogIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	if reuseCount := checkPowerLosses(t, 2, 48, tuneForRecords); reuseCount == 0 {
		t.Error("no log was reused")
	}
}

// checkPowerLosses returns the number of reused logs.
func checkPowerLosses(t *testing.T, sessionCount, updateCount int, tune tuning) (reuseCount int) {
	const directory = "/peer/database"
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var clones []*vfs.MemFS
	var isSyncFailing atomic.Bool
	config := databaseConfig{directory: directory, content: "a test", tune: func(options *pebble.Options) { tune(options); options.MemTableSize = 64 << 10 }}
	config.fileSystem = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind == errorfs.OpReuseForWrite {
			reuseCount++
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones = append(clones, cloneWithWatermark(fileSystem, directory, vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		if isSyncFailing.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))
	for session := range sessionCount {
		d, err := openDatabase(config, 0)
		storetest.RequireNoError(t, err)
		for index := range updateCount {
			isSyncFailing.Store(session%2 == 0 && index == updateCount-1)
			err = d.Update(func(_ kv.Reader, batch *kv.Batch) {
				batch.Set([]byte{'~', byte(index)}, bytes.Repeat([]byte{byte(index)}, 10_000+index))
			})
		}
		if err = errors.Join(err, d.Close()); errors.Is(err, syscall.EIO) != isSyncFailing.Swap(false) {
			t.Fatalf("session %d ended with the error %v", session, err)
		}
	}
	for index, crashed := range clones {
		config.fileSystem = crashed
		d, err := openDatabase(config, 0)
		if err != nil {
			t.Errorf("after a loss of power before write %d of %d: %v", index, len(clones), err)
			continue
		}
		storetest.RequireNoError(t, d.Close())
	}
	return reuseCount
}

// A process creates its data directory, or an earlier start fails after it has created the database's parents.
func TestPowerLossKeepsADatabaseUnderUnsyncedDirectories(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	storetest.RequireNoError(t, fileSystem.MkdirAll("/var/peer/store", 0o700))
	config := databaseConfig{fileSystem: fileSystem, directory: "/var/peer/store/v1", content: "a test", tune: func(*pebble.Options) {}}
	confirmedCount, err := verifyAndAppendRows(config, 0, 3)
	storetest.RequireNoError(t, err)
	config.fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	_, err = verifyAndAppendRows(config, confirmedCount, 0)
	storetest.RequireNoError(t, err)
}
