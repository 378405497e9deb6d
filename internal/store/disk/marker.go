package disk

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A backup has the same bytes as a disk after a crash, but cp, tar and rsync cannot copy
// what the kernel assigns to a file. So each database has a marker file that contains its
// own fileIdentity, and in a copy the two differ. A restore that overwrites files in place
// keeps their identities. The marker is therefore replaced by a new file as the database
// changes, and the backup's content then names a file that no longer exists.

// MarkerName is the file in a database's directory that reveals a copy. A database
// without one counts as the original, since earlier releases wrote none.
const MarkerName = "MARKER"

// minMarkerAge limits how often updates replace the marker, which costs more than their syncs.
// A restore in place after a crash can hide the updates of this long.
const minMarkerAge = 100 * time.Millisecond

// ErrRestored marks a database whose files are a copy, and so may lack confirmed writes.
var ErrRestored = errors.New("the files were copied or restored from a backup")

// fileIdentity is what survives a rename, a chown and a remount, but no copy.
// A field is 0 if the system does not report it.
type fileIdentity struct {
	inode uint64
	// birthTime is in nanoseconds. Like generation, it tells two uses of one inode apart.
	birthTime, generation uint64
}

// matches ignores a field that only one of two kernels, sandboxes or file systems reports.
func (f fileIdentity) matches(other fileIdentity) bool {
	isCompatible := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	return isCompatible(f.inode, other.inode) && isCompatible(f.birthTime, other.birthTime) && isCompatible(f.generation, other.generation)
}

// markerContent is followed by its checksum in the file.
type markerContent struct {
	identity fileIdentity
	// updateNumber was durable when the marker was written. It reveals a restore that has skipped the marker.
	updateNumber uint64
}

// Code implements codec.Value.
func (m *markerContent) Code(c *codec.Codec) {
	c.FormatVersion("the marker", 1)
	codec.Uint(c, &m.identity.inode)
	codec.Uint(c, &m.identity.birthTime)
	codec.Uint(c, &m.identity.generation)
	codec.Uint(c, &m.updateNumber)
}

// marker is the marker file of one open database.
type marker struct {
	fileSystem vfs.FS
	path       string
	// mutex guards the temporary file and the fields below.
	mutex sync.Mutex
	// isActive is set once the owner has made its reaction to a restore durable, and until the database closes.
	isActive    bool
	replaceTime time.Time
}

// check fails with ErrRestored if the marker is a copy, or is ahead of the database's updateNumber.
// An invalid marker, as a power loss can leave it, counts as none.
func (m *marker) check(updateNumber uint64) error {
	file, err := m.fileSystem.Open(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	identity, identityErr := readIdentity(file)
	data, err := readFile(m.fileSystem, m.path)
	if err = errors.Join(err, identityErr); err != nil {
		return fmt.Errorf("read %s: %w", m.path, err)
	}
	var saved markerContent
	encoded := data[:max(len(data)-crc32.Size, 0)]
	switch isValid := bytes.Equal(appendChecksum(bytes.Clone(encoded)), data) && codec.Decode(encoded, &saved) == nil; {
	case isValid && !saved.identity.matches(identity):
		return fmt.Errorf("%w: %s was written as another file", ErrRestored, m.path)
	case isValid && saved.updateNumber > updateNumber:
		return fmt.Errorf("%w: the last update has number %d, and %s has %d", ErrRestored, updateNumber, m.path, saved.updateNumber)
	}
	return nil
}

func (m *marker) setActive(isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isActive = isActive
}

// replace needs no sync: a crash leaves an earlier marker or an invalid one, and neither reports
// a restore. For the same reason it ignores a lack of space, which must not keep a store from opening.
// It keeps a marker that is younger than minAge.
func (m *marker) replace(updateNumber uint64, minAge time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isActive || time.Since(m.replaceTime) < minAge {
		return nil
	}
	m.replaceTime = time.Now()
	if err := m.writeFile(updateNumber); err != nil && !isTransient(err) {
		return fmt.Errorf("replace %s: %w", m.path, err)
	}
	return nil
}

func (m *marker) writeFile(updateNumber uint64) error {
	temporaryPath := m.path + ".tmp"
	file, err := m.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	identity, err := readIdentity(file)
	if err == nil {
		_, err = file.Write(appendChecksum(codec.Encode(&markerContent{identity, updateNumber})))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return m.fileSystem.Rename(temporaryPath, m.path)
}

// checkMarker fails with ErrRestored. It must precede startMarking.
func (r *reopeningDatabase) checkMarker() error { return r.marker.check(r.getDurableNumber()) }

// startMarking makes the files count as the original from now on.
func (r *reopeningDatabase) startMarking() error {
	r.marker.setActive(true)
	return r.replaceMarker()
}

func (r *reopeningDatabase) replaceMarker() error { return r.marker.replace(r.getDurableNumber(), 0) }

func (r *reopeningDatabase) getDurableNumber() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if number := r.current.watermark.get(); number != corruptWatermark {
		return number
	}
	return 0
}

// AcceptCopy makes the closed database in directory, if there is one, count as the original.
func AcceptCopy(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.Remove(fileSystem.PathJoin(directory, MarkerName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDirectory(fileSystem, directory)
}

// markedDatabase replaces the marker after its updates.
type markedDatabase struct{ *reopeningDatabase }

func (d markedDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	hasMutations := false
	err := d.reopeningDatabase.Update(func(reader kv.Reader, batch *kv.Batch) {
		write(reader, batch)
		hasMutations = len(*batch) > 0
	})
	if err == nil && hasMutations {
		err = d.marker.replace(d.getDurableNumber(), minMarkerAge)
	}
	return err
}

// OpenOriginalDatabase is OpenDatabase that fails with ErrRestored for a copy, until AcceptCopy.
func OpenOriginalDatabase(fileSystem vfs.FS, directory, content string) (Database, error) {
	database, err := openReopeningDatabase(databaseConfig{fileSystem: fileSystem, directory: directory, content: content, tune: func(*pebble.Options) {}})
	if err != nil {
		return nil, err
	}
	if err = database.checkMarker(); err == nil {
		err = database.startMarking()
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return markedDatabase{database}, nil
}
