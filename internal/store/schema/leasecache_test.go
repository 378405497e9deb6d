package schema

import (
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newTestRow(serial uint64, size int) *leaseRow {
	return &leaseRow{SerialRange: record.SerialRange{First: serial, Last: serial}, leases: []*storedLease{{encodedSize: size}}}
}

func TestLeaseRowSetEvictsDownToItsLimit(t *testing.T) {
	for _, rowsPerProvider := range []int{1, 3, 500} {
		var cache leaseRowSet
		for i := range 500 {
			provider, row := record.NewProviderKey(storetest.NewPeerID(i/rowsPerProvider)), newTestRow(uint64(i), maxLeaseRowSize)
			cache.add(provider, row)
			retainedSize := 0
			for _, rows := range cache.rows {
				retainedSize += getMemorySize(rows...)
			}
			if cache.get(provider, row.First) != row || retainedSize != cache.size || retainedSize > maxLeaseCacheSize {
				t.Fatalf("after row %d the cache retains %d bytes and accounts for %d", i, retainedSize, cache.size)
			}
		}
	}
}
