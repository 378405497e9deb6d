// Package memory implements the stores in memory, for simulations and tests.
// They run the same logic as the stores on disk.
package memory

import (
	"bytes"
	"sync"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// Records implements store.Records.
type Records struct {
	*schema.Records
	database *kv.Memory
	quota    store.Quota
}

// NewRecords returns an empty store.
func NewRecords(quota store.Quota) *Records { return openRecords(kv.NewMemory(), quota) }

func openRecords(database *kv.Memory, quota store.Quota) *Records {
	records, _ := schema.OpenRecords(database, quota) // reading memory cannot fail
	return &Records{Records: records, database: database, quota: quota}
}

// Clone returns an independent copy, like a backup of a disk, in constant time.
func (r *Records) Clone() *Records { return openRecords(r.database.Clone(), r.quota) }

// GetCommitCount returns the writes that a store on disk would have synced.
func (r *Records) GetCommitCount() uint64 { return r.database.GetCommitCount() }

// Catalog implements store.Catalog.
type Catalog struct {
	*schema.Catalog
	database *kv.Memory
}

// NewCatalog returns an empty catalog.
func NewCatalog() *Catalog { return openCatalog(kv.NewMemory()) }

func openCatalog(database *kv.Memory) *Catalog {
	catalog, _ := schema.OpenCatalog(database) // reading memory cannot fail
	return &Catalog{Catalog: catalog, database: database}
}

// Clone returns an independent copy in constant time.
func (c *Catalog) Clone() *Catalog { return openCatalog(c.database.Clone()) }

// GetCommitCount returns the writes that a catalog on disk would have synced.
func (c *Catalog) GetCommitCount() uint64 { return c.database.GetCommitCount() }

// State implements store.Cache.
type State struct {
	mutex       sync.Mutex
	data        []byte
	commitCount uint64
}

// NewState returns a state in which nothing is saved.
func NewState() *State { return &State{} }

// LoadState implements store.State.
func (s *State) LoadState() ([]byte, error) { return s.Clone().data, nil }

// SaveState implements store.State.
func (s *State) SaveState(state []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.data = append([]byte{}, state...)
	s.commitCount++
	return nil
}

// SaveUnsynced implements store.Cache.
func (s *State) SaveUnsynced(state []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.data = append([]byte{}, state...)
	return nil
}

// GetCommitCount returns the number of synced saves.
func (s *State) GetCommitCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commitCount
}

// Clone returns an independent copy.
func (s *State) Clone() *State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &State{data: bytes.Clone(s.data)}
}
