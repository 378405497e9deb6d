package schema_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// catalogModel is the naive implementation of store.Catalog, by multihash.
type catalogModel map[string]store.Provided

func (m catalogModel) add(t *testing.T, catalog store.Catalog, items []store.Provided) {
	state := []byte{byte(len(items))}
	storetest.RequireNoError(t, catalog.Add(items, state))
	for _, item := range items {
		if _, exists := m[string(item.Multihash)]; !exists {
			m[string(item.Multihash)] = item
		}
	}
	if loaded, err := catalog.LoadState(); err != nil || !slices.Equal(loaded, state) {
		t.Fatalf("state is %v, error %v, expected %v", loaded, err, state)
	}
}

func (m catalogModel) remove(t *testing.T, catalog store.Catalog, items []store.Provided) {
	var multihashes [][]byte
	for _, item := range items {
		multihashes = append(multihashes, item.Multihash)
	}
	claims, err := catalog.Get(multihashes)
	storetest.RequireNoError(t, err)
	for i, claim := range claims {
		if expected, exists := m[string(multihashes[i])]; exists != (claim != nil) || exists && *claim != expected.Claim {
			t.Fatalf("Get returned %v, expected %v", claim, expected)
		}
	}
	previousCount := len(m)
	for _, multihash := range multihashes {
		delete(m, string(multihash))
	}
	if count, err := catalog.Remove(multihashes); err != nil || count != previousCount-len(m) {
		t.Fatalf("Remove returned %d, %v, expected %d", count, err, previousCount-len(m))
	}
}

func (m catalogModel) compare(t *testing.T, catalog store.Catalog, scheme record.Scheme, start keyspace.Position, limit int) {
	byPosition := map[keyspace.Position]store.Provided{}
	var serials []uint64
	for _, item := range m {
		byPosition[scheme.Locate(item.Multihash)], serials = item, append(serials, item.Claim.Serial)
	}
	var found, expected []store.Provided
	for _, position := range slices.SortedFunc(maps.Keys(byPosition), keyspace.Position.Compare) {
		if position.Compare(start) >= 0 && len(expected) < limit {
			expected = append(expected, byPosition[position])
		}
	}
	err := catalog.Scan(scheme, start, func(item store.Provided) bool { found = append(found, item); return len(found) < limit })
	if err != nil || !reflect.DeepEqual(found, expected) || catalog.GetCount() != len(m) {
		t.Fatalf("Scan returned %d of %d items and error %v, which differ from the expected %d of %d", len(found), catalog.GetCount(), err, len(expected), len(m))
	}
	slices.Sort(serials)
	var expectedRanges []record.SerialRange
	for _, serial := range serials {
		expectedRanges = record.AppendSerial(expectedRanges, serial)
	}
	if ranges, err := catalog.GetSerials(); err != nil || !slices.Equal(ranges, expectedRanges) {
		t.Fatalf("GetSerials returned %v, %v, expected %v", ranges, err, expectedRanges)
	}
}

func TestCatalogMatchesModel(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		random, open, model := rand.New(rand.NewPCG(1, 0)), b.newCatalogOpener(t), catalogModel{}
		catalog, serial := open(), uint64(0)
		for range 1000 {
			items := make([]store.Provided, random.IntN(20))
			for i := range items {
				serial += 1 + uint64(random.IntN(100)/99*3000)
				items[i] = storetest.NewItem(provider, serial, random.IntN(100))
			}
			switch choice := random.IntN(100); {
			case choice == 0:
				catalog = open()
			case choice < 40:
				model.add(t, catalog, items)
			case choice < 70:
				model.remove(t, catalog, items)
			default:
				scheme := []record.Scheme{v1.Scheme{}, v2.Scheme{}}[choice%2]
				start := scheme.Locate(storetest.NewItem(provider, 0, random.IntN(100)).Multihash)
				model.compare(t, catalog, scheme, start, 1+random.IntN(80))
			}
		}
	})
}

func TestCatalogIndexCatchesUpInSeveralChunks(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open, model, items := b.newCatalogOpener(t), catalogModel{}, make([]store.Provided, 20_000)
		for i := range items {
			items[i] = storetest.NewItem(provider, uint64(i), i)
		}
		model.add(t, open(), items)
		model.compare(t, open(), v2.Scheme{}, keyspace.Position{}, len(items))
		model.remove(t, open(), items[:15_000])
		model.add(t, open(), items[:10_000])
		model.compare(t, open(), v2.Scheme{}, keyspace.Position{}, len(items))
	})
}

func TestCatalogRefusesOversizedMultihash(t *testing.T) {
	catalog := memory.NewCatalog()
	if err := catalog.Add([]store.Provided{{Multihash: make([]byte, record.MaxMultihashLength+1)}}, nil); err == nil || catalog.GetCount() != 0 {
		t.Fatalf("Add returned %v and stored %d items", err, catalog.GetCount())
	}
}
