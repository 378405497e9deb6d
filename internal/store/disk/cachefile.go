package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store"
)

// overlaySuffix follows the name of a state file in that of its overlay.
const overlaySuffix = ".recent"

// overlayHeaderSize is the length of the overlay's state, and the checksum of the state that it supersedes.
const overlayHeaderSize = 8

// cacheFile is a state file with an overlay: a second file that is overwritten in place and never
// synced. An overlay that is torn, or that belongs to another content of the state file, is ignored.
type cacheFile struct {
	base stateFile
	// mutex keeps the two files consistent.
	mutex sync.Mutex
}

// NewCacheFileOn is NewStateFileOn for a state that can also be saved without a sync.
func NewCacheFileOn(fileSystem vfs.FS, path string) store.Cache {
	return &cacheFile{base: stateFile{fileSystem: fileSystem, path: path}}
}

func (c *cacheFile) getOverlayPath() string { return c.base.path + overlaySuffix }

func encodeOverlay(baseState, state []byte) []byte {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(state)))
	return appendChecksum(append(binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(baseState)), state...))
}

// decodeOverlay returns baseState unless data starts with an overlay of it. The rest of data is left from a longer state.
func decodeOverlay(baseState, data []byte) []byte {
	if len(data) < overlayHeaderSize {
		return baseState
	}
	state := data[overlayHeaderSize:]
	state = state[:min(uint64(binary.BigEndian.Uint32(data)), uint64(len(state)))]
	if !bytes.HasPrefix(data, encodeOverlay(baseState, state)) {
		return baseState
	}
	return state
}

func (c *cacheFile) LoadState() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	baseState, err := c.base.LoadState()
	if err != nil {
		return nil, err
	}
	data, err := readFile(c.base.fileSystem, c.getOverlayPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading state file %s: %w", c.getOverlayPath(), err)
	}
	return decodeOverlay(baseState, data), nil
}

func (c *cacheFile) SaveState(state []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.base.SaveState(state); err != nil {
		return err
	}
	// The overlay would still apply if the state file has the same content as before.
	switch err := c.base.fileSystem.Remove(c.getOverlayPath()); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return syncDirectory(c.base.fileSystem, c.base.fileSystem.PathDir(c.base.path))
}

func (c *cacheFile) SaveUnsynced(state []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	baseState, err := c.base.LoadState()
	if err != nil {
		return c.base.SaveState(state) // an overlay of an unreadable state file would be unreadable too
	}
	file, err := c.base.fileSystem.OpenReadWrite(c.getOverlayPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(encodeOverlay(baseState, state), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("writing state file %s: %w", c.getOverlayPath(), err)
	}
	return nil
}
