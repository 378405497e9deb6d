package stages

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// absentShare is that of production.
	absentShare   = 0.5
	lookupTimeout = 30 * time.Second
	// checkedLookupCount is the ids that are looked up after an announce.
	checkedLookupCount = 32
)

// window is a half-open interval.
type window struct{ start, end time.Time }

// lookupSample is one judged lookup.
type lookupSample struct {
	scheduled time.Time
	isStored  bool
	// latency is checker.InfiniteLatency without the right answer.
	latency time.Duration
}

// stream is an open-loop Poisson stream of lookups.
type stream struct {
	// stop ends the stream and waits for its lookups. It may be called again.
	stop func() error

	mutex   sync.Mutex
	samples []lookupSample
	err     error
}

// find judges one lookup. A zero provider expects absence.
func (d *driver) find(reader *fleet.Node, content world.Content, provider identity.PeerID, scheduled time.Time) (lookupSample, error) {
	sample := lookupSample{scheduled, provider != identity.PeerID{}, checker.InfiniteLatency}
	result, err := reader.Find(content, world.FindOptions{Timeout: lookupTimeout, Limit: 1})
	switch {
	case err != nil, result.Outcome == lookup.Unavailable:
	case sample.isStored && result.Outcome == lookup.Found && result.Providers[0].ID == provider:
		sample.latency = result.FirstProviderTime.Sub(scheduled)
	case !sample.isStored && result.Outcome == lookup.NotFound:
		sample.latency = result.EndTime.Sub(scheduled)
	default:
		d.wrongAnswerCount.Add(1)
	}
	return sample, err
}

// checkLookups looks up the first of contents, which are stored.
func (d *driver) checkLookups(ctx context.Context, reader *fleet.Node, contents []world.Content) error {
	return fleet.ForEach(ctx, contents[:min(len(contents), checkedLookupCount)], checkedLookupCount, func(content world.Content) error {
		_, err := d.find(reader, content, d.catalog.providers[content], time.Now())
		return err
	})
}

// startStream draws uniformly from stored, so that no cache of records hides the
// walk. It sends nothing if rate is 0.
func (d *driver) startStream(ctx context.Context, readers []*fleet.Node, rate float64, stored []world.Content, absentShare float64) *stream {
	s, random, providers := &stream{}, rand.New(rand.NewPCG(d.random.Uint64(), 0)), d.catalog.providers
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	s.stop = func() error {
		cancel()
		group.Wait()
		return s.err
	}
	group.Go(func() {
		for scheduled := time.Now(); rate > 0; {
			scheduled = scheduled.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			if wait := time.Until(scheduled); wait > 0 && sleep(ctx, wait) != nil || ctx.Err() != nil {
				return
			}
			reader, content, provider := readers[random.IntN(len(readers))], firstAbsentContent+world.Content(random.Int32()), identity.PeerID{}
			if len(stored) > 0 && random.Float64() >= absentShare {
				content = stored[random.IntN(len(stored))]
				provider = providers[content]
			}
			group.Go(func() {
				sample, err := d.find(reader, content, provider, scheduled)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.samples, s.err = append(s.samples, sample), cmp.Or(s.err, err)
			})
		}
	})
	return s
}

// markWindow returns the time that operation takes.
func markWindow(operation func() error) (window, error) {
	start := time.Now()
	err := operation()
	return window{start, time.Now()}, err
}

// listLatencies returns the sorted latencies of a stopped stream.
func (s *stream) listLatencies(w window, isStored bool) (latencies []time.Duration) {
	for _, sample := range s.samples {
		if sample.isStored == isStored && !sample.scheduled.Before(w.start) && sample.scheduled.Before(w.end) {
			latencies = append(latencies, sample.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}

func (d *driver) runLookups(ctx context.Context, stage scenario.Stage) (Figures, error) {
	lookups := d.startStream(ctx, d.cohorts[stage.Cohort], stage.Rate, d.catalog.stored, absentShare)
	all, err := markWindow(func() error { return sleep(ctx, stage.Duration.Get()) })
	if err = cmp.Or(err, lookups.stop()); err != nil {
		return nil, err
	}
	return Figures{}.addLatencies("first_provider", lookups.listLatencies(all, true)).addLatencies("not_found", lookups.listLatencies(all, false)), nil
}

// runFlashCrowd has the cohort look up one content id, while the readers look up others.
func (d *driver) runFlashCrowd(ctx context.Context, stage scenario.Stage) (Figures, error) {
	stored := d.catalog.stored
	if len(stored) < 2 {
		return nil, errNoContent
	}
	others := d.startStream(ctx, d.cohorts[stage.Readers], stage.Rate, stored[1:], 0)
	defer others.stop() //nolint:errcheck // the successful path checks it
	wait := func() error { return sleep(ctx, stage.Duration.Get()) }
	calm, err := markWindow(wait)
	if err != nil {
		return nil, err
	}
	crowd := d.startStream(ctx, d.cohorts[stage.Cohort], stage.CrowdRate, stored[:1], 0)
	var busy window
	used, err := d.measureUsage(func() (err error) {
		busy, err = markWindow(wait)
		return err
	})
	if err = cmp.Or(err, crowd.stop(), others.stop()); err != nil {
		return nil, err
	}
	crowdLatencies := crowd.listLatencies(busy, true)
	return Figures{{"crowd_rate", float64(len(crowdLatencies)) / used.seconds}, {"bytes_per_lookup", used.bytes / float64(len(crowdLatencies))}, {"busy_cores", used.getCoreCount()}}.
		addLatencies("crowd", crowdLatencies).addSlowdown(others.listLatencies(calm, true), others.listLatencies(busy, true)), nil
}
