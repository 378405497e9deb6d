package coordinator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	storageContent = "a coordinator's log in format 1"
	// A record's key is recordPrefix and its big-endian sequence number.
	recordPrefix = "~r"
)

// DiskStorage is a Storage in a database that recovers from a full disk. A write
// that failed may still prove durable, so the next write must be its retry.
type DiskStorage struct {
	database disk.Database
	// The records have the sequence numbers from firstSequence to nextSequence-1.
	firstSequence, nextSequence uint64
}

// OpenStorageOn opens or creates the database in directory. It fails with disk.ErrRestored for a copy.
func OpenStorageOn(fileSystem vfs.FS, directory string) (*DiskStorage, error) {
	return openStorage(disk.OpenOriginalDatabase(fileSystem, directory, storageContent))
}

// openStorage takes the results of opening a database.
func openStorage(database disk.Database, err error) (*DiskStorage, error) {
	if err != nil {
		return nil, err
	}
	s := &DiskStorage{database: database}
	if err := database.View(s.findSequences); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return s, nil
}

// RecoverStorage is OpenStorageOn for one of coordinatorCount coordinators. If the
// database is damaged, has lost durable writes or is a copy, it passes the cause to onDamage and
// returns an empty one, unless the other coordinators are no majority that could refill it.
func RecoverStorage(fileSystem vfs.FS, directory string, coordinatorCount int, onDamage func(error)) (*DiskStorage, error) {
	open := func() (*DiskStorage, error) { return OpenStorageOn(fileSystem, directory) }
	if coordinatorCount-1 > coordinatorCount/2 {
		storage, cause := disk.OpenOrReplace(fileSystem, directory, onDamage, open)
		if !errors.Is(cause, disk.ErrRestored) {
			return storage, cause
		}
		if err := setCopyAside(fileSystem, directory); err != nil {
			return nil, errors.Join(cause, err)
		}
		onDamage(fmt.Errorf(`%w; moved the log to %s. If a majority of the coordinators were moved with their latest data, stop them and run "accept-copy" on each`, cause, directory+restoredSuffix))
		return open()
	}
	storage, err := open()
	if errors.Is(err, disk.ErrDamaged) {
		err = fmt.Errorf(`%w; fewer than 3 coordinators cannot restore it, so move %s away, start the coordinators and run "network rebuild"`, err, directory)
	} else if errors.Is(err, disk.ErrRestored) {
		err = fmt.Errorf(`%w; fewer than 3 coordinators cannot restore lost writes, so start with the original, or run "accept-copy" if this is its latest state`, err)
	}
	return storage, err
}

func newRecordKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(recordPrefix), sequence)
}

func (s *DiskStorage) findSequences(reader kv.Reader) {
	for key := range kv.ScanPrefix(reader, []byte(recordPrefix)) {
		var sequence uint64
		if _, err := binary.Decode(key[len(recordPrefix):], binary.BigEndian, &sequence); err != nil {
			reader.Fail(fmt.Errorf("record key %x: %w", key, err))
		}
		if s.nextSequence == 0 {
			s.firstSequence = sequence
		}
		s.nextSequence = sequence + 1
	}
}

// Load implements Storage.
func (s *DiskStorage) Load() (records [][]byte, err error) {
	err = s.database.View(func(reader kv.Reader) {
		for _, record := range kv.ScanPrefix(reader, []byte(recordPrefix)) {
			records = append(records, slices.Clone(record))
		}
	})
	return records, err
}

// Append implements Storage.
func (s *DiskStorage) Append(record []byte) error { return s.writeRecord(record, s.firstSequence) }

// Replace implements Storage.
func (s *DiskStorage) Replace(record []byte) error { return s.writeRecord(record, s.nextSequence) }

// writeRecord adds record and deletes the records before firstSequence.
func (s *DiskStorage) writeRecord(record []byte, firstSequence uint64) error {
	err := s.database.Update(func(_ kv.Reader, batch *kv.Batch) {
		for sequence := s.firstSequence; sequence < firstSequence; sequence++ {
			batch.Delete(newRecordKey(sequence))
		}
		batch.Set(newRecordKey(s.nextSequence), record)
	})
	if err == nil {
		s.firstSequence, s.nextSequence = firstSequence, s.nextSequence+1
	}
	return err
}

// Close waits for the write in progress. Later reads and writes fail.
func (s *DiskStorage) Close() error { return s.database.Close() }
