package index

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/wayfern/wayfern/internal/store"
)

// BenchmarkColdFingerprintScan scans in turn as many indexes as a machine with 15 servers has, so none is in the processor's caches.
func BenchmarkColdFingerprintScan(b *testing.B) {
	const indexCount, entryCount, providerCount = 30, 250_000, 2000
	indexes, random := make([]Index, indexCount), rand.New(rand.NewPCG(1, 0))
	for i := range indexes {
		for provider := range providerCount {
			var change Change
			for serial := range uint64(entryCount / providerCount) {
				key := Key{Offset: random.Uint64(), Serial: serial, Fingerprint: random.Uint64()}
				key.Provider[0], key.Provider[1] = byte(provider), byte(provider>>8)
				change.Additions = append(change.Additions, Addition{Key: key, Lease: Lease{Expiry: 1, Location: LocationOwnRow}})
			}
			indexes[i].Apply(&change)
		}
	}
	count := 0
	for i := 0; b.Loop(); i++ {
		scan := indexes[i%indexCount].NewFingerprintScan(0)
		scan.VisitRange(0, math.MaxUint64, func(batch *store.FingerprintBatch) { count += len(batch.Offsets) })
		scan.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(count), "ns/entry")
}
