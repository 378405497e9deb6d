// Package crashfs is a real file system that can copy a directory as a crash or
// a power loss would leave it, while the directory is in use.
package crashfs

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/disk"
)

// fileState is what is durable of a file that was created through an FS.
type fileState struct {
	syncedSize atomic.Int64
	// isListed means that the directory was synced, or the file renamed, after its creation.
	isListed bool
	isClosed atomic.Bool
}

// FS implements vfs.FS on the operating system's files. Those from Create must
// be append-only. Files that existed before it count as durable.
type FS struct {
	vfs.FS
	// OnSync gets the path of a file or directory before each of its syncs. It must be set before any other use.
	OnSync func(path string)
	// mutex is held shared to append, and exclusively to change files or to copy.
	mutex sync.RWMutex
	files map[string]*fileState
	// syncDelay is a time.Duration.
	syncDelay atomic.Int64
}

// New returns a file system that has tracked nothing yet.
func New() *FS {
	return &FS{FS: disk.SystemFS, OnSync: func(string) {}, files: map[string]*fileState{}}
}

// SetSyncDelay makes each later sync of a file or directory take delay longer.
func (f *FS) SetSyncDelay(delay time.Duration) { f.syncDelay.Store(int64(delay)) }

func (f *FS) runDelayedSync(path string, sync func() error) error {
	f.OnSync(path)
	time.Sleep(time.Duration(f.syncDelay.Load()))
	return sync()
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	created, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return f.trackFile(name, created), nil
}

// trackFile needs the exclusive lock.
func (f *FS) trackFile(name string, created vfs.File) vfs.File {
	state := &fileState{}
	f.files[filepath.Clean(name)] = state
	return &file{File: created, fileSystem: f, path: name, state: state}
}

// OpenReadWrite implements vfs.FS for a small file that is overwritten in place.
// Each write counts as durable, since the kernel may write it back at any time.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	opened, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &overwrittenFile{File: opened, fileSystem: f, path: name}, nil
}

type overwrittenFile struct {
	vfs.File
	fileSystem *FS
	path       string
}

func (f *overwrittenFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.mutex.RLock()
	defer f.fileSystem.mutex.RUnlock()
	return f.File.WriteAt(data, offset)
}

func (f *overwrittenFile) Sync() error { return f.fileSystem.runDelayedSync(f.path, f.File.Sync) }
func (f *overwrittenFile) SyncData() error {
	return f.fileSystem.runDelayedSync(f.path, f.File.SyncData)
}

// ReuseForWrite implements vfs.FS. A loss of power cuts the file where its synced writes end, as it does a new one.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reused, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	delete(f.files, filepath.Clean(oldName))
	return f.trackFile(newName, reused), nil
}

// Remove implements vfs.FS. A removal is durable at once.
func (f *FS) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.files, filepath.Clean(name))
	return f.FS.Remove(name)
}

// Rename implements vfs.FS. The new name is durable at once, even if the data is not.
func (f *FS) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.FS.Rename(oldName, newName); err != nil {
		return err
	}
	oldName, newName = filepath.Clean(oldName), filepath.Clean(newName)
	state := f.files[oldName]
	delete(f.files, oldName)
	delete(f.files, newName)
	if state != nil {
		state.isListed, f.files[newName] = true, state
	}
	return nil
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{File: opened, fileSystem: f, path: filepath.Clean(name)}, nil
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

type directory struct {
	vfs.File
	fileSystem *FS
	path       string
}

// Sync makes the names in the directory durable.
func (d *directory) Sync() error {
	d.fileSystem.mutex.Lock()
	for name, state := range d.fileSystem.files {
		state.isListed = state.isListed || filepath.Dir(name) == d.path
	}
	d.fileSystem.mutex.Unlock()
	return d.fileSystem.runDelayedSync(d.path, d.File.Sync)
}

type file struct {
	vfs.File
	fileSystem *FS
	path       string
	state      *fileState
	size       atomic.Int64
}

func (f *file) Write(data []byte) (int, error) {
	f.fileSystem.mutex.RLock()
	defer f.fileSystem.mutex.RUnlock()
	size, err := f.File.Write(data)
	f.size.Add(int64(size))
	return size, err
}

func (f *file) runSync(sync func() error) error {
	size := f.size.Load()
	err := f.fileSystem.runDelayedSync(f.path, sync)
	if err == nil {
		f.state.syncedSize.Store(size)
	}
	return err
}

func (f *file) Sync() error     { return f.runSync(f.File.Sync) }
func (f *file) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo does nothing, as vfs.File permits, since it promises no durability.
func (*file) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (f *file) Close() error {
	f.state.isClosed.Store(true)
	return f.File.Close()
}
