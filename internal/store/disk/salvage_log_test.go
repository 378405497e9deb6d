package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestZeroedBlockOfALogEndsItsBatch(t *testing.T) {
	const blockSize = 32 << 10
	directory := t.TempDir()
	database, err := OpenDatabase(vfs.Default, directory, "a test")
	storetest.RequireNoError(t, err)
	err = database.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set([]byte("~"), bytes.Repeat([]byte{1}, 3*blockSize)) })
	storetest.RequireNoError(t, errors.Join(err, database.Close()))
	data, err := os.ReadFile(listFiles(t, directory, "*.log")[0])
	storetest.RequireNoError(t, err)
	clear(data[blockSize : 2*blockSize])
	batches, isDamaged := parseLog(data)
	if size := len(batches[len(batches)-1]); !isDamaged || size > blockSize {
		t.Errorf("the last batch has %d bytes, with isDamaged=%t; expected damage and at most the first block", size, isDamaged)
	}
}

func FuzzSalvageLog(f *testing.F) {
	directory := f.TempDir()
	database, err := OpenDatabase(vfs.Default, directory, "a test")
	storetest.RequireNoError(f, err)
	storetest.RequireNoError(f, database.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	storetest.RequireNoError(f, err)
	seed, err := os.ReadFile(paths[0])
	storetest.RequireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		batches, _ := parseLog(data)
		for _, batch := range append(batches, data) { // the fuzzer cannot compute the checksum of a chunk
			size := 0
			err := visitBatch(batch, func(mutation kv.Mutation, _ uint64) error {
				size += len(mutation.Key) + len(mutation.Value)
				return nil
			})
			if err != nil || size > len(data) {
				t.Errorf("a log of %d bytes has mutations of %d bytes, with error %v", len(data), size, err)
			}
		}
	})
}
