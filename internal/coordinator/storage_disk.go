package coordinator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatKey     = "format"
	formatVersion = "wayfern-coordinator-1"
	// A record's key is recordPrefix and its big-endian sequence number.
	recordPrefix    = "r"
	recordPrefixEnd = "s"
)

var errStorageClosed = errors.New("the coordinator's storage is closed")

// DiskStorage is a Storage in a Pebble database. It is safe for concurrent use.
type DiskStorage struct {
	mutex sync.Mutex
	// database is nil once closed.
	database     *pebble.DB
	nextSequence uint64
}

// quietLogger drops Pebble's informational lines.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// OpenStorage opens or creates the database in directory.
func OpenStorage(directory string) (*DiskStorage, error) {
	return OpenStorageOn(vfs.Default, directory)
}

// OpenStorageOn is OpenStorage on fileSystem.
func OpenStorageOn(fileSystem vfs.FS, directory string) (*DiskStorage, error) {
	database, err := pebble.Open(directory, &pebble.Options{FS: fileSystem, Logger: quietLogger{pebble.DefaultLogger}})
	if err == nil {
		s := &DiskStorage{database: database}
		if err = s.initialize(); err == nil {
			return s, nil
		}
		err = errors.Join(err, database.Close())
	}
	return nil, fmt.Errorf("open the coordinator's storage in %s: %w", directory, err)
}

func (s *DiskStorage) initialize() error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	iterator, err := s.newRecordIterator()
	if err != nil {
		return err
	}
	if iterator.Last() {
		_, err = binary.Decode(iterator.Key()[len(recordPrefix):], binary.BigEndian, &s.nextSequence)
		s.nextSequence++
	}
	return errors.Join(err, iterator.Close())
}

func (s *DiskStorage) checkFormat() error {
	format, closer, err := s.database.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return s.database.Set([]byte(formatKey), []byte(formatVersion), pebble.Sync)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if string(format) != formatVersion {
		return fmt.Errorf("it has format %q, but only %q is supported", format, formatVersion)
	}
	return nil
}

func (s *DiskStorage) newRecordIterator() (*pebble.Iterator, error) {
	return s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(recordPrefix), UpperBound: []byte(recordPrefixEnd)})
}

// Load implements Storage.
func (s *DiskStorage) Load() ([][]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database == nil {
		return nil, errStorageClosed
	}
	iterator, err := s.newRecordIterator()
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records = append(records, slices.Clone(iterator.Value()))
	}
	return records, iterator.Close()
}

// Append implements Storage.
func (s *DiskStorage) Append(record []byte) error { return s.write(record, false) }

// Replace implements Storage.
func (s *DiskStorage) Replace(record []byte) error { return s.write(record, true) }

func (s *DiskStorage) write(record []byte, isReplacement bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database == nil {
		return errStorageClosed
	}
	key := binary.BigEndian.AppendUint64([]byte(recordPrefix), s.nextSequence)
	batch := s.database.NewBatch()
	defer batch.Close()
	if isReplacement {
		if err := batch.DeleteRange([]byte(recordPrefix), key, nil); err != nil {
			return err
		}
	}
	if err := batch.Set(key, record, nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	s.nextSequence++
	return nil
}

// Close waits for the write in progress. Later reads and writes fail.
func (s *DiskStorage) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database == nil {
		return nil
	}
	database := s.database
	s.database = nil
	return database.Close()
}
