package keyfilter

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkColdComputePart digests in turn as many tables as a machine with 15 servers has, so none is in the processor's caches.
func BenchmarkColdComputePart(b *testing.B) {
	const tableCount, entryCount = 30, 500_000
	tables, random, entries := make([]Table, tableCount), rand.New(rand.NewPCG(1, 0)), make([]Entry, 100)
	for i := range tables {
		for range entryCount / len(entries) {
			for j := range entries {
				entries[j] = Entry{Fingerprint: Fingerprint(random.Uint64()) & MaxFingerprint, Deadline: 1 << 40}
			}
			tables[i].Add(entries...)
		}
	}
	count := 0
	for i := 0; b.Loop(); i++ {
		count += tables[i%tableCount].ComputePart(Range{0, MaxFingerprint}, 0, 1).Count
	}
	b.ReportMetric(float64(b.Elapsed())/float64(count), "ns/entry")
}
