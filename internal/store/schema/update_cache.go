package schema

import (
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// maxUpdateCacheSize bounds the counters and the providers of an updateCache.
	maxUpdateCacheSize = 256
	// maxKeptRowSize bounds the bytes of its lease rows between updates.
	maxKeptRowSize = 32 << 10
)

// updateCache holds what nearly every update of the records reads, so that a small write of a recent
// writer reads nothing from the database. It describes the state after the update with updateNumber,
// and is used only within updates.
type updateCache struct {
	updateNumber uint64
	// counters has rows of the tables for which isCounterKey is true. The value of an absent row is nil.
	counters map[string][]byte
	// freeSerials has, for some providers, a serial above all their lease rows.
	freeSerials map[providerKey]uint64
	rows        leaseRowSet
}

func isCounterKey(key []byte) bool {
	return table(key[0]) == countTable || table(key[0]) == leaseSizeTable || table(key[0]) == usageTable
}

// cachingReader is the reader of an update.
type cachingReader struct {
	kv.Reader
	cache *updateCache
}

// beginUpdate empties the cache if it is full, or if an update that it has seen is lost.
func (c *updateCache) beginUpdate(reader kv.Reader) kv.Reader {
	if c.counters == nil || c.updateNumber != reader.GetUpdateNumber() || max(len(c.counters), len(c.freeSerials)) > maxUpdateCacheSize {
		*c = updateCache{reader.GetUpdateNumber(), map[string][]byte{}, map[providerKey]uint64{}, leaseRowSet{}}
	}
	return &cachingReader{reader, c}
}

// endUpdate takes the batch of every update.
func (c *updateCache) endUpdate(reader kv.Reader, batch kv.Batch) {
	if len(batch) > 0 {
		c.updateNumber++
	}
	for i := range batch {
		if mutation := &batch[i]; isCounterKey(mutation.Key) {
			c.counters[string(mutation.Key)] = mutation.Value
		} else if table(mutation.Key[0]) == leaseTable {
			provider, lastSerial := parseLeaseKey(reader, mutation.Key)
			c.rows.replace(provider, record.SerialRange{Last: math.MaxUint64})
			if serial, exists := c.freeSerials[provider]; exists && lastSerial >= serial {
				if c.freeSerials[provider] = lastSerial + 1; lastSerial+1 == 0 {
					delete(c.freeSerials, provider)
				}
			}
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

// isFree is true only if no lease row of provider ends at or after serial.
func (c *updateCache) isFree(provider providerKey, serial uint64) bool {
	freeSerial, exists := c.freeSerials[provider]
	return exists && serial >= freeSerial
}
