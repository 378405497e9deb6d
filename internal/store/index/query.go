package index

import (
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// batchLength is the entries after which a scan releases the lock and visits them.
	batchLength = 512
	// maxExaminedCount does the same for a scan that selects few.
	maxExaminedCount = 16 << 10
	// maxSkippedCount bounds the entries that one call of SkipWithdrawn examines.
	maxSkippedCount = 256 << 10
)

// FindLease returns the lease of the entries with the offset, the provider and the serial of key, if there is one.
func (x *Index) FindLease(key Key) (lease Lease, exists bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	key.Fingerprint = 0
	if c, g := x.seekProvider(&key); g != nil && g.getSerial(c.GetValue()) == key.Serial {
		return g.Lease, true
	}
	return lease, false
}

// HasProviderAt reports whether provider has an entry with offset.
func (x *Index) HasProviderAt(offset uint64, provider record.ProviderKey) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if !x.providers.mayHave(hashProvider(provider), offset) {
		return false
	}
	_, g := x.seekProvider(&Key{Offset: offset, Provider: provider})
	return g != nil
}

// FindLocation returns the location of lease, whose own is ignored, and the group of the entries that have it. It
// returns LocationNone unless provider has such an entry whose serial shares its upper half with the lease's first.
func (x *Index) FindLocation(provider record.ProviderKey, lease Lease) (Location, GroupNumber) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, lease.Location = range [...]Location{LocationOwnRow, LocationRow, LocationShared} {
		g := newGroup(provider, lease.FirstSerial, lease)
		if c, _, exists := x.leases.seek(&g); exists {
			return lease.Location, GroupNumber(*c.GetValue())
		}
	}
	return LocationNone, 0
}

// HasOrphans reports whether an entry has NoLease.
func (x *Index) HasOrphans() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.leases.orphanCount > 0
}

// ScanOffsets visits the distinct offsets from first to last, inclusive, in ascending order. With a cutoff
// of 0 or more it omits those whose entries are all expired. visit runs under the lock.
func (x *Index) ScanOffsets(first, last uint64, cutoff int64, visit func(offset uint64) bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for c := x.entries.Seek(first); c.IsValid() && c.GetKey() <= last; {
		offset := c.GetKey()
		if cutoff >= 0 && x.leases.rows[c.GetValue().groupNumber].Expiry <= cutoff {
			c = c.Next()
			continue
		}
		if !visit(offset) || offset == last {
			return
		}
		if c = c.Next(); c.HasKey(offset) {
			c = x.entries.Seek(offset + 1)
		}
	}
}

// Query selects the entries with an offset from First to Last whose lease ends from MinExpiry to MaxExpiry, all inclusive.
type Query struct {
	First, Last          uint64
	MinExpiry, MaxExpiry int64
	// Provider is nil for all providers.
	Provider *record.ProviderKey
}

var batchPool = sync.Pool{New: func() any { return new([]store.IndexEntry) }}

// Scan visits the entries of query in ascending order. A batch has all those of its offsets, is not
// empty, and is valid only during its visit. visit runs without the lock, so Apply may run between batches.
func (x *Index) Scan(query Query, visit func([]store.IndexEntry) bool) {
	batch, _ := batchPool.Get().(*[]store.IndexEntry)
	defer batchPool.Put(batch)
	for hasMore := true; hasMore; {
		if *batch, query.First, hasMore = x.readBatch((*batch)[:0], &query); len(*batch) > 0 && !visit(*batch) {
			return
		}
	}
}

// readBatch appends the first entries of query. The others have an offset of at least next.
func (x *Index) readBatch(batch []store.IndexEntry, query *Query) (_ []store.IndexEntry, next uint64, hasMore bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	runs := x.entries.ScanChunks(x.entries.Seek(query.First), query.Last)
	if query.Provider != nil {
		runs = x.scanProvider(*query.Provider, query.First, query.Last)
	}
	examinedCount, previousOffset := 0, uint64(0)
	for offsets, entries := range runs {
		if (len(batch) >= batchLength || examinedCount >= maxExaminedCount) && offsets[0] != previousOffset {
			return batch, offsets[0], true
		}
		batch = x.appendSelected(batch, query, offsets, entries)
		examinedCount, previousOffset = examinedCount+len(offsets), offsets[len(offsets)-1]
	}
	return batch, 0, false
}

func (x *Index) appendSelected(batch []store.IndexEntry, query *Query, offsets []uint64, entries []entry) []store.IndexEntry {
	rows, provider, minExpiry, maxExpiry := x.leases.rows, query.Provider, query.MinExpiry, query.MaxExpiry
	for i := range entries {
		e := &entries[i]
		if g := &rows[e.groupNumber].group; (provider == nil || g.provider == *provider) && minExpiry <= g.Expiry && g.Expiry <= maxExpiry {
			batch = append(batch, store.IndexEntry{})
			selected := &batch[len(batch)-1]
			selected.Offset, selected.Fingerprint, selected.Provider, selected.Serial = offsets[i], e.fingerprint, g.provider, g.getSerial(e)
			selected.Expiry, selected.LeaseDigest, selected.IsWithdrawn = g.Expiry, g.Digest, g.IsWithdrawal
		}
	}
	return batch
}
