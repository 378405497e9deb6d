package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestConcurrentBackupRemovesNoTemporaryFileInUse(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "catalog.backup")
	ctx, cancel := context.WithCancel(t.Context())
	var removers sync.WaitGroup
	defer removers.Wait()
	defer cancel()
	for range 2 {
		removers.Go(func() {
			for count := 0; count < 5000 && ctx.Err() == nil; count++ { // the limit bounds the retries
				removeAbandonedBackups(path)
			}
		})
	}
	for index := range 100 {
		file, lock, err := createTemporaryBackup(path)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteString("complete")
		err = errors.Join(err, file.Close(), os.Rename(file.Name(), path), lock.Close())
		if content, readErr := os.ReadFile(path); err != nil || string(content) != "complete" {
			t.Fatalf("backup %d has %q with error %v, expected what was written", index, content, errors.Join(err, readErr))
		}
	}
}
