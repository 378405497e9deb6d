package schema_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

const scatteredSerialCount, scatteredCallSize = 12_000, 100

// newScatteredCalls returns the records of provide calls that repeat all serials in random
// order. Each call has one lease with the longest addresses.
func newScatteredCalls(expiry int64) (calls [][]record.Record) {
	for serials := range slices.Chunk(rand.New(rand.NewPCG(uint64(expiry), 0)).Perm(scatteredSerialCount), scatteredCallSize) {
		lease := &record.Lease{Provider: provider, Sequence: uint64(len(calls)), Expiry: expiry}
		lease.Addresses = slices.Repeat([][]byte{make([]byte, record.MaxAddressLength)}, record.MaxAddressCount)
		var records []record.Record
		for _, serial := range slices.Sorted(slices.Values(serials)) {
			lease.Serials = record.AppendSerial(lease.Serials, uint64(serial))
			records = append(records, storetest.NewRecord(v2.Scheme{}, lease, uint64(serial), serial))
		}
		calls = append(calls, records)
	}
	return calls
}

// measuredDatabase adds up the bytes of its batches.
type measuredDatabase struct {
	kv.Database
	writtenSize int
}

func (d *measuredDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.Database.Update(func(reader kv.Reader, batch *kv.Batch) {
		write(reader, batch)
		for _, mutation := range *batch {
			d.writtenSize += len(mutation.Key) + len(mutation.Value)
		}
	})
}

func TestScatteredLeasesAreStoredOnceAndFitTheQuota(t *testing.T) {
	database := &measuredDatabase{Database: kv.NewMemory()}
	records, err := schema.OpenRecords(database, store.Quota{MaxLeaseBytesPerProvider: 4_000_000})
	storetest.RequireNoError(t, err)
	putLease(t, records, storetest.NewLease(provider, 0, scatteredSerialCount-1, 10))
	for expiry := int64(11); expiry <= 13; expiry++ {
		database.writtenSize = 0
		calls := newScatteredCalls(expiry)
		for _, call := range calls {
			_, err := records.Put(provider, call, nil)
			storetest.RequireNoError(t, err)
		}
		sizePerSerial := database.writtenSize / scatteredSerialCount
		t.Logf("repeating a serial wrote %d bytes", sizePerSerial)
		if count := countLeases(t, database); count != len(calls) || sizePerSerial > 500 {
			t.Fatalf("%d leases are stored and %d bytes written per serial, expected %d and at most 500", count, sizePerSerial, len(calls))
		}
		if count := len(storetest.ScanAll(t, records, expiry-1)); count != scatteredSerialCount {
			t.Fatalf("%d records expire at %d, expected %d", count, expiry, scatteredSerialCount)
		}
	}
	storetest.RequireNoError(t, records.Expire(13))
	if count := countRows(t, database); count != 0 {
		t.Fatalf("%d rows remain after all leases expired", count)
	}
}

func copyRecords(t *testing.T, source, target store.Records) {
	t.Helper()
	for page := range slices.Chunk(storetest.ScanAll(t, source, 0), 512) {
		_, err := target.Put(store.CopyWriter, page, nil)
		storetest.RequireNoError(t, err)
	}
	requireCount(t, target, source.GetCount())
}

func TestScatteredLeasesCanBeCopied(t *testing.T) {
	source := memory.NewRecords(store.Quota{})
	for _, call := range newScatteredCalls(10) {
		_, err := source.Put(provider, call, nil)
		storetest.RequireNoError(t, err)
	}
	copyRecords(t, source, memory.NewRecords(store.Quota{MaxLeaseBytes: 4_000_000}))
}

func TestStoreThatRenewalsHaveFilledCanBeCopied(t *testing.T) {
	quota := store.Quota{MaxLeaseBytes: 8000, MaxEntriesPerWriter: 10}
	source := memory.NewRecords(quota)
	count := fillLeases(t, source, "(max_lease_bytes)", func(serial uint64) identity.PeerID { return storetest.NewPeerID(int(serial)) })
	for serial := range uint64(count) {
		larger := storetest.NewLease(storetest.NewPeerID(int(serial)), 10*serial, 10*serial, 20)
		larger.Addresses = [][]byte{make([]byte, 30)}
		_, err := source.Put(larger.Provider, nil, []*record.Lease{larger})
		storetest.RequireNoError(t, err)
	}
	copyRecords(t, source, memory.NewRecords(quota))
}

func TestAnnouncesLeaveTheLeaseReserveToRenewals(t *testing.T) {
	writer := storetest.NewPeerID(1)
	for name, newLease := range map[string]func(serial uint64) *record.Lease{
		"new ids": func(serial uint64) *record.Lease {
			return storetest.NewLease(writer, 1000+serial, 70_000+serial, int64(10+serial))
		},
		"repeated ids": func(serial uint64) *record.Lease { return storetest.NewLease(writer, serial, serial, int64(10+serial)) },
	} {
		t.Run(name, func(t *testing.T) {
			records := memory.NewRecords(store.Quota{MaxLeaseBytes: 8000})
			putLease(t, records, storetest.NewLease(writer, 0, 999, 9))
			_, err := records.Put(provider, storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 30, 10))[:20], nil)
			for serial := uint64(0); err == nil && serial < 1000; serial++ {
				lease := newLease(serial)
				_, err = records.Put(writer, []record.Record{storetest.NewRecord(v2.Scheme{}, lease, lease.Serials[0].First, int(serial))}, nil)
			}
			if !errors.Is(err, store.ErrQuota) {
				t.Fatalf("the announces ended with %v, expected ErrQuota", err)
			}
			renewal := storetest.NewLease(provider, 1, 20, 20)
			renewal.Addresses = [][]byte{make([]byte, 200)}
			_, err = records.Put(provider, nil, []*record.Lease{renewal})
			storetest.RequireNoError(t, err)
		})
	}
}

// Format 1 kept so few leases in one row, so an upgrade must not multiply their size.
func TestFewScatteredLeasesCostLittleMoreThanTheirBytes(t *testing.T) {
	quota := store.Quota{MaxLeaseBytes: 100_000}
	source := memory.NewRecords(quota)
	putLease(t, source, storetest.NewLease(provider, 0, 2*scatteredSerialCount, 9))
	for _, call := range newScatteredCalls(10) {
		call[0].Lease.Addresses = nil
		_, err := source.Put(provider, call, nil)
		storetest.RequireNoError(t, err)
	}
	storetest.RequireNoError(t, source.Expire(0))
	copyRecords(t, source, memory.NewRecords(quota))
}
