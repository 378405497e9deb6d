package schema_test

import (
	"errors"
	"math"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// fuzzRows adds or replaces one row of database. use must then end without a panic.
func fuzzRows(f *testing.F, database *kv.Memory, content string, use func(kv.Database)) {
	storetest.RequireNoError(f, schema.CheckFormat(database, content))
	storetest.RequireNoError(f, database.View(func(reader kv.Reader) {
		for key, value := range reader.Scan(nil, []byte{0xff}) {
			f.Add(key, value)
			f.Add(key[:min(len(key), 2)], value)
		}
	}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		damaged := database.Clone()
		storetest.RequireNoError(t, damaged.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set(key, value) }))
		if schema.CheckFormat(damaged, content) == nil {
			use(damaged)
		}
	})
}

func FuzzRecordRows(f *testing.F) {
	database, providerID := kv.NewMemory(), storetest.NewPeerID(0)
	records, err := schema.OpenRecords(database, store.Quota{})
	storetest.RequireNoError(f, err)
	_, err = records.Put(storetest.NewPeerID(1), storetest.NewRecords(v1.Scheme{}, storetest.NewLease(providerID, 1, 2, 10)), nil)
	storetest.RequireNoError(f, err)
	// Fragmented leases give a row with an index.
	fragmented := storetest.NewLease(providerID, 10, 10, 30)
	for serial := uint64(12); serial < 40; serial += 2 {
		fragmented.Serials = record.AppendSerial(fragmented.Serials, serial)
	}
	_, err = records.Put(providerID, []record.Record{storetest.NewRecord(v1.Scheme{}, fragmented, 20, 20)}, []*record.Lease{storetest.NewLease(providerID, 11, 30, 10)})
	storetest.RequireNoError(f, err)
	fuzzRows(f, database, "records", func(damaged kv.Database) {
		records, err := schema.OpenRecords(damaged, store.Quota{MaxEntries: 100, MaxEntriesPerWriter: 100})
		if err != nil {
			return
		}
		visit := func(*record.Record) bool { return true }
		_ = records.Scan(record.Range{}, 0, visit)
		_ = records.ScanProviderIndex(providerID, 0, math.MaxUint64, func(entry *store.IndexEntry) bool {
			return records.ReadIndexed([]store.IndexEntry{*entry}, 0, visit) == nil
		})
		for _, after := range []*record.ClaimID{nil, {Provider: providerID, Serial: 1}} {
			_ = records.ScanOffsets(keyspace.Prefix{}, 0, func(uint64) bool { return true })
			_ = records.ReadPages(keyspace.Prefix{}, after, 1, 0, func([]record.Record, bool) bool { return true })
		}
		_ = records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, 0, func([]store.IndexEntry) bool { return true })
		_, _ = records.Put(providerID, storetest.NewRecords(v1.Scheme{}, storetest.NewLease(providerID, 2, 3, 20)), nil)
		_ = records.Expire(10)
		_ = records.Delete(keyspace.Prefix{}.Child(1).Set())
	})
}

func FuzzCatalogRows(f *testing.F) {
	database, multihashes := kv.NewMemory(), newMultihashes(0, 1, 2, 3)
	catalog, err := schema.OpenCatalog(database)
	storetest.RequireNoError(f, err)
	_, addErr := catalog.Add(multihashes[:3], 1, []byte("state"))
	_, indexErr := catalog.UpdateIndex(v2.Scheme{})
	_, removeErr := catalog.RemoveAndWithdraw(multihashes[:1], 4)
	storetest.RequireNoError(f, errors.Join(addErr, indexErr, removeErr, catalog.AddRequests([]uint64{2}, 7)))
	fuzzRows(f, database, "a catalog", func(damaged kv.Database) {
		catalog, err := schema.OpenCatalog(damaged)
		if err != nil {
			return
		}
		_, _ = catalog.Get(multihashes)
		_, _ = catalog.ListPendingWithdrawals(0, 9)
		_, _ = catalog.GetRequests([]uint64{2})
		_ = catalog.AddRequests([]uint64{2, 3}, 8)
		_ = catalog.ScanSerials(record.SerialRange{Last: 1 << 63}, func(record.SerialRange) bool { return true })
		_, _ = catalog.Add(multihashes[2:], 4, nil)
		_, _ = catalog.Remove(multihashes[1:2])
		for _, scheme := range []record.Scheme{v1.Scheme{}, v2.Scheme{}} {
			_, _ = catalog.UpdateIndex(scheme)
			_ = catalog.Scan(scheme, 0, func(uint64, store.Provided) bool { return true })
		}
	})
}
