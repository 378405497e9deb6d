package schema

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// account is the start of a peer's id, under which its usage is counted. Sharing
// another peer's account, and so its quota, takes about 2^64 generated keys.
type account [8]byte

// usage is the entries that a peer has written and the bytes of the leases that
// it has signed, or a difference of these.
type usage struct{ entryCount, leaseSize int }

func (u *usage) Code(c *codec.Codec) {
	codec.Uint(c, &u.entryCount)
	codec.Uint(c, &u.leaseSize)
}

func (u *usage) add(other usage) {
	u.entryCount, u.leaseSize = u.entryCount+other.entryCount, u.leaseSize+other.leaseSize
}

// transaction is one update of the records. Its reads do not see its batch.
type transaction struct {
	*leaseReader
	batch            *kv.Batch
	usageDifferences map[account]usage
	// totalDifference is the sum of usageDifferences.
	totalDifference usage
	references      referenceChanges
	// committed is the index of the durable updates. With pending it describes what the reads see.
	committed *index.Index
	pending   []pendingChange
	cache     *updateCache
	// change is the effect of batch on the index and the key filter.
	change *memoryChange
	// earliestExpiry is that of the leases in the batch.
	earliestExpiry int64
}

func (t *transaction) addUsage(peer account, difference usage) {
	t.totalDifference.add(difference)
	difference.add(t.usageDifferences[peer])
	t.usageDifferences[peer] = difference
}

// getTotalUsage returns that of the store with the batch so far.
func (t *transaction) getTotalUsage() usage {
	total := usage{int(getCounter(t.Reader, countTable.newKey())), int(getCounter(t.Reader, leaseSizeTable.newKey()))}
	total.add(t.totalDifference)
	return total
}

func (t *transaction) writeUsage() {
	for _, peer := range slices.SortedFunc(maps.Keys(t.usageDifferences), func(a, b account) int { return bytes.Compare(a[:], b[:]) }) {
		next := t.usageDifferences[peer]
		if next == (usage{}) {
			continue
		}
		if next.add(t.getUsage(peer)); next == (usage{}) {
			t.batch.Delete(usageTable.newKey(peer[:]))
		} else {
			t.batch.Set(usageTable.newKey(peer[:]), codec.Append(nil, &next))
		}
	}
	addToCounter(t.Reader, t.batch, leaseSizeTable.newKey(), t.totalDifference.leaseSize)
}

// update runs write as one update, and returns the difference in the number of entries.
func (r *Records) update(write func(*transaction)) (int, error) {
	if err := r.indexed.build.wait(); err != nil {
		return 0, err
	}
	t := &transaction{
		leaseReader: &leaseReader{decoded: &r.decodedLeases, rows: &r.indexed.cache.rows}, usageDifferences: map[account]usage{}, references: referenceChanges{},
		committed: &r.indexed.index, cache: &r.indexed.cache, change: &memoryChange{}, earliestExpiry: math.MaxInt64,
	}
	defer func() { r.lowerEarliestExpiry(t.earliestExpiry) }()
	runUpdate := func(writeCounted func(kv.Reader, *kv.Batch)) error {
		return r.indexed.updateWithMemory(func(reader kv.Reader, batch *kv.Batch, pending []pendingChange) *memoryChange {
			t.pending = pending
			writeCounted(reader, batch)
			return t.change
		})
	}
	return r.runCounted(runUpdate, func(reader kv.Reader, batch *kv.Batch) int {
		t.Reader, t.batch = reader, batch
		write(t)
		t.writeReferences()
		if t.writeUsage(); t.totalDifference.leaseSize != 0 {
			r.leaseSize.Store(int64(t.getTotalUsage().leaseSize))
		}
		return t.totalDifference.entryCount
	})
}

// view runs read on a snapshot.
func (r *Records) view(read func(*leaseReader)) error {
	return r.indexed.viewIndex(func(reader kv.Reader) {
		read(&leaseReader{Reader: reader, decoded: &r.decodedLeases, rows: &leaseRowSet{}, index: &r.indexed.index})
	})
}

// mayHaveEntries is false only if no entry has the position and the provider of id.
func (t *transaction) mayHaveEntries(id *entryID) bool {
	key := id.getIndexKey()
	return t.committed.HasProviderAt(key.Offset, key.Provider) || slices.ContainsFunc(t.pending, func(change pendingChange) bool {
		_, exists := slices.BinarySearchFunc(change.Additions, key.Offset, func(added index.Addition, offset uint64) int { return cmp.Compare(added.Offset, offset) })
		return exists
	})
}

// findLocation is that of the index, unless that may be outdated. A lease with a location has all its serials merged into the rows.
func (t *transaction) findLocation(provider providerKey, lease index.Lease) (index.Location, index.GroupNumber) {
	if slices.ContainsFunc(t.pending, func(change pendingChange) bool { return len(change.GetLeaseChanges(provider)) > 0 }) {
		return index.LocationNone, 0
	}
	return t.committed.FindLocation(provider, lease)
}

// describeLease returns the lease that a serial has after the lease edits of this transaction.
func (t *transaction) describeLease(provider providerKey, serial uint64) index.Lease {
	if lease, isChanged := index.FindLease(t.change.GetLeaseChanges(provider), serial); isChanged {
		return lease
	}
	if lease, location := t.findInRows(provider, serial); lease != nil {
		return lease.describe(location)
	}
	return index.NoLease
}
