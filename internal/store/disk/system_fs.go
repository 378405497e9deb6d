package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// SystemFS is the operating system's files. Unlike with vfs.Default, a goroutine that waits for
// the sync of a file's data leaves its processor to the others at once.
var SystemFS vfs.FS = systemFS{vfs.Default}

type systemFS struct{ vfs.FS }

type systemFile struct{ vfs.File }

func wrapSystemFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

func (f systemFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapSystemFile(f.FS.Create(name, category))
}

func (f systemFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapSystemFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f systemFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapSystemFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f systemFS) Unwrap() vfs.FS { return f.FS }
