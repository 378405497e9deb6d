package schema

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// base is what both stores have: a state and a count.
type base struct {
	database kv.Database
	// count mirrors the row of countTable, as of the update with countSequence.
	// It is copied, not summed, because an update that failed may prove durable.
	count          atomic.Int64
	countMutex     sync.Mutex
	countSequence  uint64
	updateSequence atomic.Uint64
}

func (b *base) open(database kv.Database) error {
	b.database = database
	return database.View(func(reader kv.Reader) { b.count.Store(int64(getCounter(reader, countTable.newKey()))) })
}

// GetCount returns the number of entries or items without blocking.
func (b *base) GetCount() int { return int(max(b.count.Load(), 0)) }

// updateCounted runs an update that returns by how much it changes the count.
func (b *base) updateCounted(write func(kv.Reader, *kv.Batch) int) (difference int, err error) {
	return b.runCounted(b.database.Update, write)
}

// runCounted is updateCounted with another form of kv.Database.Update.
func (b *base) runCounted(runUpdate func(func(kv.Reader, *kv.Batch)) error, write func(kv.Reader, *kv.Batch) int) (difference int, err error) {
	var count, sequence uint64
	err = runUpdate(func(reader kv.Reader, batch *kv.Batch) {
		difference, sequence = write(reader, batch), b.updateSequence.Add(1)
		if count = getCounter(reader, countTable.newKey()) + uint64(difference); difference != 0 {
			setCounter(batch, countTable.newKey(), count)
		}
	})
	if err != nil {
		return 0, err
	}
	b.countMutex.Lock()
	defer b.countMutex.Unlock()
	if sequence > b.countSequence { // concurrent updates return in any order
		b.countSequence = sequence
		b.count.Store(int64(count))
	}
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
	_, err := b.updateCounted(func(_ kv.Reader, batch *kv.Batch) int {
		setState(batch, state)
		return 0
	})
	return err
}

func setState(batch *kv.Batch, state []byte) { batch.Set(stateTable.newKey(), bytes.Clone(state)) }

// ReadCount returns the number of entries or items in the rows of reader.
func ReadCount(reader kv.Reader) uint64 { return getCounter(reader, countTable.newKey()) }
