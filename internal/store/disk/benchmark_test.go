package disk

import (
	"os"
	"runtime"
	"testing"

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
