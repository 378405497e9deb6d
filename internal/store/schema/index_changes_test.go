package schema_test

import (
	"math"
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

// requireIndex compares ScanIndex with Scan.
func requireIndex(t *testing.T, records store.Records, keys keyspace.Set, cutoff int64) {
	t.Helper()
	var found []store.IndexEntry
	err := records.ScanIndex(keys, 0, math.MaxUint64, cutoff, func(entries []store.IndexEntry) bool { found = append(found, entries...); return true })
	expected := selectIndexEntries(storetest.ScanAll(t, records, cutoff), func(r *record.Record) bool { return keys.Contains(r.Position) })
	if err != nil || !slices.Equal(found, expected) {
		t.Fatalf("the index has %d entries at cutoff %d with error %v, expected the %d of a scan", len(found), cutoff, err, len(expected))
	}
}

// The store has several chunks of the index, and one key has many providers.
func TestIndexFollowsEveryChange(t *testing.T) {
	g, records := &generator{Rand: rand.New(rand.NewPCG(1, 0)), now: 10}, memory.NewRecords(store.Quota{})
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
		cutoff := g.now - 2 + g.Int64N(5)
		requireIndex(t, records, g.drawKeys(), cutoff)
		requireIndex(t, records, keyspace.FullSet(), cutoff)
	}
}

// The index is not read between the write of an entry, its expiry, and a new lease for its serial.
func TestIndexOmitsAnExpiredEntryWhoseSerialIsRenewed(t *testing.T) {
	for name, isWrittenAgain := range map[string]bool{"lease only": false, "entry and lease": true} {
		t.Run(name, func(t *testing.T) {
			const cutoff = 20
			records, provider := memory.NewRecords(store.Quota{}), storetest.NewPeerID(0)
			put := func(batch []record.Record, leases ...*record.Lease) {
				_, err := records.Put(provider, batch, leases)
				storetest.RequireNoError(t, err)
			}
			put(storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 5, 100)))
			requireIndex(t, records, keyspace.FullSet(), 0)
			put(storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 6, 6, cutoff)))
			storetest.RequireNoError(t, records.Expire(cutoff))
			if renewed := storetest.NewLease(provider, 6, 6, 100); isWrittenAgain {
				put(storetest.NewRecords(v2.Scheme{}, renewed))
			} else {
				put(nil, renewed)
			}
			requireIndex(t, records, keyspace.FullSet(), cutoff)
		})
	}
}
