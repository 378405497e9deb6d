package schema

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// newInterleavedLeases returns setCount sets of leases and withdrawals. Each set has random
// ones of serialCount serials, which are stride apart and end at the highest serial.
func newInterleavedLeases(setCount, serialCount int, stride uint64) (leases []*record.Lease, serials []uint64) {
	random, sets := rand.New(rand.NewPCG(1, stride)), make([][]record.SerialRange, setCount)
	for index := range serialCount {
		serial := math.MaxUint64 - uint64(serialCount-1-index)*stride
		serials = append(serials, serial-1, serial)
		first := random.IntN(setCount)
		for offset := range min(random.IntN(3), setCount) {
			sets[(first+offset)%setCount] = record.AppendSerial(sets[(first+offset)%setCount], serial)
		}
	}
	for index, set := range sets {
		for _, list := range record.SplitSerials(set) {
			leases = append(leases, &record.Lease{
				Provider: storetest.NewPeerID(0), Sequence: uint64(len(leases)), Expiry: int64(10 + index%7), Serials: list, IsWithdrawal: index%3 == 2,
			})
		}
	}
	return leases, serials
}

func openWithLeases(t *testing.T, leases []*record.Lease) *Records {
	records, err := OpenRecords(kv.NewMemory(), store.Quota{})
	storetest.RequireNoError(t, err)
	_, err = records.Put(store.CopyWriter, nil, leases)
	storetest.RequireNoError(t, err)
	return records
}

// requirePreferredLeases compares the stored lease of each serial with a search of leases.
func requirePreferredLeases(t *testing.T, records *Records, leases []*record.Lease, serials []uint64) {
	t.Helper()
	index := record.NewLeaseIndex(leases)
	storetest.RequireNoError(t, records.view(func(reader *leaseReader) {
		for _, serial := range serials {
			claim := record.ClaimID{Provider: leases[0].Provider, Serial: serial}
			id, expected := newEntryID(keyspace.Position{}, claim), index.Find(claim)
			if match := reader.findLease(&id); !reflect.DeepEqual(match, expected) {
				t.Fatalf("serial %d has %+v, expected %+v", serial, match, expected)
			}
		}
	}))
}

// measureRows returns the number of lease rows with an index, and the size of the largest row.
func measureRows(t *testing.T, records *Records) (indexedCount, maxSize int) {
	storetest.RequireNoError(t, records.database.View(func(reader kv.Reader) {
		for key, data := range kv.ScanPrefix(reader, leaseTable.newKey()) {
			if _, isIndexed := parseIndexedRow(reader, key, data); isIndexed {
				indexedCount++
			}
			maxSize = max(maxSize, len(data))
		}
	}))
	return indexedCount, maxSize
}

func TestIndexedRowsHaveThePreferredLeasesAndABoundedSize(t *testing.T) {
	for _, c := range []struct {
		setCount, serialCount int
		stride                uint64
		maxRowSize            int
	}{
		{1, 20_000, 1, 4 << 10},
		{4, 20_000, 1, 4 << 10},
		{31, 20_000, 1, 8 << 10},
		{4, 4_000, 1 << 51, 24 << 10},
		{400, 6_000, 1, 96 << 10}, // a lease's index takes 2 bytes
	} {
		leases, serials := newInterleavedLeases(c.setCount, c.serialCount, c.stride)
		records := openWithLeases(t, leases)
		requirePreferredLeases(t, records, leases, serials)
		if indexedCount, maxSize := measureRows(t, records); indexedCount == 0 || maxSize > c.maxRowSize {
			t.Errorf("case %+v has %d indexed rows of up to %d bytes", c, indexedCount, maxSize)
		}
	}
}

func TestFirstExpireIndexesTheFragmentedRowsOfFormat2(t *testing.T) {
	leases, serials := newInterleavedLeases(4, 5_000, 1)
	records := openWithLeases(t, leases)
	storetest.RequireNoError(t, records.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		for key, data := range kv.ScanPrefix(reader, leaseTable.newKey()) {
			batch.Set(key, codec.Encode(decodeLeaseRow(reader, &digestCache{}, key, data)))
		}
	}))
	reopened, err := OpenRecords(records.database, store.Quota{})
	storetest.RequireNoError(t, err)
	requirePreferredLeases(t, reopened, leases, serials)
	previousCount, _ := measureRows(t, reopened)
	storetest.RequireNoError(t, reopened.Expire(0))
	requirePreferredLeases(t, reopened, leases, serials)
	if indexedCount, _ := measureRows(t, reopened); previousCount != 0 || indexedCount == 0 {
		t.Fatalf("%d rows had an index and %d have one, expected none and some", previousCount, indexedCount)
	}
}

// overwritingReader destroys the previous value at each Get, as kv.Reader permits.
type overwritingReader struct {
	kv.Reader
	value    []byte
	getCount int
}

func (r *overwritingReader) Get(key []byte) ([]byte, bool) {
	clear(r.value)
	value, exists := r.Reader.Get(key)
	r.value, r.getCount = bytes.Clone(value), r.getCount+1
	return r.value, exists
}

func TestIndexedRowFromGetOutlastsTheReadsOfItsSharedLeases(t *testing.T) {
	leases, _ := newInterleavedLeases(6, 3000, 2)
	storetest.RequireNoError(t, openWithLeases(t, leases).database.View(func(reader kv.Reader) {
		overwriting, rowCount := &overwritingReader{Reader: reader}, 0
		for key, stored := range kv.ScanPrefix(reader, leaseTable.newKey()) {
			data, _ := overwriting.Get(key)
			actual, expected := decodeLeaseRow(overwriting, &digestCache{}, key, data), decodeLeaseRow(reader, &digestCache{}, key, stored)
			if rowCount++; actual == nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("row %x differs when it is decoded from the value of Get, with error %v", key, reader.Err())
			}
		}
		if overwriting.getCount == rowCount {
			t.Error("no row has a shared lease")
		}
	}))
}
