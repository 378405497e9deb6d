package schema

import (
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newTestRow(serial uint64, size int) *leaseRow {
	return &leaseRow{record.SerialRange{First: serial, Last: serial}, []*storedLease{{encodedSize: size}}}
}

func TestLeaseCacheEvictsDownToItsLimit(t *testing.T) {
	for _, rowsPerProvider := range []int{1, 3, 500} {
		var cache leaseCache
		for i := range 500 {
			provider, row := newProviderKey(storetest.NewPeerID(i/rowsPerProvider)), newTestRow(uint64(i), maxLeaseRowSize)
			cache.add(provider, row, 0)
			retainedSize := 0
			for _, rows := range cache.set.rows {
				retainedSize += getMemorySize(rows...)
			}
			if cache.get(provider, row.First) != row || retainedSize != cache.set.size || retainedSize > maxLeaseCacheSize {
				t.Fatalf("after row %d the cache retains %d bytes and accounts for %d", i, retainedSize, cache.set.size)
			}
		}
	}
}

func TestLeaseCacheRefusesRowsReadBeforeAChangeEnded(t *testing.T) {
	var cache leaseCache
	provider, row := newProviderKey(storetest.NewPeerID(0)), newTestRow(1, 100)
	before := cache.newLeaseReader()
	cache.add(provider, row, before.changeCount)
	cache.beginChange(provider, row.SerialRange)
	during := cache.newLeaseReader()
	if cache.get(provider, 1) != nil || cache.add(provider, row, during.changeCount) {
		t.Fatal("the cache has a row that is being changed")
	}
	cache.endChange(provider)
	if cache.add(provider, row, before.changeCount) || cache.add(provider, row, during.changeCount) {
		t.Fatal("the cache took a row from a snapshot that may lack the change")
	}
	if !cache.add(provider, row, cache.newLeaseReader().changeCount) {
		t.Fatal("the cache refused a row that was read after the change")
	}
}
