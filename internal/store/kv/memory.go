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
	// tree is replaced by an update, and its rows never change.
	tree        atomic.Pointer[btree.BTreeG[row]]
	commitCount atomic.Uint64
}

// NewMemory returns an empty database.
func NewMemory() *Memory {
	m := &Memory{}
	m.tree.Store(btree.NewG(treeDegree, func(a, b row) bool { return bytes.Compare(a.key, b.key) < 0 }))
	return m
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	clone := &Memory{}
	clone.tree.Store(m.tree.Load().Clone())
	return clone
}

// View implements Database.
func (m *Memory) View(read func(Reader)) error {
	reader := memoryReader{tree: m.tree.Load()}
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
	tree := m.tree.Load().Clone()
	for _, mutation := range batch {
		if mutation.IsDeletion {
			tree.Delete(row{key: mutation.Key})
		} else {
			tree.ReplaceOrInsert(row{mutation.Key, mutation.Value})
		}
	}
	m.tree.Store(tree)
	m.commitCount.Add(1)
	return nil
}

// GetCommitCount returns the updates that a database on disk would have synced.
func (m *Memory) GetCommitCount() uint64 { return m.commitCount.Load() }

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
