package schema

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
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

func getUsage(reader kv.Reader, peer account) (stored usage) {
	getRow(reader, usageTable.newKey(peer[:]), &stored)
	return stored
}

// transaction is one update of the records. Its reads do not see its batch.
type transaction struct {
	*leaseReader
	batch            *kv.Batch
	usageDifferences map[account]usage
	references       referenceChanges
	// changedProviders has an element for each leaseCache.beginChange.
	changedProviders []providerKey
	// earliestExpiry is that of the leases in the batch.
	earliestExpiry int64
}

func (t *transaction) addUsage(peer account, difference usage) {
	difference.add(t.usageDifferences[peer])
	t.usageDifferences[peer] = difference
}

// writeUsage returns the sum of the differences.
func (t *transaction) writeUsage() (total usage) {
	for _, peer := range slices.SortedFunc(maps.Keys(t.usageDifferences), func(a, b account) int { return bytes.Compare(a[:], b[:]) }) {
		next := t.usageDifferences[peer]
		if next == (usage{}) {
			continue
		}
		total.add(next)
		if next.add(getUsage(t.Reader, peer)); next == (usage{}) {
			t.batch.Delete(usageTable.newKey(peer[:]))
		} else {
			t.batch.Set(usageTable.newKey(peer[:]), codec.Append(nil, &next))
		}
	}
	addToCounter(t.Reader, t.batch, leaseSizeTable.newKey(), total.leaseSize)
	return total
}

// update runs write as one update, and returns the difference in the number of entries.
func (r *Records) update(write func(*transaction)) (int, error) {
	t := &transaction{leaseReader: r.leaseCache.newLeaseReader(), usageDifferences: map[account]usage{}, references: referenceChanges{}, earliestExpiry: math.MaxInt64}
	defer func() {
		r.lowerEarliestExpiry(t.earliestExpiry)
		for _, provider := range t.changedProviders {
			r.leaseCache.endChange(provider)
		}
	}()
	return r.updateCounted(func(reader kv.Reader, batch *kv.Batch) int {
		t.Reader, t.batch = reader, batch
		write(t)
		t.writeReferences()
		total := t.writeUsage()
		if total.leaseSize != 0 {
			r.leaseSize.Store(int64(getCounter(reader, leaseSizeTable.newKey())) + int64(total.leaseSize))
		}
		return total.entryCount
	})
}

// view runs read on a snapshot.
func (r *Records) view(read func(*leaseReader)) error {
	leases := r.leaseCache.newLeaseReader()
	return r.database.View(func(reader kv.Reader) {
		leases.Reader = reader
		read(leases)
	})
}
