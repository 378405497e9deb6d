package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failure is the first unrecoverable error of a database.
type failure struct{ err atomic.Pointer[error] }

// set ignores nil.
func (f *failure) set(err error) {
	if err != nil {
		first := err // keeps err off the heap when it is nil
		f.err.CompareAndSwap(nil, &first)
	}
}

func (f *failure) get() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// runWrite runs write unless there is a failure, and records its error. It
// always returns nil, for Pebble.
func (f *failure) runWrite(write func() error) error {
	if f.get() == nil {
		f.set(write())
	}
	return nil
}

// failStopFS hides write errors from Pebble, which answers them with a panic, an
// exit or endless retries. It records the first one and discards all later
// changes, so the files stay as a crash at that moment would leave them.
// Whoever waits for a write must check the failure afterwards.
type failStopFS struct {
	vfs.FS
	failure *failure
}

func (f *failStopFS) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil) // never written, since it remains only after a failure
	err := f.failure.runWrite(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	return &failStopFile{File: file, failure: f.failure}, err
}

// Create syncs the directory before a manifest marker. Pebble does so only after
// it, so a loss of power could keep a marker and lose the manifest that it names.
func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		_ = f.failure.runWrite(func() error { return syncDirectory(f.FS, f.PathDir(name)) })
	}
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: directory, failure: f.failure}, nil
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.failure.runWrite(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *failStopFS) Remove(name string) error {
	return f.failure.runWrite(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (f *failStopFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if _, isFileError := errors.AsType[*fs.PathError](err); err != nil && !isFileError {
		err = fmt.Errorf("%w: %w", ErrLocked, err)
	}
	return lock, err
}

type failStopFile struct {
	vfs.File
	failure *failure
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.failure.runWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error     { return f.failure.runWrite(f.File.Sync) }
func (f *failStopFile) SyncData() error { return f.failure.runWrite(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.failure.runWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

// Preallocate does nothing. Pebble would reserve 110% of maxMemTableSize for
// the log of even an idle database.
func (*failStopFile) Preallocate(int64, int64) error { return nil }

func (f *failStopFile) Close() error {
	f.failure.set(f.File.Close())
	return nil
}
