package disk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// A production server's entries in one keyspace, in batches that have a lease each.
const serverEntryCount, serverBatchSize, serverProviderCount = 700_000, 100, 1000

func openBenchmarkRecords(b *testing.B, scheme record.Scheme) *Records {
	records, err := OpenRecords(b.TempDir(), scheme, store.Quota{})
	storetest.RequireNoError(b, err)
	b.Cleanup(func() { storetest.RequireNoError(b, records.Close()) })
	return records
}

func putSerials(b *testing.B, records *Records, scheme record.Scheme, providerIndex int, first, count uint64) {
	lease := storetest.NewLease(storetest.NewPeerID(providerIndex), first, first+count-1, 10)
	if added, err := records.Put(lease.Provider, storetest.NewRecords(scheme, lease), nil); err != nil || added != int(count) {
		b.Errorf("Put returned %d, %v, expected %d", added, err, count)
	}
}

// reportScan times scan, which must visit expectedCount records.
func reportScan(b *testing.B, expectedCount int, scan func(visit func(*record.Record) bool) error) {
	for b.Loop() {
		count := 0
		if err := scan(func(*record.Record) bool { count++; return true }); err != nil || count != expectedCount {
			b.Fatalf("visited %d records with error %v, expected %d", count, err, expectedCount)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*expectedCount), "ns/record")
}

func BenchmarkServer(b *testing.B) {
	for _, scheme := range []record.Scheme{v1.Scheme{}, v2.Scheme{}} {
		b.Run(fmt.Sprintf("v%d", scheme.Version()), func(b *testing.B) { benchmarkServer(b, scheme) })
	}
}

func benchmarkServer(b *testing.B, scheme record.Scheme) {
	records := openBenchmarkRecords(b, scheme)
	for batchIndex := range serverEntryCount / serverBatchSize {
		putSerials(b, records, scheme, batchIndex%serverProviderCount, uint64(batchIndex*serverBatchSize), serverBatchSize)
	}
	b.Run("Lookup", func(b *testing.B) {
		reportScan(b, 1, func(visit func(*record.Record) bool) error {
			position := scheme.Locate(storetest.NewItem(storetest.NewPeerID(0), 0, rand.IntN(serverEntryCount)).Multihash)
			return records.Scan(record.NewPrefixRange(keyspace.NewPrefix(position, 64)), 0, visit)
		})
	})
	b.Run("Scan", func(b *testing.B) {
		reportScan(b, serverEntryCount, func(visit func(*record.Record) bool) error { return records.Scan(record.Range{}, 0, visit) })
		b.ReportMetric(float64(records.database.current.pebble.Metrics().Total().TablesSize)/serverEntryCount, "disk-B/record")
	})
	b.Run("ScanProvider", func(b *testing.B) {
		reportScan(b, serverEntryCount/serverProviderCount, func(visit func(*record.Record) bool) error {
			return records.ScanProvider(storetest.NewPeerID(rand.IntN(serverProviderCount)), record.Range{}, 0, visit)
		})
	})
	b.Run("ExpireNothing", func(b *testing.B) {
		for b.Loop() {
			storetest.RequireNoError(b, records.Expire(0))
		}
	})
	var nextSerial atomic.Uint64
	nextSerial.Store(serverEntryCount)
	for _, load := range []struct{ batchSize, writerCount uint64 }{{1, 1}, {1, 32}, {1024, 1}} {
		b.Run(fmt.Sprintf("Put/batch=%d/writers=%d", load.batchSize, load.writerCount), func(b *testing.B) {
			var startedCount atomic.Int64
			var group sync.WaitGroup
			for range load.writerCount {
				group.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						putSerials(b, records, scheme, rand.IntN(serverProviderCount), nextSerial.Add(load.batchSize)-load.batchSize, load.batchSize)
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(load.batchSize), "ns/record")
		})
	}
}

func BenchmarkProviderWith5000Leases(b *testing.B) {
	records, serial := openBenchmarkRecords(b, v2.Scheme{}), uint64(0)
	for ; serial < 5000; serial++ {
		putSerials(b, records, v2.Scheme{}, 0, serial, 1)
	}
	b.Run("Lookup", func(b *testing.B) {
		bounds := record.NewPrefixRange(keyspace.NewPrefix(storetest.ScanAll(b, records, 0)[0].Position, 64))
		reportScan(b, 1, func(visit func(*record.Record) bool) error { return records.Scan(bounds, 0, visit) })
	})
	b.Run("ScanProvider", func(b *testing.B) {
		reportScan(b, int(serial), func(visit func(*record.Record) bool) error {
			return records.ScanProvider(storetest.NewPeerID(0), record.Range{}, 0, visit)
		})
	})
	b.Run("Renew", func(b *testing.B) {
		for expiry := int64(11); b.Loop(); expiry++ {
			_, err := records.Put(storetest.NewPeerID(0), nil, []*record.Lease{storetest.NewLease(storetest.NewPeerID(0), 0, 0, expiry)})
			storetest.RequireNoError(b, err)
		}
	})
}

func BenchmarkCatalog(b *testing.B) {
	const itemCount, addSize = 1_000_000, 4000
	for b.Loop() {
		catalog, err := OpenCatalog(filepath.Join(b.TempDir(), "catalog"))
		storetest.RequireNoError(b, err)
		start, items := b.Elapsed(), make([]store.Provided, addSize)
		reportStep := func(unit string) {
			b.ReportMetric(float64(b.Elapsed()-start)/itemCount, unit)
			start = b.Elapsed()
		}
		for i := range itemCount {
			if items[i%addSize] = storetest.NewItem(storetest.NewPeerID(0), uint64(i), i); i%addSize == addSize-1 {
				storetest.RequireNoError(b, catalog.Add(items, nil))
			}
		}
		reportStep("add-ns/item")
		for _, unit := range []string{"index-and-scan-ns/item", "scan-ns/item"} {
			count := 0
			if err := catalog.Scan(v2.Scheme{}, keyspace.Position{}, func(store.Provided) bool { count++; return true }); err != nil || count != itemCount {
				b.Fatalf("visited %d items with error %v", count, err)
			}
			reportStep(unit)
		}
		storetest.RequireNoError(b, catalog.Close())
	}
}

// BenchmarkOpenIdle opens b.N stores at once: run it with -benchtime=300x.
func BenchmarkOpenIdle(b *testing.B) {
	measure := func() map[string]int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		descriptors, _ := os.ReadDir("/dev/fd") // none where the system lacks it
		return map[string]int{"heap-B/store": int(statistics.HeapAlloc), "goroutines/store": runtime.NumGoroutine(), "descriptors/store": len(descriptors)}
	}
	before := measure()
	for b.Loop() {
		storetest.RequireNoError(b, openBenchmarkRecords(b, v2.Scheme{}).SaveState(make([]byte, 200)))
	}
	for unit, value := range measure() {
		b.ReportMetric(float64(value-before[unit])/float64(b.N), unit)
	}
}
