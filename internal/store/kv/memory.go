package kv

import (
	"bytes"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/google/btree"
)

// treeDegree is small because every update copies the nodes that it changes.
const treeDegree = 8

type row struct{ key, value []byte }

// Memory is a Database in a copy-on-write B-tree.
type Memory struct {
	updateMutex sync.Mutex
	state       atomic.Pointer[memoryState]
}

// memoryState is replaced by an update, and its rows never change.
type memoryState struct {
	tree        *btree.BTreeG[row]
	commitCount uint64
}

// NewMemory returns an empty database.
func NewMemory() *Memory {
	m := &Memory{}
	m.state.Store(&memoryState{tree: btree.NewG(treeDegree, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 })})
	return m
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	clone := &Memory{}
	clone.state.Store(&memoryState{tree: m.state.Load().tree.Clone()})
	return clone
}

// View implements Database.
func (m *Memory) View(read func(Reader)) error {
	state := m.state.Load()
	reader := memoryReader{Status{UpdateNumber: state.commitCount}, state.tree}
	read(&reader)
	return reader.Err()
}

// Update implements Database.
func (m *Memory) Update(write func(Reader, *Batch)) error {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	var batch Batch
	if err := m.View(func(reader Reader) { write(reader, &batch) }); err != nil || len(batch) == 0 {
		return err
	}
	tree := m.state.Load().tree.Clone()
	for _, mutation := range batch {
		if mutation.IsDeletion {
			tree.Delete(row{key: mutation.Key})
		} else {
			tree.ReplaceOrInsert(row{mutation.Key, mutation.Value})
		}
	}
	m.state.Store(&memoryState{tree, m.GetCommitCount() + 1})
	return nil
}

// GetCommitCount returns the updates that a database on disk would have synced.
func (m *Memory) GetCommitCount() uint64 { return m.state.Load().commitCount }

type memoryReader struct {
	Status
	tree *btree.BTreeG[row]
}

func (r *memoryReader) Get(key []byte) ([]byte, bool) {
	if r.Err() != nil {
		return nil, false
	}
	found, exists := r.tree.Get(row{key: key})
	return found.value, exists
}

func (r *memoryReader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		r.tree.AscendRange(row{key: lower}, row{key: upper}, func(found row) bool {
			return r.Err() == nil && yield(found.key, found.value)
		})
	}
}
