package disk

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot of a disk has the same files as that disk after a crash, so nothing on it can show that it has every
// confirmed write. The kernel's memory can: it outlasts a process, and no restore of the disk rolls it back. So a
// record store copies its watermark to a file in memory, before an update returns. A random token, which both that
// file and the store's directory have, ties the copy to one process. See journal/restart-waves.md.

const (
	// tokenName is the file in a database's directory that has the token of its last process. It is never synced.
	tokenName = "TOKEN"
	tokenSize = 16
	// volatileHeaderSize is the bytes of a volatile file before the path of its database: a watermark and the token.
	volatileHeaderSize = 12 + tokenSize
	// sweepCount is the files that a start examines, so that those of deleted stores vanish faster than they arise.
	sweepCount = 8
)

// volatileWatermark is the copy of a database's watermark in memory. A nil one does nothing.
type volatileWatermark struct {
	fileSystem vfs.FS
	// directory is that of the database, and path that of the file in memory.
	directory, path string
	armOnce         sync.Once

	mutex sync.Mutex
	// file is nil until arm, and after close.
	file     *os.File
	number   uint64
	isClosed bool
}

// newVolatileWatermark returns nil if volatileDirectory is empty.
func newVolatileWatermark(fileSystem vfs.FS, directory, volatileDirectory string) *volatileWatermark {
	absolute, err := filepath.Abs(directory)
	if volatileDirectory == "" || err != nil {
		return nil
	}
	name := sha256.Sum256([]byte(absolute))
	return &volatileWatermark{fileSystem: fileSystem, directory: absolute, path: filepath.Join(volatileDirectory, hex.EncodeToString(name[:16]))}
}

// takeToken returns and deletes the token in directory, if any. Every open must call it, with or without a volatile
// watermark: the token vouches for the updates of its own process, and the opener makes further ones.
func takeToken(fileSystem vfs.FS, directory string) ([]byte, error) {
	path := fileSystem.PathJoin(directory, tokenName)
	token, err := readFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return token, errors.Join(err, fileSystem.Remove(path))
}

// isReached reports whether a database that has opened with token and the update of openedNumber has every update that its last process has confirmed.
func (v *volatileWatermark) isReached(token []byte, openedNumber uint64) bool {
	if v == nil {
		return false
	}
	saved, _ := os.ReadFile(v.path) // a reboot deletes it
	if len(saved) < volatileHeaderSize || len(token) != tokenSize {
		return false
	}
	number := binary.BigEndian.Uint64(saved)
	return number <= openedNumber && bytes.HasPrefix(saved, append(encodeWatermark(number), token...))
}

// arm lets the next start find the store intact. It must follow a save of the owner's state, which then has
// the reaction to this start. After an error that start finds no matching token, which costs only a verification.
func (v *volatileWatermark) arm() {
	if v != nil {
		v.armOnce.Do(func() {
			token := make([]byte, tokenSize)
			rand.Read(token)
			if v.createFile(token) == nil {
				_ = v.writeToken(token)
			}
			removeOrphans(filepath.Dir(v.path))
		})
	}
}

func (v *volatileWatermark) createFile(token []byte) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isClosed {
		return ErrClosed
	}
	_ = os.Remove(v.path) // a store with the same path in another mount namespace may have it open
	file, err := os.OpenFile(v.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err := file.Write(append(append(encodeWatermark(v.number), token...), v.directory...)); err != nil {
		return errors.Join(err, file.Close())
	}
	v.file = file
	return nil
}

func (v *volatileWatermark) writeToken(token []byte) error {
	file, err := v.fileSystem.Create(v.fileSystem.PathJoin(v.directory, tokenName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(token)
	return errors.Join(err, file.Close())
}

// raise takes the number of a durable update, which must not be confirmed after an error.
func (v *volatileWatermark) raise(number uint64) error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.number = max(v.number, number); v.file == nil {
		return nil
	}
	_, err := v.file.WriteAt(encodeWatermark(v.number), 0)
	return err
}

// close must follow the last update. It leaves the file for the next start.
func (v *volatileWatermark) close() error {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	file := v.file
	if v.file, v.isClosed = nil, true; file == nil {
		return nil
	}
	return file.Close()
}

// removeOrphans deletes some of the files in volatileDirectory whose databases no longer exist.
func removeOrphans(volatileDirectory string) {
	entries, _ := os.ReadDir(volatileDirectory)
	for _, index := range mathrand.Perm(len(entries))[:min(len(entries), sweepCount)] {
		path := filepath.Join(volatileDirectory, entries[index].Name())
		if saved, _ := os.ReadFile(path); len(saved) > volatileHeaderSize {
			if _, err := os.Stat(string(saved[volatileHeaderSize:])); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}
