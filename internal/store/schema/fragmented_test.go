package schema_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

const (
	turnoverProviderCount = 10
	// turnoverIDCount gives the providers several times the leases that a store caches.
	turnoverIDCount = 100_000
)

// fillWithTurnovers stores the leases of providers that have replaced a random half of their
// ids turnoverCount times. It returns the stored records: one live id in sampleStride.
func fillWithTurnovers(t testing.TB, records store.Records, turnoverCount, sampleStride int) (stored []record.Record) {
	random := rand.New(rand.NewPCG(1, 2))
	for providerIndex := range turnoverProviderCount {
		providerID := storetest.NewPeerID(providerIndex)
		var live []uint64
		var leases []*record.Lease
		var nextSerial, sequence uint64
		for turnover := range turnoverCount + 1 {
			live = slices.DeleteFunc(live, func(uint64) bool { return random.IntN(2) == 0 })
			for ; len(live) < turnoverIDCount; nextSerial++ {
				live = append(live, nextSerial)
			}
			var ranges []record.SerialRange
			for _, serial := range live {
				ranges = record.AppendSerial(ranges, serial)
			}
			leases = nil
			for _, serials := range record.SplitSerials(ranges) {
				sequence++
				leases = append(leases, &record.Lease{Provider: providerID, Sequence: sequence, Expiry: int64(10 + turnover), Serials: serials})
			}
			_, err := records.Put(providerID, nil, leases)
			storetest.RequireNoError(t, err)
		}
		index, first := record.NewLeaseIndex(leases), len(stored)
		for i := 0; i < len(live); i += sampleStride {
			stored = append(stored, storetest.NewRecord(v1.Scheme{}, index.Find(record.ClaimID{Provider: providerID, Serial: live[i]}), live[i], len(stored)))
		}
		_, err := records.Put(providerID, stored[first:], nil)
		storetest.RequireNoError(t, err)
	}
	slices.SortFunc(stored, record.CompareRecords)
	return stored
}

func readRecord(t testing.TB, records store.Records, expected *record.Record) {
	isFound := false
	err := records.ReadPages(keyspace.NewPrefix(expected.Position, keyspace.BitCount), nil, record.MaxPageSize, 0, func(page []record.Record, _ bool) bool {
		isFound = len(page) == 1 && page[0].Lease.ID() == expected.Lease.ID()
		return true
	})
	if err != nil || !isFound {
		t.Fatalf("the read returned error %v and isFound=%t, expected the lease %v", err, isFound, expected.Lease.ID())
	}
}

// Allocations count the work, since decoding a lease takes at least 2 of them.
func TestReadCostIsIndependentOfFragmentation(t *testing.T) {
	measure := func(turnoverCount int) map[string]float64 {
		records, err := schema.OpenRecords(kv.NewMemory(), store.Quota{})
		storetest.RequireNoError(t, err)
		stored := fillWithTurnovers(t, records, turnoverCount, 200)
		countAllocations := func(run func()) float64 { return testing.AllocsPerRun(1, run) / float64(len(stored)) }
		return map[string]float64{
			"lookup": countAllocations(func() {
				for i := range stored {
					readRecord(t, records, &stored[i])
				}
			}),
			"scan": countAllocations(func() {
				count := 0
				storetest.RequireNoError(t, records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, int64(9+turnoverCount), func(entries []store.IndexEntry) bool {
					count += len(entries)
					return true
				}))
				if count != len(stored) {
					t.Fatalf("%d records have the latest expiry, expected %d", count, len(stored))
				}
			}),
			"repair": countAllocations(func() {
				for page := range slices.Chunk(stored, 512) {
					_, err := records.Put(store.RepairWriter, page, nil)
					storetest.RequireNoError(t, err)
				}
			}),
		}
	}
	// The limits allow a seek, and for a lookup one lease, and for a repair a lease's encoding and two seeks.
	limits := map[string]float64{"lookup": 12, "scan": 0.01, "repair": 16}
	before, after := measure(0), measure(3)
	for name, limit := range limits {
		t.Logf("%s: %.1f allocations per record before the turnovers, and %.1f after", name, before[name], after[name])
		if after[name] > before[name]+limit {
			t.Errorf("the turnovers add %.1f allocations per record to a %s, expected at most %.0f", after[name]-before[name], name, limit)
		}
	}
}

func BenchmarkReadAfterTurnovers(b *testing.B) {
	for _, turnoverCount := range []int{0, 3} {
		records, err := disk.OpenRecords(b.TempDir(), v1.Scheme{}, store.Quota{})
		storetest.RequireNoError(b, err)
		stored := fillWithTurnovers(b, records, turnoverCount, 10)
		b.Run(fmt.Sprint("lookup/turnovers=", turnoverCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				readRecord(b, records, &stored[index*7919%len(stored)])
			}
		})
		b.Run(fmt.Sprint("prefix/turnovers=", turnoverCount), func(b *testing.B) {
			const eightKeyPrefixLength = 14
			var page record.Page
			var encoded []byte
			for index := 0; b.Loop(); index++ {
				prefix := keyspace.NewPrefix(stored[index*7919%len(stored)].Position, eightKeyPrefixLength)
				storetest.RequireNoError(b, records.ReadPages(prefix, nil, record.MaxPageSize, 0, func(found []record.Record, hasMore bool) bool {
					page.Fill(found, hasMore)
					encoded = codec.Append(encoded[:0], &page)
					return true
				}))
			}
		})
		b.Run(fmt.Sprint("scan/turnovers=", turnoverCount), func(b *testing.B) {
			for b.Loop() {
				storetest.RequireNoError(b, records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, 0, func([]store.IndexEntry) bool { return true }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(stored)), "ns/record")
		})
		storetest.RequireNoError(b, records.Close())
	}
}
