package schema

import (
	"bytes"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// base is what both stores have: a state and a count.
type base struct {
	database kv.Database
	// count mirrors the row of countTable.
	count atomic.Int64
}

func (b *base) open(database kv.Database) error {
	b.database = database
	return database.View(func(reader kv.Reader) { b.count.Store(int64(getCounter(reader, countTable.newKey()))) })
}

// GetCount returns the number of entries or items without blocking.
func (b *base) GetCount() int {
	return int(max(b.count.Load(), 0)) // concurrent updates may report in any order
}

// updateCounted runs an update that returns by how much it changes the count.
func (b *base) updateCounted(write func(kv.Reader, *kv.Batch) int) (difference int, err error) {
	err = b.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		difference = write(reader, batch)
		addToCounter(reader, batch, countTable.newKey(), difference)
	})
	if err != nil {
		return 0, err
	}
	b.count.Add(int64(difference))
	return difference, nil
}

// LoadState implements store.State.
func (b *base) LoadState() (state []byte, err error) {
	err = b.database.View(func(reader kv.Reader) {
		if data, exists := reader.Get(stateTable.newKey()); exists {
			state = append([]byte{}, data...)
		}
	})
	return state, err
}

// SaveState implements store.State.
func (b *base) SaveState(state []byte) error {
	return b.database.Update(func(_ kv.Reader, batch *kv.Batch) { setState(batch, state) })
}

func setState(batch *kv.Batch, state []byte) { batch.Set(stateTable.newKey(), bytes.Clone(state)) }
