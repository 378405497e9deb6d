package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix = ".sst"
	// tableVersion is the format of every table, which follows from the FormatMajorVersion.
	tableVersion = 5
	// tableVersionOffset is counted from the end of a table. A magic number of 8 bytes follows the version.
	tableVersionOffset = 12
)

// Open refuses a table of another format as corrupt. No checksum covers the version, and
// Pebble panics when it parses blocks in the wrong format, even in a compaction's goroutine.
//
// The options of the previous start have no checksum either, and read as empty. Pebble
// needs only the comparer's name from them, which the manifest has too.
func (f *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("table %s: %w", name, err), file.Close())
	}
	return file, nil
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < tableVersionOffset { // Pebble refuses a file that is too short
		return err
	}
	var field [4]byte
	if _, err := file.ReadAt(field[:], info.Size()-tableVersionOffset); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(field[:]); version != tableVersion {
		return fmt.Errorf("%w: the footer has format version %d, expected %d", pebble.ErrCorruption, version, tableVersion)
	}
	return nil
}
