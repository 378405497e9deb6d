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

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/driver"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
)

// mix asks in equal shares for new absent content, and for provided content
// with Zipf popularity. The most popular of 50,000 CIDs has about 0.7% of the requests.
var mix = openloop.Mix{AbsentShare: 0.5, Popularity: openloop.Zipf{Exponent: 1.01, Offset: 7}}

// workload is the content that one provider has announced.
type workload struct {
	provider string
	provided []string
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
	w := &workload{provider: provider.PeerID.String()}
	for range count {
		w.provided = append(w.provided, newRandomCID())
	}
	response, err := client.Provide(ctx, w.provided, time.Minute)
	if err == nil && response.Stored != count {
		err = fmt.Errorf("%d of %d records are stored", response.Stored, count)
	}
	return w, err
}

// result has the time from the scheduled start of each lookup to its
// answer. A failed lookup or a wrong answer counts as infinitely slow.
type result struct {
	found, absent           []time.Duration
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

func formatQuantiles(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "none"
	}
	slices.Sort(latencies)
	infinity := new(math.Inf(1))
	return fmt.Sprintf("p50/p99 %.2f/%.2f ms", *cmp.Or(checker.GetPercentile(latencies, 500), infinity), *cmp.Or(checker.GetPercentile(latencies, 990), infinity))
}

// run starts lookups as a Poisson process, with each finder in turn, and returns
// a result for each finder.
func (w *workload) run(ctx context.Context, rate int, duration time.Duration, finders ...finder) []result {
	var mutex sync.Mutex
	results, count := make([]result, len(finders)), 0
	random, clock := rand.New(rand.NewPCG(rand.Uint64(), 0)), openloop.Clock{Origin: time.Now(), IsPrecise: true}
	clock.Run(ctx, openloop.NewPoissonSchedule(random, float64(rate), 0, duration), func(scheduled time.Duration) func() {
		find, r := finders[count%len(finders)], &results[count%len(finders)]
		count++
		index, isStored := mix.Draw(random, len(w.provided))
		text, announcers, latencies := w.provided[index], []string{w.provider}, &r.found
		if !isStored {
			text, announcers, latencies = newRandomCID(), nil, &r.absent
		}
		id := cid.MustParse(text)
		return func() {
			providers, answerTime, err := find(ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			answer := openloop.Answer[string]{Outcome: history.NotFound, Providers: providers, Latency: answerTime.Sub(clock.Origin) - scheduled}
			if err != nil {
				answer.Outcome, r.failedCount, r.firstErr = history.Unavailable, r.failedCount+1, cmp.Or(r.firstErr, err)
			} else if len(providers) > 0 {
				answer.Outcome = history.Found
			}
			latency, isWrong := answer.Judge(announcers, isStored)
			if *latencies = append(*latencies, latency); isWrong {
				r.wrongCount++
			}
		}
	})
	return results
}
