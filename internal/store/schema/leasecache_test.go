package schema

import (
	"math"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newTestRow(serial uint64, size int) *leaseRow {
	return &leaseRow{SerialRange: record.SerialRange{First: serial, Last: serial}, leases: []*storedLease{{encodedSize: size}}}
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

// newChangingStore returns a store of rowCount fragmented leases of one provider, to
// which a write is waiting for its fsync, and a function that finds a serial's lease.
func newChangingStore(t testing.TB, rowCount uint64) (records *Records, findLease func(serial uint64) *record.Lease) {
	records, err := OpenRecords(kv.NewMemory(), store.Quota{})
	storetest.RequireNoError(t, err)
	provider := storetest.NewPeerID(0)
	var leases []*record.Lease
	for index := range rowCount {
		lease := &record.Lease{Provider: provider, Expiry: 1}
		for offset := uint64(0); offset < 256; offset += 2 {
			lease.Serials = record.AppendSerial(lease.Serials, 256*index+offset)
		}
		leases = append(leases, lease)
	}
	_, err = records.Put(provider, nil, leases)
	storetest.RequireNoError(t, err)
	records.leaseCache.beginChange(newProviderKey(provider), record.SerialRange{Last: math.MaxUint64})
	return records, func(serial uint64) (lease *record.Lease) {
		id := newEntryID(keyspace.Position{}, record.ClaimID{Provider: provider, Serial: serial})
		storetest.RequireNoError(t, records.view(func(reader *leaseReader) { lease = reader.findLease(&id) }))
		return lease
	}
}

func TestRowIsDecodedOnceWhileAWriteIsPendingAndAgainWhenItChanges(t *testing.T) {
	records, findLease := newChangingStore(t, 2)
	first := findLease(2)
	if first == nil || findLease(2) != first {
		t.Fatal("two views decoded one row twice")
	}
	renewed := *first
	renewed.Expiry++
	_, err := records.Put(first.Provider, nil, []*record.Lease{&renewed})
	storetest.RequireNoError(t, err)
	// A view from before the write puts the previous row back.
	stale := &leaseRow{SerialRange: record.SerialRange{Last: 254}, leases: []*storedLease{{Lease: *first}}}
	records.leaseCache.add(newProviderKey(first.Provider), stale, 0)
	if expiry := findLease(2).Expiry; expiry != renewed.Expiry {
		t.Fatalf("the expiry is %d, expected %d", expiry, renewed.Expiry)
	}
}

func BenchmarkFindLeaseWhileAWriteIsPending(b *testing.B) {
	const rowCount = 100
	_, findLease := newChangingStore(b, rowCount)
	for index := uint64(0); b.Loop(); index++ {
		findLease(index % rowCount * 256)
	}
}
