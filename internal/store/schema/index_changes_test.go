package schema_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// requireIndex compares ScanIndex and ScanFingerprints with Scan.
func requireIndex(t *testing.T, records store.Records, keys keyspace.Set, cutoff int64) {
	t.Helper()
	var found []store.IndexEntry
	err := records.ScanIndex(keys, 0, math.MaxUint64, cutoff, func(entries []store.IndexEntry) bool { found = append(found, entries...); return true })
	expected := selectIndexEntries(storetest.ScanAll(t, records, cutoff), func(r *record.Record) bool { return keys.Contains(r.Position) })
	if err != nil || !slices.Equal(found, expected) {
		t.Fatalf("the index has %d entries at cutoff %d with error %v, expected the %d of a scan", len(found), cutoff, err, len(expected))
	}
	leases, err := records.ReadLeases(found)
	if err != nil || slices.ContainsFunc(found, func(entry store.IndexEntry) bool {
		return !slices.ContainsFunc(leases, func(lease *record.Lease) bool {
			return lease.Expiry == entry.Expiry && lease.ComputeDigest() == entry.LeaseDigest
		})
	}) {
		t.Fatalf("ReadLeases returned %d leases and the error %v, expected that of each of %d entries", len(leases), err, len(found))
	}
	foundEntries, foundLeases, expectedEntries, expectedLeases := map[[2]uint64]int{}, map[store.IndexedLease]bool{}, map[[2]uint64]int{}, map[store.IndexedLease]bool{}
	addBatch := func(batch *store.FingerprintBatch, entries map[[2]uint64]int, leases map[store.IndexedLease]bool) {
		for i, offset := range batch.Offsets {
			entries[[2]uint64{offset, batch.Fingerprints[i]}]++
		}
		for _, lease := range batch.Leases {
			if !slices.ContainsFunc(expected, func(entry store.IndexEntry) bool {
				return entry.Offset == lease.Offset && entry.LeaseDigest == lease.Digest
			}) {
				t.Fatalf("a lease has the offset %#x, expected that of an entry which has it", lease.Offset)
			}
			lease.Offset = 0
			leases[lease] = true
		}
	}
	err = records.ScanFingerprints(keys, 0, math.MaxUint64, cutoff, func(batch *store.FingerprintBatch) { addBatch(batch, foundEntries, foundLeases) })
	if addBatch(store.NewFingerprintBatch(expected), expectedEntries, expectedLeases); err != nil || !maps.Equal(foundEntries, expectedEntries) || !maps.Equal(foundLeases, expectedLeases) {
		t.Fatalf("ScanFingerprints has %d entries and %d leases with error %v, expected %d and %d", len(foundEntries), len(foundLeases), err, len(expectedEntries), len(expectedLeases))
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
		requireIndex(t, records, keyspace.NewPrefix(storetest.NewRecord(v2.Scheme{}, lease, 0, 0).Position, keyspace.BitCount).Set(), cutoff) // divides an offset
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

// The index gives the number of a replaced lease, which the scan has passed, to the renewal of a later entry.
func TestFingerprintScanReportsALeaseThatIsRenewedMeanwhile(t *testing.T) {
	const entryCount = 10_000
	records, filler := memory.NewRecords(store.Quota{}), storetest.NewLease(storetest.NewPeerID(0), 0, entryCount, 10)
	all := storetest.NewRecords(v2.Scheme{}, filler)
	slices.SortFunc(all, record.CompareRecords)
	var renewals []*record.Lease
	for index, r := range []*record.Record{&all[0], &all[entryCount]} {
		provider, serial := storetest.NewPeerID(index+1), r.Entry.Claim.Serial
		r.Entry.Claim.Provider, r.Lease, renewals = provider, storetest.NewLease(provider, serial, serial, 10), append(renewals, storetest.NewLease(provider, serial, serial, 20))
	}
	storetest.PutBatches(t, records, []storetest.Batch{{Records: all}})
	expected, isFound := renewals[1].ComputeDigest(), false
	storetest.RequireNoError(t, records.ScanFingerprints(keyspace.FullSet(), 0, math.MaxUint64, 0, func(batch *store.FingerprintBatch) {
		isFound = isFound || slices.ContainsFunc(batch.Leases, func(lease store.IndexedLease) bool { return lease.Digest == expected })
		for ; len(renewals) > 0; renewals = renewals[1:] {
			_, err := records.Put(store.CopyWriter, nil, renewals[:1])
			storetest.RequireNoError(t, err)
		}
	}))
	if !isFound {
		t.Error("the scan has omitted the lease of the last entry")
	}
}

// requireUnleased compares ScanUnleased with inBounds.
func requireUnleased(t *testing.T, records store.Records, bounds record.Range, cutoff int64, inBounds []record.Record) {
	t.Helper()
	var found, expected []store.UnleasedRecord
	for _, r := range inBounds {
		unleased := store.UnleasedRecord{Record: r, Provider: record.NewProviderKey(r.Lease.Provider), LeaseDigest: r.Lease.ComputeDigest(), FirstSerial: r.Lease.Serials[0].First}
		unleased.Lease, unleased.Entry.Claim.Provider = nil, identity.PeerID{}
		expected = append(expected, unleased)
	}
	err := records.ScanUnleased(bounds, cutoff, func(r *store.UnleasedRecord) bool { found = append(found, *r); return true })
	if err != nil || !reflect.DeepEqual(found, expected) {
		t.Fatalf("ScanUnleased of %x at cutoff %d found %d records with error %v, expected the %d of the model", bounds, cutoff, len(found), err, len(expected))
	}
}
