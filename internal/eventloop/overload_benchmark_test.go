package eventloop

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// sendOpenLoop returns the sorted latencies in milliseconds, counted from the
// scheduled start, and infinite for a call without an answer.
func sendOpenLoop(b *testing.B, server identity.Endpoint, request wire.Message, rate int, duration time.Duration) []float64 {
	client := openBenchmarkClient(b, identity.GenerateKey())
	defer client.Close()
	latencies, origin := make([]float64, rate*int(duration/time.Second)), time.Now()
	var calls sync.WaitGroup
	for index := range latencies {
		start := origin.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(start))
		calls.Add(1)
		startBenchmarkCall(client, server, request, func(isAnswered bool) {
			if latencies[index] = time.Since(start).Seconds() * 1000; !isAnswered {
				latencies[index] = math.Inf(1)
			}
			calls.Done()
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkOverload offers a server with one thread 10 times its capacity in one
// kind of request, and measures another kind beside it. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	const duration, overloadFactor = 4 * time.Second, 10
	read, reconcile := &wire.Query{Context: benchmarkContext}, &wire.GetHistory{Keyspace: benchmarkContext.Keyspace}
	bulkWrite := &wire.Store{Context: benchmarkContext, Batch: record.Batch{Entries: make([]record.Entry, 100)}}
	for _, test := range []struct {
		name         string
		load, beside wire.Message
		work         time.Duration
	}{{"reads", read, reconcile, readWork}, {"writes", bulkWrite, read, bulkWriteWork}} {
		b.Run(test.name, func(b *testing.B) {
			server, _ := startBenchmarkServer(b, 1)
			loadResults := make(chan []float64)
			go func() {
				loadResults <- sendOpenLoop(b, server, test.load, overloadFactor*int(time.Second/test.work), duration)
			}()
			beside, load := sendOpenLoop(b, server, test.beside, 100, duration), <-loadResults
			answerCount, _ := slices.BinarySearch(load, math.Inf(1))
			b.ReportMetric(100*float64(answerCount)*test.work.Seconds()/duration.Seconds(), "goodput-%")
			b.ReportMetric(beside[len(beside)/2], "beside-p50-ms")
			b.ReportMetric(beside[len(beside)*99/100], "beside-p99-ms")
			b.ReportMetric(slices.Max(sendOpenLoop(b, server, read, 100, time.Second)), "after-max-ms")
		})
	}
}
