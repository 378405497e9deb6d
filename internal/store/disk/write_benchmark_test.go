package disk

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// BenchmarkWrites measures a store's part of announces, with their intents, and of a join. The full
// store is that of a production server. Each figure includes the compactions that the writes cause.
func BenchmarkWrites(b *testing.B) {
	server := storetest.NewProductionServer(v2.Scheme{}, 1<<41)
	b.Run("Empty", func(b *testing.B) {
		for b.Loop() {
			benchmarkAnnounces(b, openBenchmarkRecords(b, server.Scheme), server, "bulk", 100_000, 400)
		}
	})
	b.Run("Full", func(b *testing.B) {
		for b.Loop() {
			var all []record.Record
			for _, batch := range server.NewBatches() {
				all = append(all, batch.Records...)
			}
			slices.SortFunc(all, record.CompareRecords)
			records := openBenchmarkRecords(b, server.Scheme)
			storetest.RequireNoError(b, server.MergeEndedKeys(records))
			reportCPU(b, records, "joined-copy", func() int {
				for page := range slices.Chunk(all, 8000) {
					storetest.PutBatches(b, records, []storetest.Batch{{Writer: store.CopyWriter, Records: page}})
				}
				return len(all)
			})
			all = nil
			runtime.GC()
			benchmarkAnnounces(b, records, server, "small", 20_000, 5)
			benchmarkAnnounces(b, records, server, "bulk", 300_000, 400)
		}
	})
}

// benchmarkAnnounces has a new provider write copyCount records, in requests of requestSize with a lease each.
func benchmarkAnnounces(b *testing.B, records *Records, server storetest.Server, name string, copyCount, requestSize int) {
	provider, deadline := storetest.NewPeerID(-requestSize), server.Expiry+1
	reportCPU(b, records, name+"-copy", func() int {
		batch, tags, intents := make([]record.Record, requestSize), make([]record.Tag, requestSize), make([]keyfilter.Entry, requestSize)
		random := rand.NewChaCha8(provider)
		for first := uint64(requestSize) << 32; first < uint64(requestSize<<32+copyCount); first += uint64(requestSize) {
			lease := storetest.NewLease(provider, first, first+uint64(requestSize)-1, server.Expiry)
			for i := range batch {
				r := &batch[i]
				for _, field := range [][]byte{r.Position[:], r.Entry.Claim.Signature[:], tags[i][:]} {
					_, _ = random.Read(field) // never fails
				}
				r.Entry.Key, r.Entry.Tag, r.Entry.Claim.ClaimID = r.Position[:], tags[i][:], record.ClaimID{Provider: provider, Serial: first + uint64(i)}
				r.Lease, r.Deadline, intents[i] = lease, deadline, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(r.Position), Expiry: deadline}
			}
			storetest.RequireNoError(b, records.GetFilter().Merge(intents))
			storetest.PutBatches(b, records, []storetest.Batch{{Writer: provider, Records: batch}})
		}
		return copyCount
	})
}
