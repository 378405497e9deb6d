package disk

import (
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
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
			benchmarkAnnounces(b, openBenchmarkRecords(b, server.Scheme), server, announceLoad{"bulk", 100_000, 400, 1, nil})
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
			benchmarkAnnounces(b, records, server, announceLoad{"small", 20_000, 5, 1, nil})
			benchmarkAnnounces(b, records, server, announceLoad{"bulk", 300_000, 400, 1, nil})
		}
	})
}

// BenchmarkFill has 5,000 providers fill a store with requests of 100 records, as in scale-production.json. It
// reports the bytes that the store writes until it is compacted, and the time of a read of about 8 keys meanwhile.
func BenchmarkFill(b *testing.B) {
	const copyCount, providerCount, requestSize = 600_000, 5000, 100
	server := storetest.NewProductionServer(v2.Scheme{}, 1<<41)
	for b.Loop() {
		records := openBenchmarkRecords(b, server.Scheme)
		var readTime time.Duration
		benchmarkAnnounces(b, records, server, announceLoad{"filled", copyCount, requestSize, providerCount, func() {
			prefix, startTime := keyspace.NewPrefix(record.GetFirstPosition(rand.Uint64()), bits.Len(uint(records.GetCount()/12))), time.Now()
			countPageRecords(b, records, prefix)
			readTime += time.Since(startTime)
		}})
		metrics := records.database.current.pebble.Metrics()
		b.ReportMetric(float64(metrics.WAL.BytesWritten)/copyCount, "log-B/copy")
		b.ReportMetric(float64(metrics.Levels[0].TableBytesFlushed)/copyCount, "flushed-B/copy")
		b.ReportMetric(float64(metrics.Total().TableBytesCompacted)/copyCount, "compacted-B/copy")
		b.ReportMetric(float64(readTime)*requestSize/copyCount, "ns/read")
	}
}

// announceLoad is new providers that write copyCount records, in requests of requestSize with a lease each.
type announceLoad struct {
	name                                  string
	copyCount, requestSize, providerCount int
	// afterRequest may be nil.
	afterRequest func()
}

func benchmarkAnnounces(b *testing.B, records *Records, server storetest.Server, load announceLoad) {
	copyCount, requestSize, deadline := load.copyCount, load.requestSize, server.Expiry+1
	reportCPU(b, records, load.name+"-copy", func() int {
		batch, tags, intents := make([]record.Record, requestSize), make([]record.Tag, requestSize), make([]keyfilter.Entry, requestSize)
		random := rand.NewChaCha8(storetest.NewPeerID(-requestSize))
		for first := uint64(requestSize) << 32; first < uint64(requestSize<<32+copyCount); first += uint64(requestSize) {
			provider := storetest.NewPeerID(-requestSize<<16 - int(random.Uint64()%uint64(load.providerCount)))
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
			if load.afterRequest != nil {
				load.afterRequest()
			}
		}
		return copyCount
	})
}
