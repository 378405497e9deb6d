package schema

import (
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// maxKeptRowSize bounds the bytes of an updateCache's lease rows between updates.
const maxKeptRowSize = 32 << 10

// updateCache holds what nearly every update of the records reads, so that a write of new serials reads
// nothing from the database. It describes the state after the update with updateNumber, and is used only within updates.
type updateCache struct {
	updateNumber uint64
	// counters has rows of the tables for which isCounterKey is true. The value of an absent row is nil.
	counters map[string][]byte
	accounts accountTable
	rows     leaseRowSet
}

func isCounterKey(key []byte) bool {
	return table(key[0]) == countTable || table(key[0]) == leaseSizeTable
}

// cachingReader is the reader of an update.
type cachingReader struct {
	kv.Reader
	cache *updateCache
}

// beginUpdate empties the cache if an update that it has seen is lost.
func (c *updateCache) beginUpdate(reader kv.Reader) kv.Reader {
	if c.counters == nil || c.updateNumber != reader.GetUpdateNumber() {
		*c = updateCache{updateNumber: reader.GetUpdateNumber(), counters: map[string][]byte{}}
	}
	return &cachingReader{reader, c}
}

// endUpdate takes the batch of every update.
func (c *updateCache) endUpdate(reader kv.Reader, batch kv.Batch) {
	if len(batch) > 0 {
		c.updateNumber++
	}
	for i := range batch {
		switch mutation := &batch[i]; {
		case isCounterKey(mutation.Key):
			c.counters[string(mutation.Key)] = mutation.Value
		case table(mutation.Key[0]) == usageTable:
			c.accounts.applyMutation(reader, mutation)
		case table(mutation.Key[0]) == leaseTable:
			provider, _ := parseLeaseKey(reader, mutation.Key)
			c.rows.replace(provider, record.SerialRange{Last: math.MaxUint64})
			c.accounts.applyMutation(reader, mutation)
		}
	}
	if c.rows.size > maxKeptRowSize {
		c.rows = leaseRowSet{}
	}
	if reader.Err() != nil { // it has then found nothing
		c.counters = nil
	}
}

func (r *cachingReader) Get(key []byte) ([]byte, bool) {
	if !isCounterKey(key) {
		return r.Reader.Get(key)
	}
	value, isCached := r.cache.counters[string(key)]
	if !isCached {
		if stored, exists := r.Reader.Get(key); exists {
			value = append([]byte{}, stored...)
		}
		r.cache.counters[string(key)] = value
	}
	return value, value != nil
}
