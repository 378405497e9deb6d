package disk

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A bad sector fails its reads, and so does any corruption on a file system with checksums.
// The error alone does not tell that from a disk that is away for a moment.

const (
	// readAttemptCount is the consecutive failures after which a block counts as bad.
	readAttemptCount = 3
	// badBlockSize is the unit in which a disk fails.
	badBlockSize = 4096
)

// isReadError reports a failure of the device or of a file system's checksum.
func isReadError(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathError.Op == "read" && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG))
}

// isBadBlock reports whether err is the read error of a file that stays unreadable while its disk works.
func isBadBlock(fileSystem vfs.FS, err error) bool {
	pathError, _ := errors.AsType[*fs.PathError](err)
	for attempt := 1; attempt < readAttemptCount && isReadError(err); attempt++ {
		var file vfs.File
		if file, err = fileSystem.Open(pathError.Path); err == nil {
			_, err = io.Copy(io.Discard, file)
			_ = file.Close() // it was only read
		}
	}
	return isReadError(err) && syncDirectory(fileSystem, fileSystem.PathDir(pathError.Path)) == nil
}

// zeroFillingFS reads bad blocks as zeros, which a salvage skips like any other corruption.
type zeroFillingFS struct{ vfs.FS }

func (f zeroFillingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &zeroFillingFile{File: file}, nil
}

type zeroFillingFile struct {
	vfs.File
	offset int64
}

func (f *zeroFillingFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *zeroFillingFile) ReadAt(data []byte, offset int64) (int, error) {
	if count, err := f.File.ReadAt(data, offset); !isReadError(err) {
		return count, err
	}
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	end := min(offset+int64(len(data)), max(info.Size(), offset))
	for start := offset; start < end; start += badBlockSize - start%badBlockSize {
		if err := f.readBlock(data[start-offset:min(start-start%badBlockSize+badBlockSize, end)-offset], start); err != nil {
			return 0, err
		}
	}
	if count := int(end - offset); count < len(data) {
		return count, io.EOF
	}
	return len(data), nil
}

func (f *zeroFillingFile) readBlock(block []byte, offset int64) error {
	for range readAttemptCount {
		if count, err := f.File.ReadAt(block, offset); count == len(block) {
			return nil
		} else if !isReadError(err) {
			return err
		}
	}
	clear(block)
	return nil
}
