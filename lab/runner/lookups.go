package runner

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// startLookups schedules a Poisson stream, whatever becomes of earlier calls.
func (r *runner) startLookups(load scenario.LookupLoad) {
	if r.lockstep != nil {
		if load.Rate *= float64(len(r.population.localSlots[load.Cohort])) / float64(len(r.getSlots(load.Cohort))); load.Rate == 0 {
			return
		}
	}
	openloop.NewPoissonSchedule(r.loadRandom, load.Rate, load.From.Get(), cmp.Or(load.Until, r.scenario.Duration).Get()).Start(r.runAt, func(elapsed time.Duration) {
		if scheduled, c := min(r.loadStart+elapsed, r.getTime()), r.drawContent(&load); load.IsCold {
			r.findFromNewClient(&load, scheduled, c)
		} else {
			r.findFromCohort(&load, scheduled, c)
		}
	})
}

// drawContent returns an announced content id, or a new one without a group.
func (r *runner) drawContent(load *scenario.LookupLoad) *content {
	announced := r.contents.announced
	if load.Group != "" {
		announced = r.findGroup(load.Group).announced
	}
	mix := openloop.Mix{AbsentShare: load.AbsentShare, Popularity: openloop.Zipf{Exponent: load.Zipf}}
	if index, isAnnounced := mix.Draw(r.loadRandom, min(len(announced), cmp.Or(load.TopCount, len(announced)))); isAnnounced {
		return announced[index]
	}
	return &content{id: r.allocateAbsentID()}
}

// allocateAbsentID returns an id that no other lookup, on any machine, has used.
func (r *runner) allocateAbsentID() world.Content {
	share, id := r.options.Share, r.contents.allocateID()
	if share == nil {
		return id
	}
	r.contents.count += world.Content(share.MachineCount - 1)
	return id + world.Content(share.Index)
}

func (r *runner) findFromCohort(load *scenario.LookupLoad, scheduled history.Time, c *content) {
	if reader := drawAvailable(r.loadRandom, r.population.localSlots[load.Cohort]); reader != nil {
		r.find(reader, load, newLookupEvent(reader, scheduled, c), c, func() {})
	} else {
		r.skippedLookupCount++
	}
}

func (r *runner) findFromNewClient(load *scenario.LookupLoad, scheduled history.Time, c *content) {
	cohort := r.findCohort(load.Cohort)
	reader := r.newSlot(cohort, 1-r.loadRandom.Float64(), cohort.Upgraded.GetShare(r.getElapsed())).node
	r.startNew(reader, func() {
		r.find(reader, load, newLookupEvent(reader, scheduled, c), c, func() { r.stop(reader, world.StopCrash, func(bool) {}) })
	})
}

func newLookupEvent(reader *node, scheduled history.Time, c *content) *history.Lookup {
	return &history.Lookup{
		Scheduled: scheduled, Reader: reader.getPeer(), Version: history.Version(reader.version), Content: history.Content(c.id),
		Outcome: history.Aborted, IsReaderIsolated: reader.isIsolated,
	}
}

// find runs a lookup, and completes and records event.
func (r *runner) find(reader *node, load *scenario.LookupLoad, event *history.Lookup, c *content, done func()) {
	abort := func() { r.record(history.Event{Lookup: event}) }
	closeCall := r.openCall(abort)
	r.world.Find(reader.id, c.id, world.FindOptions{Timeout: load.Timeout.Get(), Limit: load.Limit}, func(result world.FindResult, err error) {
		if !closeCall() {
			return
		}
		if err != nil {
			r.failOnCallError("find", err)
			abort()
		} else {
			r.recordLookup(event, c, result)
		}
		done()
	})
}

func (r *runner) recordLookup(event *history.Lookup, c *content, result world.FindResult) {
	end := r.convertTime(result.EndTime)
	event.HopCount, event.RequestCount, event.IsPartial = result.HopCount, result.RequestCount, result.IsPartial
	if event.Outcome = history.Outcome(result.Outcome); !result.FirstProviderTime.IsZero() {
		event.FirstProvider = r.convertTime(result.FirstProviderTime)
	}
	if event.Outcome == history.Unavailable {
		event.Reason, event.Positions = result.Reason, world.ListPositions(world.NewMultihash(c.id))
		event.IsRefusedLocally = result.IsRefusedLocally
	}
	for _, provider := range result.Providers {
		event.Providers = append(event.Providers, r.convertProvider(provider))
	}
	for _, provider := range result.Streamed {
		if !slices.ContainsFunc(result.Providers, func(final lookup.Provider) bool {
			return final.ID == provider.ID && final.Expiry.Equal(provider.Expiry) && slices.EqualFunc(final.Addresses, provider.Addresses, bytes.Equal)
		}) {
			event.StreamedOnly = append(event.StreamedOnly, r.convertProvider(provider))
		}
	}
	r.recordAt(end, history.Event{Lookup: event})
	switch {
	case event.IsFinal, result.Outcome == lookup.VersionRefused: // only the checker judges these
	case c.group == nil:
		r.addSample(scenario.MetricNotFound, event.Scheduled, result.Outcome == lookup.NotFound)
	case c.isStoredDuring(event.Scheduled, end+r.parameters.ClockTolerance):
		r.addSample(scenario.MetricFound, event.Scheduled, result.Outcome == lookup.Found)
	}
	if result.Outcome == lookup.Unavailable {
		r.reportDetail("UNAVAILABLE for v%d reader %d, content %d, from %v: %s", event.Version, event.Reader, c.id, event.Scheduled.Round(time.Millisecond), result.Reason)
	}
}

func (r *runner) convertProvider(provider lookup.Provider) history.ProviderRecord {
	converted := history.ProviderRecord{Provider: history.UnknownPeer, Expiry: r.convertTime(provider.Expiry), Addresses: formatAddresses(provider.Addresses)}
	if known := r.population.byPeer[provider.ID]; known != nil {
		converted.Provider = known.getPeer()
	}
	return converted
}
