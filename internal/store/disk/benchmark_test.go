package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func openBenchmarkRecords(b *testing.B, scheme record.Scheme) *Records {
	records, err := OpenRecords(b.TempDir(), scheme, store.Quota{})
	storetest.RequireNoError(b, err)
	b.Cleanup(func() { storetest.RequireNoError(b, records.Close()) })
	return records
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
