package schema

import (
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/record"
)

// maxLeaseCacheSize holds about 3,000 leases.
const maxLeaseCacheSize = 1200 << 10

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
