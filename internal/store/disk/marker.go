package disk

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A backup has the same bytes as a disk after a crash, but cp, tar and rsync cannot copy
// what the kernel assigns to a file. So each database has a marker: an empty file whose name
// has its own fileIdentity, and in a copy the two differ. A restore that overwrites files in
// place keeps their identities. The name therefore also has the number of the last update, so
// that the backup's marker cannot overwrite the present one. A rename allocates and frees no
// block, which matters on a busy disk; see journal/bug-303-saturated-waves-got-worse.md.

// MarkerName is the subdirectory of a database that has its marker. A database
// without one counts as the original, since earlier releases wrote none.
const MarkerName = "MARKER"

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

// markerContent is the marker's name, in hexadecimal.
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

func (m *markerContent) formatName() string { return hex.EncodeToString(codec.Encode(m)) }

// marker is the marker of one open database.
type marker struct {
	fileSystem vfs.FS
	directory  string
	// mutex guards the files and the fields below.
	mutex sync.Mutex
	// isActive is set once the owner has made its reaction to a restore durable, and until the database closes.
	isActive bool
	// current is nil until advance has found or created the marker.
	current *markerContent
}

// read returns nil if there is no marker directory. It fails with ErrRestored if a marker is a copy or is ahead
// of the database's updateNumber, or if the directory has none, as when a backup has run during a rename.
func (m *marker) read(updateNumber uint64) (*markerContent, error) {
	names, err := m.fileSystem.List(m.directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list %s: %w", m.directory, err)
	}
	var found *markerContent
	for _, name := range names {
		saved, path := &markerContent{}, m.fileSystem.PathJoin(m.directory, name)
		if encoded, err := hex.DecodeString(name); err != nil || codec.Decode(encoded, saved) != nil {
			continue
		}
		switch identity, err := identifyFile(m.fileSystem.Open(path)); {
		case err != nil:
			return nil, fmt.Errorf("read %s: %w", path, err)
		case !saved.identity.matches(identity):
			return nil, fmt.Errorf("%w: %s was written as another file", ErrRestored, path)
		case saved.updateNumber > updateNumber:
			return nil, fmt.Errorf("%w: the last update has number %d, and %s has %d", ErrRestored, updateNumber, path, saved.updateNumber)
		}
		found = saved
	}
	if found == nil {
		return nil, fmt.Errorf("%w: %s has no marker", ErrRestored, m.directory)
	}
	return found, nil
}

// identifyFile takes the results of a call that opens a file, and closes it.
func identifyFile(file vfs.File, err error) (fileIdentity, error) {
	if err != nil {
		return fileIdentity{}, err
	}
	identity, err := readIdentity(file)
	return identity, errors.Join(err, file.Close())
}

func (m *marker) setActive(isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isActive = isActive
}

// advance needs no sync: a crash leaves an earlier name, which reports no restore.
// For the same reason it ignores a lack of space, which must not keep a store from opening.
func (m *marker) advance(getUpdateNumber func() uint64) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isActive {
		return nil
	}
	updateNumber := getUpdateNumber()
	if m.current == nil {
		if m.current, err = m.read(updateNumber); errors.Is(err, ErrRestored) || err == nil && m.current == nil {
			err = m.create(updateNumber)
		}
	}
	if err == nil && updateNumber > m.current.updateNumber {
		next := &markerContent{m.current.identity, updateNumber}
		if err = m.fileSystem.Rename(m.fileSystem.PathJoin(m.directory, m.current.formatName()), m.fileSystem.PathJoin(m.directory, next.formatName())); err == nil {
			m.current = next
		} else if errors.Is(err, fs.ErrNotExist) { // a program that cleans up may delete an empty file
			err = m.create(updateNumber)
		}
	}
	if err != nil && !isTransient(err) {
		return fmt.Errorf("update %s: %w", m.directory, err)
	}
	return nil
}

// create replaces the directory. The new one gets its name only once its marker is durable.
func (m *marker) create(updateNumber uint64) error {
	temporaryDirectory := m.directory + ".tmp"
	if err := errors.Join(m.fileSystem.RemoveAll(m.directory), m.fileSystem.RemoveAll(temporaryDirectory), m.fileSystem.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return err
	}
	temporaryPath := m.fileSystem.PathJoin(temporaryDirectory, "new")
	file, err := m.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	syncErr := file.Sync()
	identity, err := identifyFile(file, nil)
	created := &markerContent{identity, updateNumber}
	if err = errors.Join(syncErr, err); err == nil {
		err = m.fileSystem.Rename(temporaryPath, m.fileSystem.PathJoin(temporaryDirectory, created.formatName()))
	}
	if err == nil {
		err = syncDirectory(m.fileSystem, temporaryDirectory)
	}
	if err == nil {
		err = m.fileSystem.Rename(temporaryDirectory, m.directory)
	}
	if err == nil {
		m.current = created
	}
	return err
}

// checkMarker fails with ErrRestored. It must precede startMarking.
func (r *reopeningDatabase) checkMarker() error {
	_, err := r.marker.read(r.getDurableNumber())
	return err
}

// startMarking makes the files count as the original from now on.
func (r *reopeningDatabase) startMarking() error {
	r.marker.setActive(true)
	return r.advanceMarker()
}

func (r *reopeningDatabase) advanceMarker() error { return r.marker.advance(r.getDurableNumber) }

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
	path := fileSystem.PathJoin(directory, MarkerName)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.RemoveAll(path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, directory)
}

// markedDatabase advances the marker after its updates.
type markedDatabase struct{ *reopeningDatabase }

func (d markedDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	hasMutations := false
	err := d.reopeningDatabase.Update(func(reader kv.Reader, batch *kv.Batch) {
		write(reader, batch)
		hasMutations = len(*batch) > 0
	})
	if err == nil && hasMutations {
		err = d.advanceMarker()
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
