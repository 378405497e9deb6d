package disk

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
)

// reportCPU reports the CPU time of the process in run, with the flushes and
// compactions that it causes, per unit that run counts. A profile has the unit as a label.
func reportCPU(b *testing.B, records *Records, unit string, run func() (unitCount int)) {
	waitUntilCompacted(records)
	start, unitCount := storetest.GetCPUTime(), 0
	pprof.Do(b.Context(), pprof.Labels("unit", unit), func(context.Context) { unitCount = run() })
	waitUntilCompacted(records)
	b.ReportMetric(float64(storetest.GetCPUTime()-start)/float64(unitCount), "cpu-ns/"+unit)
}

// reportLoopCPU is reportCPU for the iterations of a benchmark.
func reportLoopCPU(b *testing.B, records *Records, unit string, iterate func() (unitCount int)) {
	reportCPU(b, records, unit, func() (unitCount int) {
		for b.Loop() {
			unitCount += iterate()
		}
		return unitCount
	})
}

// BenchmarkServer measures one keyspace of a production server, and the same
// store with only its large providers.
func BenchmarkServer(b *testing.B) {
	for _, scheme := range []record.Scheme{v1.Scheme{}, v2.Scheme{}} {
		server := storetest.NewProductionServer(scheme, 1<<41)
		b.Run(fmt.Sprintf("v%d", scheme.Version()), func(b *testing.B) { benchmarkServer(b, server) })
	}
	server := storetest.NewProductionServer(v2.Scheme{}, 1<<41)
	server.SmallProviderCount = 0
	b.Run("large-providers", func(b *testing.B) { benchmarkServer(b, server) })
}

func benchmarkServer(b *testing.B, server storetest.Server) {
	directory := b.TempDir()
	records, err := OpenRecords(directory, server.Scheme, store.Quota{})
	storetest.RequireNoError(b, err)
	defer func() { storetest.RequireNoError(b, records.Close()) }()
	batches := server.NewBatches()
	storetest.RequireNoError(b, server.MergeEndedKeys(records))
	b.Run("Fill", func(b *testing.B) {
		if records.GetCount() > 0 {
			b.SkipNow()
		}
		reportCPU(b, records, "copy", func() int { storetest.PutBatches(b, records, batches); return server.EntryCount })
		b.ReportMetric(float64(storetest.GetDirectorySize(b, directory))/float64(server.EntryCount), "disk-B/copy")
	})
	if records.GetCount() == 0 {
		storetest.PutBatches(b, records, batches)
	}
	positions := make([]keyspace.Position, 100_000)
	for i := range positions {
		batch := batches[rand.IntN(len(batches))]
		positions[i] = batch.Records[rand.IntN(len(batch.Records))].Position
	}
	batches = nil
	benchmarkReads(b, records, positions)
	b.Run("Renew", func(b *testing.B) {
		expiry := server.Expiry
		reportLoopCPU(b, records, "copy", func() int {
			expiry++
			lease := server.NewLease(rand.IntN(storetest.LargeProviderCount), expiry)
			_, err := records.Put(lease.Provider, nil, []*record.Lease{lease})
			storetest.RequireNoError(b, err)
			var digest wire.ClaimDigest
			storetest.RequireNoError(b, records.ScanProviderIndex(lease.Provider, 0, math.MaxUint64, func(entry *store.IndexEntry) bool {
				digest.Add(record.GetFirstPosition(entry.Offset), entry.Serial)
				return true
			}))
			return digest.Count
		})
	})
	b.Run("ExpireNothing", func(b *testing.B) {
		for b.Loop() {
			storetest.RequireNoError(b, records.Expire(1))
		}
	})
	b.Run("SingleAnnounces", func(b *testing.B) { benchmarkSingleAnnounces(b, records, server.Scheme) })
	b.Run("FirstRead", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			storetest.RequireNoError(b, records.Close())
			b.StartTimer()
			pprof.Do(b.Context(), pprof.Labels("unit", "start"), func(context.Context) {
				records, err = RecoverRecords(SystemFS, directory, server.Scheme, store.Quota{}, func(damage error) { b.Error(damage) })
			})
			if storetest.RequireNoError(b, err); countPageRecords(b, records, keyspace.NewPrefix(positions[0], keyspace.BitCount)) == 0 {
				b.Fatalf("the reopened store has no record at %s", positions[0])
			}
		}
	})
	b.Run("Reopen", func(b *testing.B) {
		for b.Loop() {
			storetest.RequireNoError(b, records.Close())
			pprof.Do(b.Context(), pprof.Labels("unit", "open"), func(context.Context) { records, err = OpenRecords(directory, server.Scheme, store.Quota{}) })
			storetest.RequireNoError(b, err)
		}
	})
}

func benchmarkReads(b *testing.B, records *Records, positions []keyspace.Position) {
	const eightKeyPrefixLength = 16
	for _, read := range []struct {
		name         string
		prefixLength int
		isPresent    bool
	}{{"Hit", keyspace.BitCount, true}, {"Miss", keyspace.BitCount, false}, {"Prefix", eightKeyPrefixLength, true}} {
		b.Run(read.name, func(b *testing.B) {
			reportLoopCPU(b, records, "read", func() int {
				position := positions[rand.IntN(len(positions))]
				if !read.isPresent {
					position = position.FlipBit(40)
				}
				if count := countPageRecords(b, records, keyspace.NewPrefix(position, read.prefixLength)); count > 0 != read.isPresent {
					b.Fatalf("read %d records at %s", count, position)
				}
				return 1
			})
		})
	}
	b.Run("PrefixOffsets", func(b *testing.B) {
		reportLoopCPU(b, records, "read", func() int {
			count, prefix := 0, keyspace.NewPrefix(positions[rand.IntN(len(positions))], eightKeyPrefixLength)
			if err := records.ScanOffsets(prefix, -1, func(uint64) bool { count++; return true }); err != nil || count == 0 {
				b.Fatalf("read %d offsets under %s, error %v", count, prefix, err)
			}
			return 1
		})
	})
	b.Run("ScanIndex", func(b *testing.B) {
		reportLoopCPU(b, records, "copy", func() (count int) {
			storetest.RequireNoError(b, records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, 0, func(entries []store.IndexEntry) bool { count += len(entries); return true }))
			return count
		})
	})
	b.Run("ScanFingerprints", func(b *testing.B) {
		reportLoopCPU(b, records, "copy", func() (count int) {
			storetest.RequireNoError(b, records.ScanFingerprints(keyspace.FullSet(), 0, math.MaxUint64, 0, func(batch *store.FingerprintBatch) { count += len(batch.Offsets) }))
			return count
		})
	})
	b.Run("Scan", func(b *testing.B) {
		reportLoopCPU(b, records, "copy", func() (count int) {
			storetest.RequireNoError(b, records.Scan(record.Range{}, 0, func(*record.Record) bool { count++; return true }))
			return count
		})
	})
}

func countPageRecords(b testing.TB, records *Records, prefix keyspace.Prefix) (count int) {
	if err := records.ReadPages(prefix, nil, 16, 0, func(page []record.Record, _ bool) bool { count += len(page); return true }); err != nil {
		b.Fatal(err)
	}
	return count
}

var nextSerial atomic.Uint64

// benchmarkSingleAnnounces has 4 providers write records with a lease each, from
// 32 goroutines, and reads each record back.
func benchmarkSingleAnnounces(b *testing.B, records *Records, scheme record.Scheme) {
	const announceCount, writerCount, providerCount = 40_000, 32, 4
	reportLoopCPU(b, records, "announce", func() int {
		var group sync.WaitGroup
		for range writerCount {
			group.Go(func() {
				for range announceCount / writerCount {
					serial := 1<<40 + nextSerial.Add(1)
					batch := storetest.NewRecords(scheme, storetest.NewLease(storetest.NewPeerID(-1-rand.IntN(providerCount)), serial, serial, 10))
					if _, err := records.Put(batch[0].Lease.Provider, batch, nil); err != nil || countPageRecords(b, records, keyspace.NewPrefix(batch[0].Position, keyspace.BitCount)) != 1 {
						b.Errorf("the record is missing after Put returned %v", err)
					}
				}
			})
		}
		group.Wait()
		return announceCount
	})
}

// BenchmarkPopularKey reads the first page of a key with 30,000 providers.
func BenchmarkPopularKey(b *testing.B) {
	records, all := openBenchmarkRecords(b, v2.Scheme{}), make([]record.Record, 30_000)
	for i := range all {
		all[i] = storetest.NewRecord(v2.Scheme{}, storetest.NewLease(storetest.NewPeerID(i), 1, 1, int64(1+i)), 1, 0)
	}
	for batch := range slices.Chunk(all, record.MaxBatchSize) {
		_, err := records.Put(storetest.NewPeerID(-1), batch, nil)
		storetest.RequireNoError(b, err)
	}
	prefix := keyspace.NewPrefix(all[0].Position, keyspace.BitCount)
	start := storetest.GetCPUTime()
	countPageRecords(b, records, prefix)
	firstTime := storetest.GetCPUTime() - start
	reportLoopCPU(b, records, "read", func() int { countPageRecords(b, records, prefix); return 1 })
	b.ReportMetric(float64(firstTime), "cpu-ns/first-read")
}
