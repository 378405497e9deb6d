package schema_test

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newMultihashes(contentIndexes ...int) (multihashes [][]byte) {
	for _, index := range contentIndexes {
		multihashes = append(multihashes, storetest.NewItem(storetest.NewPeerID(0), 0, index).Multihash)
	}
	return multihashes
}

// catalogModel is the naive implementation of store.Catalog.
type catalogModel struct {
	serials    map[string]uint64
	lastSerial uint64
}

func (m *catalogModel) checkSerials(t *testing.T, multihashes [][]byte, serials []uint64, err error) {
	t.Helper()
	storetest.RequireNoError(t, err)
	for i, multihash := range multihashes {
		if expected := m.serials[string(multihash)]; serials[i] != expected {
			t.Fatalf("multihash %d has serial %d, expected %d", i, serials[i], expected)
		}
	}
}

func (m *catalogModel) add(t *testing.T, catalog store.Catalog, multihashes [][]byte) {
	state := []byte{byte(len(multihashes))}
	serials, err := catalog.Add(multihashes, m.lastSerial+1, state)
	for _, multihash := range multihashes {
		if m.serials[string(multihash)] == 0 {
			m.lastSerial++
			m.serials[string(multihash)] = m.lastSerial
		}
	}
	m.checkSerials(t, multihashes, serials, err)
	if loaded, err := catalog.LoadState(); err != nil || !slices.Equal(loaded, state) {
		t.Fatalf("state is %v, error %v, expected %v", loaded, err, state)
	}
}

func (m *catalogModel) remove(t *testing.T, catalog store.Catalog, multihashes [][]byte) {
	serials, err := catalog.Get(multihashes)
	m.checkSerials(t, multihashes, serials, err)
	previousCount := len(m.serials)
	for _, multihash := range multihashes {
		delete(m.serials, string(multihash))
	}
	if count, err := catalog.Remove(multihashes); err != nil || count != previousCount-len(m.serials) {
		t.Fatalf("Remove returned %d, %v, expected %d", count, err, previousCount-len(m.serials))
	}
}

func (m *catalogModel) compareItems(t *testing.T, catalog store.Catalog, scheme record.Scheme, start uint64, limit int) {
	byOffset := map[uint64]store.Provided{}
	for multihash, serial := range m.serials {
		byOffset[record.GetOffset(scheme.Locate([]byte(multihash)))] = store.Provided{Multihash: []byte(multihash), Serial: serial}
	}
	var found, expected []store.Provided
	for _, offset := range slices.Sorted(maps.Keys(byOffset)) {
		if offset >= start && len(expected) < limit {
			expected = append(expected, byOffset[offset])
		}
	}
	for isCurrent, err := false, error(nil); !isCurrent; {
		isCurrent, err = catalog.UpdateIndex(scheme)
		storetest.RequireNoError(t, err)
	}
	err := catalog.Scan(scheme, start, func(offset uint64, item store.Provided) bool {
		found = append(found, store.Provided{Multihash: bytes.Clone(item.Multihash), Serial: item.Serial})
		return byOffset[offset].Serial == item.Serial && len(found) < limit
	})
	if err != nil || !reflect.DeepEqual(found, expected) || catalog.GetCount() != len(m.serials) {
		t.Fatalf("Scan returned %d of %d items and error %v, which differ from the expected %d of %d", len(found), catalog.GetCount(), err, len(expected), len(m.serials))
	}
}

// compareConversions converts all items, and removes multihashes during the first conversion.
func (m *catalogModel) compareConversions(t *testing.T, catalog store.Catalog, start uint64, multihashes [][]byte) {
	scheme := v2.Scheme{}
	convert := func(item store.Provided) store.Provided {
		item.Conversion = new(record.NewConversion(scheme, identity.NetworkID{}, item.Multihash, record.ClaimID{Serial: item.Serial}))
		return item
	}
	for ; ; multihashes = nil {
		items, err := catalog.ListUnconverted(scheme.Version(), 7)
		if storetest.RequireNoError(t, err); len(items) == 0 {
			break
		}
		for i := range items {
			items[i] = convert(items[i])
		}
		m.remove(t, catalog, multihashes)
		storetest.RequireNoError(t, catalog.AddConversions(scheme.Version(), items))
	}
	var found, expected []store.Provided
	for multihash, serial := range m.serials {
		if item := convert(store.Provided{Multihash: []byte(multihash), Serial: serial}); record.GetOffset(item.Conversion.Position) >= start {
			expected = append(expected, item)
		}
	}
	slices.SortFunc(expected, func(a, b store.Provided) int { return a.Conversion.Position.Compare(b.Conversion.Position) })
	err := catalog.ScanConverted(scheme.Version(), start, func(offset uint64, item store.Provided) bool {
		found = append(found, item)
		return offset == record.GetOffset(item.Conversion.Position)
	})
	if err != nil || !reflect.DeepEqual(found, expected) {
		t.Fatalf("ScanConverted returned %d items and error %v, which differ from the expected %d", len(found), err, len(expected))
	}
}

func (m *catalogModel) compareSerials(t *testing.T, catalog store.Catalog, bounds record.SerialRange) {
	var found, expected []record.SerialRange
	for _, serial := range slices.Sorted(maps.Values(m.serials)) {
		if bounds.First <= serial && serial <= bounds.Last {
			expected = record.AppendSerial(expected, serial)
		}
	}
	err := catalog.ScanSerials(bounds, func(r record.SerialRange) bool { found = append(found, r); return true })
	if err != nil || !slices.Equal(found, expected) {
		t.Fatalf("ScanSerials(%v) returned %v, %v, expected %v", bounds, found, err, expected)
	}
}

func TestCatalogMatchesModel(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		random, open, model := rand.New(rand.NewPCG(1, 0)), b.newCatalogOpener(t), &catalogModel{serials: map[string]uint64{}}
		catalog := open()
		for range 1000 {
			var multihashes [][]byte
			for range random.IntN(20) {
				multihashes = append(multihashes, newMultihashes(random.IntN(100))...)
			}
			model.lastSerial += uint64(random.IntN(10) / 9 * 3000)
			switch choice := random.IntN(100); {
			case choice == 0:
				catalog = open()
			case choice < 40:
				model.add(t, catalog, multihashes)
			case choice < 70:
				model.remove(t, catalog, multihashes)
			case choice < 80:
				model.compareConversions(t, catalog, random.Uint64(), multihashes)
			default:
				model.compareItems(t, catalog, []record.Scheme{v1.Scheme{}, v2.Scheme{}}[choice%2], random.Uint64(), 1+random.IntN(80))
				model.compareSerials(t, catalog, record.SerialRange{Last: math.MaxUint64})
				model.compareSerials(t, catalog, record.SerialRange{First: model.lastSerial - random.Uint64N(50), Last: model.lastSerial - random.Uint64N(9)})
			}
		}
	})
}

func TestCatalogIndexCatchesUpInSeveralChunks(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open, model := b.newCatalogOpener(t), &catalogModel{serials: map[string]uint64{}}
		multihashes := newMultihashes(rand.New(rand.NewPCG(1, 0)).Perm(20_000)...)
		model.add(t, open(), multihashes)
		model.compareItems(t, open(), v2.Scheme{}, 0, len(multihashes))
		model.remove(t, open(), multihashes[:15_000])
		model.add(t, open(), multihashes[:10_000])
		model.compareItems(t, open(), v2.Scheme{}, 0, len(multihashes))
		model.compareSerials(t, open(), record.SerialRange{Last: math.MaxUint64})
	})
}

func TestCatalogTakesConversionsInAnyOrder(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		catalog, scheme, multihashes := b.newCatalogOpener(t)(), v2.Scheme{}, newMultihashes(1, 2, 3, 4, 5)
		_, err := catalog.Add(multihashes, 1, nil)
		storetest.RequireNoError(t, err)
		addConversion := func(serial uint64, multihash []byte) {
			conversion := record.NewConversion(scheme, identity.NetworkID{}, multihash, record.ClaimID{Serial: serial})
			storetest.RequireNoError(t, catalog.AddConversions(scheme.Version(), []store.Provided{{Multihash: multihashes[serial-1], Serial: serial, Conversion: &conversion}}))
		}
		getSerials := func(items []store.Provided, err error) (serials []uint64) {
			storetest.RequireNoError(t, err)
			for _, item := range items {
				serials = append(serials, item.Serial)
			}
			return serials
		}
		expectSerials := func(unconverted, unchecked, indexed []uint64) {
			t.Helper()
			var scanned []uint64
			storetest.RequireNoError(t, catalog.ScanConverted(scheme.Version(), 0, func(_ uint64, item store.Provided) bool {
				scanned = append(scanned, item.Serial)
				return true
			}))
			slices.Sort(scanned)
			found := [][]uint64{getSerials(catalog.ListUnconverted(scheme.Version(), 9)), getSerials(catalog.ListUnchecked(scheme.Version(), 9)), scanned}
			if expected := [][]uint64{unconverted, unchecked, indexed}; !reflect.DeepEqual(found, expected) {
				t.Fatalf("the unconverted, unchecked and indexed serials are %v, expected %v", found, expected)
			}
		}
		for _, serial := range []uint64{4, 1, 3} {
			addConversion(serial, multihashes[serial-1])
		}
		addConversion(3, multihashes[0]) // a different conversion adds no second row
		expectSerials([]uint64{2, 5}, []uint64{1}, []uint64{1, 3, 4})
		_, err = catalog.Remove(multihashes[3:4])
		storetest.RequireNoError(t, err)
		addConversion(2, multihashes[1])
		expectSerials([]uint64{5}, []uint64{1, 2, 3}, []uint64{1, 2, 3})
	})
}

func TestCatalogRefusesOversizedMultihash(t *testing.T) {
	catalog := memory.NewCatalog()
	if _, err := catalog.Add([][]byte{make([]byte, record.MaxMultihashLength+1)}, 1, nil); err == nil || catalog.GetCount() != 0 {
		t.Fatalf("Add returned %v and stored %d items", err, catalog.GetCount())
	}
}
