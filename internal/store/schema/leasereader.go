package schema

import (
	"math"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// leaseReader finds leases for one transaction. In a view it may find a lease
// that became durable after the snapshot.
type leaseReader struct {
	// Reader is set once the transaction has begun.
	kv.Reader
	cache       *leaseCache
	changeCount uint64
	// uncached has the rows that are not current in the cache, and empty rows for gaps.
	uncached leaseRowSet
	// indexed is the last indexed row that was read, which saves ascending serials a seek. It has slices of buffer.
	indexed indexedRow
	buffer  []byte
}

// newLeaseReader must run before the transaction begins.
func (c *leaseCache) newLeaseReader() *leaseReader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &leaseReader{cache: c, changeCount: c.changeCount}
}

// leaseMatch is the preferred lease of an entry. The zero value is none.
type leaseMatch struct {
	exists   bool
	provider identity.PeerID
	expiry   int64
	// lease may be nil if it was not requested.
	lease *record.Lease
}

func newLeaseMatch(lease *record.Lease) leaseMatch {
	if lease == nil {
		return leaseMatch{}
	}
	return leaseMatch{exists: true, provider: lease.Provider, expiry: lease.Expiry, lease: lease}
}

// findLease returns the preferred lease of an entry, or nil. It decodes one lease or one plain row at most.
func (l *leaseReader) findLease(id *entryID) *record.Lease { return l.findMatch(id, true).lease }

// findExpiry is findLease for callers that need no more than the provider and the expiry. It decodes no fragmented lease.
func (l *leaseReader) findExpiry(id *entryID) leaseMatch { return l.findMatch(id, false) }

func (l *leaseReader) findMatch(id *entryID, needsLease bool) leaseMatch {
	provider, serial := id.getProvider(), id.getSerial()
	if l.buffer != nil && l.indexed.First <= serial && serial <= l.indexed.Last && newProviderKey(l.indexed.provider) == provider {
		return l.searchIndex(serial, needsLease)
	}
	row := l.cache.get(provider, serial)
	if row == nil {
		row = l.uncached.get(provider, serial)
	}
	if row != nil {
		return newLeaseMatch(row.find(serial))
	}
	// Without a plain row that spans serial, an empty one stands for its gap.
	gap := record.SerialRange{First: serial, Last: math.MaxUint64}
	for key, data := range scanLeaseRows(l.Reader, provider, serial) {
		if _, isIndexed := parseIndexedRow(l.Reader, key, data); isIndexed {
			l.buffer = append(l.buffer[:0], data...)
			l.indexed, _ = parseIndexedRow(l.Reader, key, l.buffer)
			return l.searchIndex(serial, needsLease)
		}
		if row = l.cache.decodeRow(l.Reader, key, data); row != nil && row.First > serial {
			row, gap.Last = nil, row.First-1
		}
		break
	}
	if row == nil {
		row = &leaseRow{SerialRange: gap}
	}
	if len(row.leases) == 0 || !l.cache.add(provider, row, l.changeCount) {
		l.uncached.add(provider, row)
	}
	return newLeaseMatch(row.find(serial))
}

func (l *leaseReader) searchIndex(serial uint64, needsLease bool) leaseMatch {
	row := &l.indexed
	index, exists := row.findIndex(l.Reader, serial)
	if !exists {
		return leaseMatch{}
	}
	if !needsLease {
		return leaseMatch{exists: true, provider: row.provider, expiry: row.getExpiry(index)}
	}
	if lease := row.readLease(l.Reader, &l.cache.decoded, index); lease != nil {
		return newLeaseMatch(&lease.Lease)
	}
	return leaseMatch{}
}
