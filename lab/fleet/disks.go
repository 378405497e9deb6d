package fleet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
)

// removalConcurrency overlaps the waits for the disk. See journal/comparison.md.
const removalConcurrency = 32

// removeDisks removes directory, which has a subdirectory for each node.
func removeDisks(directory string) error {
	entries, _ := os.ReadDir(directory) // os.RemoveAll reports the error again
	err := ForEach(context.Background(), entries, removalConcurrency, func(entry os.DirEntry) error {
		return os.RemoveAll(filepath.Join(directory, entry.Name()))
	})
	return errors.Join(err, os.RemoveAll(directory))
}
