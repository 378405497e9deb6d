package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	stateFileMagic         = "wayfern-state\n"
	stateFileFormatVersion = 1
)

type stateFile struct {
	fileSystem vfs.FS
	path       string
	// mutex keeps LoadState from seeing a file before its directory is synced.
	mutex sync.Mutex
}

// NewStateFile returns the state in the file at path, whose directory must
// exist. Only one value, in one process, may use a path at a time.
func NewStateFile(path string) store.State { return NewStateFileOn(vfs.Default, path) }

// NewStateFileOn is NewStateFile on fileSystem.
func NewStateFileOn(fileSystem vfs.FS, path string) store.State {
	return &stateFile{fileSystem: fileSystem, path: path}
}

func newStateLayout(state *[]byte) codec.Func {
	return func(c *codec.Codec) {
		c.FormatVersion("the file", stateFileFormatVersion)
		codec.Bytes(c, state, math.MaxInt)
	}
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

func (s *stateFile) LoadState() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.readFile()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading state file %s: %w", s.path, err)
	}
	return state, nil
}

func (s *stateFile) readFile() ([]byte, error) {
	data, err := readFile(s.fileSystem, s.path)
	if err != nil {
		return nil, err
	}
	content := data[:max(len(data)-crc32.Size, 0)]
	encoded, hasMagic := bytes.CutPrefix(content, []byte(stateFileMagic))
	if !hasMagic || !bytes.Equal(appendChecksum(bytes.Clone(content)), data) {
		return nil, errors.New("the file is corrupt: wrong header or checksum")
	}
	state := []byte{}
	err = codec.Decode(encoded, newStateLayout(&state))
	return state, err
}

func (s *stateFile) SaveState(state []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.replaceFile(appendChecksum(codec.Append([]byte(stateFileMagic), newStateLayout(&state)))); err != nil {
		return fmt.Errorf("writing state file %s: %w", s.path, err)
	}
	return nil
}

func (s *stateFile) replaceFile(data []byte) error {
	temporaryPath := s.path + ".tmp"
	file, err := s.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err = s.fileSystem.Rename(temporaryPath, s.path); err != nil {
		return err
	}
	return syncDirectory(s.fileSystem, s.fileSystem.PathDir(s.path))
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// syncAncestors makes the entries of directory and of its parents durable, any of which may be new.
// It skips the parents that this process cannot have changed.
func syncAncestors(fileSystem vfs.FS, directory string) error {
	for parent := fileSystem.PathDir(directory); parent != directory; directory, parent = parent, fileSystem.PathDir(parent) {
		if err := syncDirectory(fileSystem, parent); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
