package coordinator

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/coordinator/consensus"
)

// Storage is a coordinator's disk: a durable list of opaque records.
type Storage = consensus.Storage

type memoryStorage struct {
	mutex   sync.Mutex
	records [][]byte
}

// NewMemoryStorage returns an empty storage for simulations. It survives a
// restart by being passed to New again.
func NewMemoryStorage() Storage { return &memoryStorage{} }

// CopyToMemory returns a copy of storage, with which a simulation can roll a disk back.
func CopyToMemory(storage Storage) (Storage, error) {
	records, err := storage.Load()
	return &memoryStorage{records: records}, err
}

func (s *memoryStorage) Load() ([][]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.records), nil
}

func (s *memoryStorage) Append(record []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = append(s.records, record)
	return nil
}

func (s *memoryStorage) Replace(record []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = [][]byte{record}
	return nil
}
