package schema_test

import (
	"errors"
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
	fuzzRows(f, database, "records", func(damaged kv.Database) {
		records, err := schema.OpenRecords(damaged, store.Quota{MaxEntries: 100, MaxEntriesPerWriter: 100})
		if err != nil {
			return
		}
		visit := func(*record.Record) bool { return true }
		_ = records.Scan(record.Range{}, 0, visit)
		_ = records.ScanProvider(providerID, record.Range{}, 0, visit)
		for _, after := range []*record.ClaimID{nil, {Provider: providerID, Serial: 1}} {
			_ = records.ReadPages(keyspace.Prefix{}, after, 1, 0, func([]record.Record, bool) bool { return true })
		}
		_, _ = records.Summarize(keyspace.FullSet(), record.Range{}, 0)
		_, _ = records.Put(providerID, storetest.NewRecords(v1.Scheme{}, storetest.NewLease(providerID, 2, 3, 20)), nil)
		_ = records.Expire(10)
		_ = records.Delete(keyspace.Prefix{}.Child(1).Set())
	})
}

func FuzzCatalogRows(f *testing.F) {
	database, visit := kv.NewMemory(), func(store.Provided) bool { return true }
	var items []store.Provided
	for index := range 4 {
		items = append(items, storetest.NewItem(storetest.NewPeerID(0), uint64(index), index))
	}
	catalog, err := schema.OpenCatalog(database)
	storetest.RequireNoError(f, errors.Join(err, catalog.Add(items[:3], []byte("state")), catalog.Scan(v1.Scheme{}, keyspace.Position{}, visit)))
	_, err = catalog.Remove([][]byte{items[0].Multihash})
	storetest.RequireNoError(f, err)
	fuzzRows(f, database, "a catalog", func(damaged kv.Database) {
		catalog, err := schema.OpenCatalog(damaged)
		if err != nil {
			return
		}
		_, _ = catalog.Get([][]byte{items[1].Multihash})
		_, _ = catalog.GetSerials()
		_ = catalog.Add(items[2:], nil)
		_, _ = catalog.Remove([][]byte{items[1].Multihash})
		_ = catalog.Scan(v1.Scheme{}, keyspace.Position{}, visit)
		_ = catalog.Scan(v2.Scheme{}, keyspace.Position{}, visit)
	})
}
