package schema

import (
	"fmt"
	"sync"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A lease with serials outside a row's span is shared: the row has its digest,
// sharedLeaseTable has the lease, and referenceTable the number of such rows. So each
// lease is stored once, however its serials interleave with those of others.

// referenceSize is what a digest in a row counts against a quota, with its share of the row's key.
const referenceSize = 32

func (t table) newDigestKey(provider providerKey, leaseDigest digest) []byte {
	return t.newKey(provider[:], leaseDigest[:])
}

// hasSharedLease reports whether a shared lease is stored. An earlier Put has then
// merged all its serials into the rows.
func hasSharedLease(reader kv.Reader, provider providerKey, leaseDigest digest) bool {
	_, exists := reader.Get(referenceTable.newDigestKey(provider, leaseDigest))
	return exists
}

// digestCache holds decoded leases up to maxLeaseCacheSize. A digest always
// names the same lease, so no write invalidates one. The zero value is empty.
type digestCache struct {
	// isPacked selects record.DecodePackedLease.
	isPacked bool
	mutex    sync.Mutex
	leases   map[digest]*storedLease
	size     int
}

// get returns nil for a lease that is not cached.
func (c *digestCache) get(leaseDigest digest) *storedLease {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leases[leaseDigest]
}

// readLease decodes encoded, or the shared lease if that is empty. It returns nil if it fails reader.
func (c *digestCache) readLease(reader kv.Reader, provider providerKey, leaseDigest digest, encoded []byte) *storedLease {
	lease := c.get(leaseDigest)
	if lease != nil {
		return lease
	}
	if len(encoded) == 0 {
		encoded, _ = reader.Get(sharedLeaseTable.newDigestKey(provider, leaseDigest))
	}
	if lease = decodeStoredLease(encoded, c.isPacked); lease == nil || lease.digest != leaseDigest {
		reader.Fail(fmt.Errorf("a stored lease of provider %x is corrupt: its %d bytes do not have the digest %x", provider, len(encoded), leaseDigest))
		return nil
	}
	c.addLease(lease)
	return lease
}

// addLease evicts random leases to make room for lease.
func (c *digestCache) addLease(lease *storedLease) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leases[lease.digest] != nil {
		return
	}
	c.size += lease.getMemorySize()
	for _, evicted := range c.leases {
		if c.size <= maxLeaseCacheSize {
			break
		}
		delete(c.leases, evicted.digest)
		c.size -= evicted.getMemorySize()
	}
	if c.leases == nil {
		c.leases = map[digest]*storedLease{}
	}
	c.leases[lease.digest] = lease
}

// referenceChange is the difference in the number of rows that share a lease.
type referenceChange struct {
	provider   providerKey
	lease      *storedLease
	difference int
}

// evaluate returns the number of rows after the change, and the bytes that storing
// or deleting the lease adds.
func (change *referenceChange) evaluate(reader kv.Reader) (rowCount uint64, growth int) {
	storedCount := getCounter(reader, referenceTable.newDigestKey(change.provider, change.lease.digest))
	switch rowCount = storedCount + uint64(change.difference); {
	case storedCount == 0:
		return rowCount, change.lease.getQuotaSize()
	case rowCount == 0:
		return 0, -change.lease.getQuotaSize()
	}
	return rowCount, 0
}

// referenceChanges has no change whose difference is 0.
type referenceChanges map[digest]referenceChange

func (changes referenceChanges) addEdit(edit *leaseEdit) {
	addRows := func(rows []*leaseRow, difference int) {
		for _, row := range rows {
			for _, lease := range row.leases {
				if !row.isShared(lease) {
					continue
				}
				if total := changes[lease.digest].difference + difference; total != 0 {
					changes[lease.digest] = referenceChange{edit.provider, lease, total}
				} else {
					delete(changes, lease.digest)
				}
			}
		}
	}
	addRows(edit.removed, -1)
	addRows(edit.added, 1)
}

// writeReferences stores the leases that have gained their first row, and deletes
// those that have lost their last one.
func (t *transaction) writeReferences() {
	for leaseDigest, change := range t.references {
		rowCount, growth := change.evaluate(t.Reader)
		setCounter(t.batch, referenceTable.newDigestKey(change.provider, leaseDigest), rowCount)
		if key := sharedLeaseTable.newDigestKey(change.provider, leaseDigest); growth > 0 {
			t.batch.Set(key, codec.Encode(&change.lease.Lease))
		} else if growth < 0 {
			t.batch.Delete(key)
		}
		t.addUsage(account(change.provider[:]), usage{leaseSize: growth})
	}
	clear(t.references)
}
