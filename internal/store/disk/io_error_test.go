package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// partialWriteFS fails the operations for which injector returns an error. A failed
// write to a created file stores the first half of its data.
type partialWriteFS struct {
	vfs.FS
	injector errorfs.Injector
}

func newPartialWriteFS(fileSystem vfs.FS, injector errorfs.InjectorFunc) vfs.FS {
	return &partialWriteFS{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return injector(op)
	})), injector}
}

func (f *partialWriteFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &partialWriteFile{file, name, f.injector}, nil
}

type partialWriteFile struct {
	vfs.File
	path     string
	injector errorfs.Injector
}

func (f *partialWriteFile) Write(data []byte) (int, error) {
	injectedErr := f.injector.MaybeError(errorfs.Op{Kind: errorfs.OpFileWrite, Path: f.path})
	if injectedErr != nil {
		data = data[:len(data)/2]
	}
	byteCount, err := f.File.Write(data)
	return byteCount, errors.Join(injectedErr, err)
}

// verifyAndAppendRows opens a database, checks that it has confirmedCount rows, and
// adds up to updateCount more. It returns the new number of confirmed rows.
func verifyAndAppendRows(config databaseConfig, confirmedCount, updateCount int) (int, error) {
	d, err := openDatabase(config, 0)
	if err != nil {
		return confirmedCount, err
	}
	newKey := func(index int) []byte { return fmt.Appendf(nil, "~%d", index) }
	err = d.View(func(reader kv.Reader) {
		for index := range confirmedCount {
			if _, exists := reader.Get(newKey(index)); !exists {
				reader.Fail(fmt.Errorf("confirmed row %d of %d is missing", index, confirmedCount))
			}
		}
	})
	for ; err == nil && updateCount > 0; updateCount-- {
		if err = d.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set(newKey(confirmedCount), make([]byte, 10_000)) }); err == nil {
			confirmedCount++
		}
	}
	return confirmedCount, errors.Join(err, d.Close())
}

// Each start but the last has a range of operations that fail, reads included. So
// errors also interrupt the recovery from the partial write of an earlier start.
func TestRepeatedIOErrorsAreNeverClassifiedAsDamage(t *testing.T) {
	t.Parallel()
	const seedCount, startCount = 40, 12
	for seed := range uint64(seedCount) {
		fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
		config := databaseConfig{directory: "/database", content: "a test", tune: func(options *pebble.Options) { options.MemTableSize = 64 << 10 }}
		confirmedCount := 0
		for startIndex := range startCount {
			isLast, firstNumber, failureCount := startIndex == startCount-1, random.Int64N(250), int64(1)<<(3*random.IntN(4))
			var operationCount atomic.Int64
			config.fileSystem = newPartialWriteFS(fileSystem, func(op errorfs.Op) error {
				if number := operationCount.Add(1); isLast || number < firstNumber || number >= firstNumber+failureCount {
					return nil
				}
				return fmt.Errorf("operation kind %d on %s: %w", op.Kind, op.Path, syscall.EIO)
			})
			var err error
			confirmedCount, err = verifyAndAppendRows(config, confirmedCount, random.IntN(12))
			if errors.Is(err, ErrDamaged) || err != nil && !errors.Is(err, syscall.EIO) {
				t.Errorf("seed %d, start %d: %v", seed, startIndex, err)
				break
			}
			if random.IntN(4) == 0 {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			}
		}
	}
}

// Each start flushes one table. Pebble lists the directory after that flush, which needs a descriptor.
func TestCompactionsStartOnlyAfterASuccessfulOpen(t *testing.T) {
	getFileCache() // the shared cache must be created outside the bubble
	synctest.Test(t, func(t *testing.T) {
		var hasFlushed, isListFailing atomic.Bool
		var compactionCount atomic.Int64
		config := databaseConfig{directory: "/database", content: "a test", tune: func(options *pebble.Options) {
			hasFlushed.Store(false)
			options.EventListener.FlushEnd = func(pebble.FlushInfo) { hasFlushed.Store(true) }
			options.EventListener.CompactionBegin = func(pebble.CompactionInfo) { compactionCount.Add(1) }
		}}
		config.fileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && isListFailing.Load() && hasFlushed.Load() {
				return syscall.EMFILE
			}
			return nil
		}))
		for rowCount := range 8 {
			_, err := verifyAndAppendRows(config, rowCount, 1)
			storetest.RequireNoError(t, err)
			previousCount := compactionCount.Load()
			isListFailing.Store(true)
			_, err = openDatabase(config, 0)
			if synctest.Wait(); !errors.Is(err, syscall.EMFILE) || compactionCount.Load() != previousCount {
				t.Fatalf("openDatabase returned %v and started %d compactions, expected EMFILE and 0", err, compactionCount.Load()-previousCount)
			}
			isListFailing.Store(false)
			d, err := openDatabase(config, 0)
			storetest.RequireNoError(t, err)
			if synctest.Wait(); d.pebble.Metrics().Levels[0].Sublevels > 2 {
				t.Errorf("level 0 has %d sublevels, expected at most 2", d.pebble.Metrics().Levels[0].Sublevels)
			}
			storetest.RequireNoError(t, d.Close())
		}
	})
}
