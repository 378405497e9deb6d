package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sys/unix"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/lab/driver"
)

// workload asks in equal shares for new absent content, and for provided content
// with Zipf popularity. The most popular CID has about 0.7% of the requests.
type workload struct {
	provider   string
	provided   []string
	popularity *rand.Zipf
}

func newRandomCID() string { return driver.ComputeCID([]byte(cryptorand.Text())) }

func provideWorkload(ctx context.Context, providerURL string, count int) (*workload, error) {
	if count < 1 {
		return nil, fmt.Errorf("--records is %d, expected at least 1", count)
	}
	client, err := httpapi.NewClient(providerURL)
	if err != nil {
		return nil, err
	}
	provider, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	w := &workload{provider: provider.PeerID.String(), popularity: rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 8, uint64(count-1))}
	for range count {
		w.provided = append(w.provided, newRandomCID())
	}
	response, err := client.Provide(ctx, w.provided, time.Minute)
	if err == nil && response.Stored != count {
		err = fmt.Errorf("%d of %d records are stored", response.Stored, count)
	}
	return w, err
}

// result has the milliseconds from the scheduled start of each lookup to its
// answer. A failed lookup or a wrong answer counts as infinitely slow.
type result struct {
	found, absent           []float64
	failedCount, wrongCount int
	firstErr                error
}

func (r *result) String() string {
	text := fmt.Sprintf("found %s, absent %s, %d failed, %d wrong", formatQuantiles(r.found), formatQuantiles(r.absent), r.failedCount, r.wrongCount)
	if r.firstErr != nil {
		text += fmt.Sprintf(" (%v)", r.firstErr)
	}
	return text
}

func formatQuantiles(values []float64) string {
	if len(values) == 0 {
		return "none"
	}
	slices.Sort(values)
	return fmt.Sprintf("p50/p99 %.2f/%.2f ms", values[len(values)/2], values[len(values)*99/100])
}

// run starts lookups as a Poisson process, with each finder in turn, and returns
// a result for each finder.
func (w *workload) run(ctx context.Context, rate int, duration time.Duration, finders ...finder) []result {
	var mutex sync.Mutex
	var lookups sync.WaitGroup
	results, startTime := make([]result, len(finders)), time.Now()
	for count, offset := 0, time.Duration(0); offset < duration && ctx.Err() == nil; count++ {
		index, scheduledTime := count%len(finders), startTime.Add(offset)
		offset += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate))
		text, expected, latencies := w.provided[w.popularity.Uint64()], []string{w.provider}, &results[index].found
		if rand.IntN(2) == 0 {
			text, expected, latencies = newRandomCID(), nil, &results[index].absent
		}
		id := cid.MustParse(text)
		sleepUntil(scheduledTime)
		lookups.Go(func() {
			providers, answerTime, err := finders[index](ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			r, latency := &results[index], math.Inf(1)
			switch {
			case err != nil:
				r.failedCount, r.firstErr = r.failedCount+1, cmp.Or(r.firstErr, err)
			case !slices.Equal(providers, expected):
				r.wrongCount++
			default:
				latency = answerTime.Sub(scheduledTime).Seconds() * 1000
			}
			*latencies = append(*latencies, latency)
		})
	}
	lookups.Wait()
	return results
}

// sleepUntil blocks its thread, because time.Sleep can be a millisecond late.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		timeout := unix.NsecToTimeval(int64(remaining))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // the loop repeats an interrupted call
	}
}
