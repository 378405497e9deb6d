package schema

import (
	"hash/maphash"
	"slices"
	"sort"
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// maxLeaseCacheSize holds about 5,000 leases.
	maxLeaseCacheSize = 3 << 20
	// stripeCount is the number of groups of providers whose changes are tracked apart.
	stripeCount = 64
)

// leaseRowSet holds decoded rows up to maxLeaseCacheSize. The zero value is empty.
type leaseRowSet struct {
	// rows is in ascending order for each provider.
	rows map[providerKey][]*leaseRow
	size int
}

func (lease *storedLease) getMemorySize() int {
	const leaseOverhead, rangeSize, addressOverhead = 100, 16, 32
	return leaseOverhead + lease.encodedSize + rangeSize*cap(lease.Serials) + addressOverhead*len(lease.Addresses)
}

func getMemorySize(rows ...*leaseRow) (size int) {
	const rowOverhead = 150
	for _, row := range rows {
		size += rowOverhead
		for _, lease := range row.leases {
			size += lease.getMemorySize()
		}
	}
	return size
}

// findRow returns the index of the first row that does not end before serial.
func findRow(rows []*leaseRow, serial uint64) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].Last >= serial })
}

// get returns the row that spans serial, or nil.
func (set *leaseRowSet) get(provider providerKey, serial uint64) *leaseRow {
	rows := set.rows[provider]
	if index := findRow(rows, serial); index < len(rows) && rows[index].First <= serial {
		return rows[index]
	}
	return nil
}

// replace puts added in the place of the rows that overlap span.
func (set *leaseRowSet) replace(provider providerKey, span record.SerialRange, added ...*leaseRow) {
	rows := set.rows[provider]
	first := findRow(rows, span.First)
	end := first + sort.Search(len(rows)-first, func(i int) bool { return rows[first+i].First > span.Last })
	set.size += getMemorySize(added...) - getMemorySize(rows[first:end]...)
	if rows = slices.Replace(rows, first, end, added...); len(rows) == 0 {
		delete(set.rows, provider)
		return
	}
	if set.rows == nil {
		set.rows = map[providerKey][]*leaseRow{}
	}
	set.rows[provider] = rows
}

// add evicts rows of random providers to make room for row.
func (set *leaseRowSet) add(provider providerKey, row *leaseRow) {
	if maxSize := maxLeaseCacheSize - getMemorySize(row); set.size > maxSize {
		for evicted, rows := range set.rows { // a map's order is random
			// A provider with many rows loses an eighth of them.
			if set.replace(evicted, record.SerialRange{Last: rows[len(rows)/8].Last}); set.size <= maxSize-maxLeaseCacheSize/256 {
				break
			}
		}
	}
	set.replace(provider, row.SerialRange, row)
}

// leaseCache holds decoded rows. A current row is durable and no write is changing
// it. A write evicts the rows that it replaces, and a row that a transaction adds
// is current only if no write to that provider's stripe has run since the
// transaction began. Other rows serve only a transaction that has read their
// encoding, so a slow fsync costs readers a seek but no decoding.
type leaseCache struct {
	decoded digestCache

	mutex sync.Mutex
	set   leaseRowSet
	// changeCount counts the changes that have ended.
	changeCount uint64
	stripes     [stripeCount]struct {
		activeCount     int
		lastChangeCount uint64
	}
}

func getStripeIndex(provider providerKey) int { return int(provider[0]) % stripeCount }

// beginChange must run before a change of the rows in span is visible, and
// endChange after it is durable or has failed.
func (c *leaseCache) beginChange(provider providerKey, span record.SerialRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stripes[getStripeIndex(provider)].activeCount++
	c.set.replace(provider, span)
}

func (c *leaseCache) endChange(provider providerKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeCount++
	stripe := &c.stripes[getStripeIndex(provider)]
	stripe.activeCount, stripe.lastChangeCount = stripe.activeCount-1, c.changeCount
}

// get returns the current row that spans serial, or nil.
func (c *leaseCache) get(provider providerKey, serial uint64) *leaseRow {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if row := c.set.get(provider, serial); row != nil && row.isCurrent {
		return row
	}
	return nil
}

// rowHashSeed is secret, so no provider can make two rows with one hash.
var rowHashSeed = maphash.MakeSeed()

// decodeRow is decodeLeaseRow, but returns a cached row that has this encoding.
func (c *leaseCache) decodeRow(reader kv.Reader, key, data []byte) *leaseRow {
	provider, lastSerial := parseLeaseKey(reader, key)
	c.mutex.Lock()
	row := c.set.get(provider, lastSerial)
	c.mutex.Unlock()
	hash := maphash.Bytes(rowHashSeed, data)
	if row == nil || row.Last != lastSerial || row.encodingHash != hash {
		if row = decodeLeaseRow(reader, &c.decoded, key, data); row != nil {
			row.encodingHash = hash
		}
	}
	return row
}

// add caches a row that was read after changeCount changes.
func (c *leaseCache) add(provider providerKey, row *leaseRow, changeCount uint64) (isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stripe := &c.stripes[getStripeIndex(provider)]
	isCurrent = stripe.activeCount == 0 && stripe.lastChangeCount <= changeCount
	if c.set.get(provider, row.Last) == row {
		row.isCurrent = row.isCurrent || isCurrent
	} else {
		row.isCurrent = isCurrent
		c.set.add(provider, row)
	}
	return row.isCurrent
}
