package schema

import (
	"cmp"
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// leaseReader finds leases for one transaction. In a view it may find a lease
// that became durable after the snapshot.
type leaseReader struct {
	kv.Reader
	decoded *digestCache
	// packed is set where the leases of findLease only go into pages.
	packed *digestCache
	// index is nil in an update, which must also see the updates that are not durable yet.
	index *index.Index
	// rows has the plain rows that were read, and empty rows for gaps.
	rows *leaseRowSet
	// indexed is the last indexed row that was read, which saves ascending serials a seek. It has slices of buffer.
	indexed indexedRow
	buffer  []byte
}

func (l *leaseReader) getResultCache() *digestCache { return cmp.Or(l.packed, l.decoded) }

// findLease returns the preferred lease of an entry, or nil. With the index that takes
// one read of the database at most, however the provider's leases are fragmented.
func (l *leaseReader) findLease(id *entryID) *record.Lease {
	var lease *storedLease
	key := id.getIndexKey()
	if l.index != nil {
		if described, exists := l.index.FindLease(key); exists {
			lease = l.readDescribed(key.Provider, &described)
		}
	}
	if lease == nil {
		if lease, _ = l.findInRows(key.Provider, key.Serial); lease == nil {
			return nil
		}
		l.getResultCache().addLease(lease)
	}
	return &lease.Lease
}

// readDescribed returns a lease that is cached or shared, and nil for another.
func (l *leaseReader) readDescribed(provider providerKey, described *index.Lease) *storedLease {
	if lease := l.getResultCache().get(described.Digest); lease != nil || described.Location != index.LocationShared {
		return lease
	}
	if encoded, exists := l.Get(sharedLeaseTable.newDigestKey(provider, described.Digest)); exists {
		return l.getResultCache().readLease(l.Reader, provider, described.Digest, encoded)
	}
	return nil
}

// findInRows returns the preferred lease of serial, or nil. It decodes one lease or one plain row at most.
func (l *leaseReader) findInRows(provider providerKey, serial uint64) (*storedLease, index.Location) {
	if l.buffer != nil && l.indexed.First <= serial && serial <= l.indexed.Last && record.NewProviderKey(l.indexed.provider) == provider {
		return l.searchIndexedRow(serial)
	}
	row := l.rows.get(provider, serial)
	if row == nil {
		// Without a plain row that spans serial, an empty one stands for its gap.
		gap := record.SerialRange{First: serial, Last: math.MaxUint64}
		for key, data := range scanLeaseRows(l.Reader, provider, serial) {
			if _, isIndexed := parseIndexedRow(l.Reader, key, data); isIndexed {
				l.buffer = append(l.buffer[:0], data...)
				l.indexed, _ = parseIndexedRow(l.Reader, key, l.buffer)
				return l.searchIndexedRow(serial)
			}
			if row = decodeLeaseRow(l.Reader, l.decoded, key, data); row != nil && row.First > serial {
				row, gap.Last = nil, row.First-1
			}
			break
		}
		if row == nil {
			row = &leaseRow{SerialRange: gap}
		}
		l.rows.add(provider, row)
	}
	if lease := row.find(serial); lease != nil {
		return lease, row.getLocation(lease)
	}
	return nil, index.LocationNone
}

func (l *leaseReader) searchIndexedRow(serial uint64) (*storedLease, index.Location) {
	row := &l.indexed
	leaseIndex, exists := row.findIndex(l.Reader, serial)
	if !exists {
		return nil, index.LocationNone
	}
	start, end := row.getEncodingBounds(leaseIndex)
	return row.readLease(l.Reader, l.getResultCache(), leaseIndex), getLocation(row.getLeaseCount(), start == end)
}
