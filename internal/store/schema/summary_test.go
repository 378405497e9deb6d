package schema_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// requireSummary compares Summarize and ListItems with the records in bounds.
func requireSummary(t *testing.T, records store.Records, keys keyspace.Set, bounds record.Range, cutoff int64, inBounds []record.Record) {
	t.Helper()
	var expected record.Summary
	var expectedItems []record.Item
	for _, r := range inBounds {
		if keys.Contains(r.Position) {
			expectedItems = append(expectedItems, record.NewItem(new(r.ID()), r.Lease.Expiry))
			expected.Add(expectedItems[len(expectedItems)-1])
		}
	}
	if summary, err := records.NewSummaryReader(keys, cutoff).Summarize(bounds); err != nil || summary != expected {
		t.Fatalf("summary of %x at cutoff %d is %v with error %v, expected %v", bounds, cutoff, summary, err, expected)
	}
	for _, maxCount := range []int{len(expectedItems) + 1, len(expectedItems) / 2} {
		if items, err := records.NewSummaryReader(keys, cutoff).ListItems(bounds, maxCount); err != nil || !slices.Equal(items, expectedItems[:min(maxCount, len(expectedItems))]) {
			t.Fatalf("%d items of %x at cutoff %d with error %v, expected the first %d of %d", len(items), bounds, cutoff, err, maxCount, len(expectedItems))
		}
	}
}

// The store is large enough for a tree of several levels, and one key has enough
// providers to reach its maximal depth.
func TestCachedSummariesFollowEveryChange(t *testing.T) {
	g, records := &generator{Rand: rand.New(rand.NewPCG(1, 0)), now: 10}, memory.NewRecords(store.Quota{})
	scan := func(bounds record.Range, cutoff int64) (found []record.Record) {
		storetest.RequireNoError(t, records.Scan(bounds, cutoff, func(r *record.Record) bool { found = append(found, *r); return true }))
		return found
	}
	var serial uint64
	for step := range 150 {
		lease := &record.Lease{Provider: g.drawPeer(), Sequence: uint64(step), Expiry: g.now + 1 + g.Int64N(60)}
		switch choice := g.IntN(12); {
		case choice == 0:
			storetest.RequireNoError(t, records.Delete(keyspace.NewPrefix(keyspace.NewRandomPosition(g.Rand, keyspace.Prefix{}), 3+g.IntN(6)).Set()))
		case choice < 3:
			g.now += g.Int64N(4)
			storetest.RequireNoError(t, records.Expire(g.now))
		case choice < 6: // renews some earlier entries
			first := g.Uint64N(serial + 1)
			lease.Serials = []record.SerialRange{{First: first, Last: first + g.Uint64N(300)}}
			_, err := records.Put(lease.Provider, nil, []*record.Lease{lease})
			storetest.RequireNoError(t, err)
		default:
			var batch []record.Record
			count := []uint64{1, 3, 300}[g.IntN(3)]
			lease.Serials = []record.SerialRange{{First: serial, Last: serial + count - 1}}
			for range count {
				batch = append(batch, storetest.NewRecord(v2.Scheme{}, lease, serial, int(serial)*min(g.IntN(10), 1)))
				serial++
			}
			_, err := records.Put(lease.Provider, batch, nil)
			storetest.RequireNoError(t, err)
		}
		all, cutoff := scan(record.Range{}, 0), g.now-2+g.Int64N(5)
		bounds := record.Range{Lower: g.drawBound(all), Upper: g.drawBound(all)}
		requireSummary(t, records, g.drawKeys(), bounds, cutoff, scan(bounds, cutoff))
		requireSummary(t, records, keyspace.FullSet(), record.Range{}, cutoff, scan(record.Range{}, cutoff))
	}
}

// No summary is read between the write of an entry, its expiry, and a new lease for its serial.
func TestSummariesOmitAnEntryThatExpiredBeforeTheyAddedIt(t *testing.T) {
	for name, isWrittenAgain := range map[string]bool{"lease only": false, "entry and lease": true} {
		t.Run(name, func(t *testing.T) {
			const cutoff = 20
			records, provider := memory.NewRecords(store.Quota{}), storetest.NewPeerID(0)
			put := func(batch []record.Record, leases ...*record.Lease) {
				_, err := records.Put(provider, batch, leases)
				storetest.RequireNoError(t, err)
			}
			put(storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 5, 100)))
			requireSummary(t, records, keyspace.FullSet(), record.Range{}, 0, storetest.ScanAll(t, records, 0))
			put(storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 6, 6, cutoff)))
			storetest.RequireNoError(t, records.Expire(cutoff))
			if renewed := storetest.NewLease(provider, 6, 6, 100); isWrittenAgain {
				put(storetest.NewRecords(v2.Scheme{}, renewed))
			} else {
				put(nil, renewed)
			}
			requireSummary(t, records, keyspace.FullSet(), record.Range{}, cutoff, storetest.ScanAll(t, records, cutoff))
		})
	}
}
