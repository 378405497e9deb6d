package compare

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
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

// stream is an open-loop Poisson stream of lookups.
type stream struct {
	// stop ends the stream and waits for its lookups. It may be called again.
	stop func() error

	mutex   sync.Mutex
	samples []sample
	err     error
}

// checkLookup judges one lookup of content that is stored or absent.
func (d *driver) checkLookup(reader *fleet.Node, content world.Content, provider identity.PeerID, scheduled history.Time) (sample, error) {
	event, err := d.find(reader, history.Lookup{Scheduled: scheduled, Content: history.Content(content)}, world.FindOptions{Timeout: lookupTimeout, Limit: 1})
	if err != nil {
		return sample{}, err
	}
	var announced *announcement
	if provider != (identity.PeerID{}) {
		announced = &announcement{providers: []history.Peer{d.peers[provider]}, storedTime: scheduled}
	}
	judged := judgeLookup(event, announced)
	// No checker judges a refusal here, and no stage expects one.
	if judged.isWrong || event.Lookup.Outcome == history.Outcome(lookup.VersionRefused) {
		d.wrongAnswerCount.Add(1)
	}
	return judged, nil
}

// checkLookups looks up the first of contents, which are stored.
func (d *driver) checkLookups(ctx context.Context, reader *fleet.Node, contents []world.Content) error {
	return fleet.ForEach(ctx, contents[:min(len(contents), checkedLookupCount)], checkedLookupCount, func(content world.Content) error {
		_, err := d.checkLookup(reader, content, d.catalog.providers[content], d.clock.GetTime())
		return err
	})
}

// startStream sends nothing if rate is 0.
func (d *driver) startStream(ctx context.Context, readers []*fleet.Node, rate float64, stored []world.Content, absentShare float64) *stream {
	s, random, known := &stream{}, rand.New(rand.NewPCG(d.random.Uint64(), 0)), catalog{providers: d.catalog.providers, stored: stored}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	s.stop = func() error {
		cancel()
		group.Wait()
		return s.err
	}
	group.Go(func() {
		d.clock.Run(ctx, openloop.NewPoissonSchedule(random, rate, d.clock.GetTime(), openloop.Unbounded), func(scheduled history.Time) func() {
			reader := readers[random.IntN(len(readers))]
			content, provider := known.drawContent(random, absentShare)
			return func() {
				judged, err := d.checkLookup(reader, content, provider, scheduled)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.samples, s.err = append(s.samples, judged), cmp.Or(s.err, err)
			}
		})
	})
	return s
}

// markWindow returns the time that operation takes.
func (d *driver) markWindow(operation func() error) (window, error) {
	start := d.clock.GetTime()
	err := operation()
	return window{start, d.clock.GetTime()}, err
}

// summarizeLatency needs a stopped stream.
func (s *stream) summarizeLatency(w window, kind callKind) Latency {
	return class{contains: func(judged sample) bool { return judged.kind == kind && w.contains(judged.start) }}.summarizeLatency(s.samples)
}

func (d *driver) runLookups(ctx context.Context, stage scenario.Stage) (Figures, error) {
	lookups := d.startStream(ctx, d.cohorts[stage.Cohort], stage.Rate, d.catalog.stored, absentShare)
	all, err := d.markWindow(func() error { return sleep(ctx, stage.Duration.Get()) })
	if err = cmp.Or(err, lookups.stop()); err != nil {
		return nil, err
	}
	return Figures{}.addLatencies("first_provider", lookups.summarizeLatency(all, kindFound)).addLatencies("not_found", lookups.summarizeLatency(all, kindNotFound)), nil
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
	calm, err := d.markWindow(wait)
	if err != nil {
		return nil, err
	}
	crowd := d.startStream(ctx, d.cohorts[stage.Cohort], stage.CrowdRate, stored[:1], 0)
	var busy window
	used, err := d.measureUsage(func() (err error) {
		busy, err = d.markWindow(wait)
		return err
	})
	if err = cmp.Or(err, crowd.stop(), others.stop()); err != nil {
		return nil, err
	}
	crowdLatency := crowd.summarizeLatency(busy, kindFound)
	return Figures{{"crowd_rate", float64(crowdLatency.Count) / used.seconds}, {"bytes_per_lookup", used.bytes / float64(crowdLatency.Count)}, {"busy_cores", used.getCoreCount()}}.
		addLatencies("crowd", crowdLatency).addSlowdown(others.summarizeLatency(calm, kindFound), others.summarizeLatency(busy, kindFound)), nil
}
