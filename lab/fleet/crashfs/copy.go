package crashfs

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/wayfern/wayfern/internal/store/disk"
)

// tableExtension marks Pebble's tables, which never change once they are closed.
const tableExtension = ".sst"

// Copy replaces the directory destination with the state of source at one
// instant. With dropsUnsynced it omits the data that was not synced, and the
// files whose directory was not synced after their creation. Like a snapshot of a
// block device, it keeps the inodes of the markers, so the stores take it for the original.
func (f *FS) Copy(source, destination string, dropsUnsynced bool) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source = filepath.Clean(source)
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target, state := filepath.Join(destination, path[len(source):]), f.files[path]
		switch {
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case filepath.Base(filepath.Dir(path)) == disk.MarkerName: // a link keeps its identity, so the result is no detected copy
			return os.Link(path, target) //nolint:gosec // the lab owns both directories
		case dropsUnsynced && state != nil && !state.isListed:
			return nil
		case dropsUnsynced && state != nil:
			return copyFile(path, target, state.syncedSize.Load())
		case filepath.Ext(path) == tableExtension && (state == nil || state.isClosed.Load()):
			return os.Link(path, target) //nolint:gosec // the lab owns both directories
		}
		return copyFile(path, target, math.MaxInt64)
	})
}

func copyFile(source, destination string, maxSize int64) error {
	reader, err := os.Open(source)
	if err != nil {
		return err
	}
	defer reader.Close()
	writer, err := os.Create(destination)
	if err != nil {
		return err
	}
	_, err = io.Copy(writer, io.LimitReader(reader, maxSize))
	return errors.Join(err, writer.Close())
}
