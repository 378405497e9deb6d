package runner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// maxRaceDelay spreads racing lookups over the length of a typical announce.
const maxRaceDelay = 200 * time.Millisecond

// group is a scenario.RecordGroup in progress.
type group struct {
	*scenario.RecordGroup
	contents []*content
	// announced is the contents whose first announce has ended, in that order.
	announced []*content
}

// content is one content id of a group.
type content struct {
	id    world.Content
	group *group
	// providers is the nodes that have started to announce a tracked id.
	providers              []*node
	isTracked, isAnnounced bool
	// storedTime is when it was first confirmed or planted, if storedExpiry is not 0.
	storedTime, storedExpiry history.Time
}

// contentState numbers the content ids. Absent ones follow those of the groups.
type contentState struct {
	count world.Content
	// announced is that of all groups.
	announced []*content
}

func (s *contentState) allocateID() world.Content {
	s.count++
	return s.count - 1
}

// assignment is the part of a group that one slot provides.
type assignment struct {
	slot     *slot
	contents []*content
	// remainingCount is the announces that have not ended.
	remainingCount int
}

func convertContents(ids []world.Content) (converted []history.Content) {
	for _, id := range ids {
		converted = append(converted, history.Content(id))
	}
	return converted
}

func listContentIDs(contents []*content) (ids []world.Content) {
	for _, c := range contents {
		ids = append(ids, c.id)
	}
	return ids
}

func (r *runner) findGroup(name string) *group { return r.groups[r.scenario.FindGroup(name)] }

func (r *runner) startRecords() {
	for i := range r.scenario.Records {
		g := &group{RecordGroup: &r.scenario.Records[i]}
		if g.IsBackground {
			r.groups = append(r.groups, g)
			r.scheduleBackground(g.RecordGroup)
			continue
		}
		for index := range g.Count {
			g.contents = append(g.contents, &content{id: r.contents.allocateID(), group: g, isTracked: index < g.TrackedCount || g.PlantedHolderCount > 0})
		}
		if r.groups = append(r.groups, g); g.PlantedHolderCount == 0 {
			r.scheduleAnnounces(g)
			continue
		}
		for _, c := range g.contents {
			r.runAt(r.drawStartTime(g), func() { r.plant(c) })
		}
	}
}

func (r *runner) drawStartTime(g *group) time.Duration {
	return g.At.Get() + openloop.ScaleDuration(g.Over.Get(), r.random.Float64())
}

// assignProviders distributes the contents of g over its providers.
func (r *runner) assignProviders(g *group) []assignment {
	slots := slices.Clone(r.getSlots(g.Cohort))
	slots = drawSubset(r.random, slots, cmp.Or(g.ProviderCount, len(slots)))
	assignments := make([]assignment, len(slots))
	for _, c := range g.contents {
		providerCount := 1
		if options := g.ProvidersPerCID; len(options) > 0 {
			providerCount = options[drawWeighted(r.random, len(options), func(index int) float64 { return options[index].Weight })].Count
		}
		for range providerCount {
			index := openloop.Zipf{Exponent: g.ProviderSkew}.Draw(r.random, len(slots))
			for assigned := assignments[index].contents; len(assigned) > 0 && assigned[len(assigned)-1] == c; assigned = assignments[index].contents {
				index = (index + 1) % len(slots)
			}
			assignments[index].slot, assignments[index].contents = slots[index], append(assignments[index].contents, c)
		}
	}
	return assignments
}

func (r *runner) scheduleAnnounces(g *group) {
	for _, a := range r.assignProviders(g) {
		for batch := range slices.Chunk(a.contents, max(g.BatchSize, 1)) {
			a.remainingCount++
			r.runAt(r.drawStartTime(g), func() {
				if !a.slot.node.isAvailable() {
					substitute := drawAvailable(r.random, r.getSlots(g.Cohort))
					if substitute == nil {
						r.addWarning("no provider is running for an announce of the group %q", g.Name)
						return
					}
					a.slot = substitute.slot
				}
				provider := a.slot.node
				r.announce(provider, g, batch, g.Timeout.Get(), func() {
					a.remainingCount--
					r.applyEnding(provider, g, batch, a.remainingCount == 0)
				})
			})
		}
	}
}

func (r *runner) applyEnding(provider *node, g *group, batch []*content, isLastBatch bool) {
	switch {
	case len(g.Steps) > 0:
		r.runSteps(provider, g, batch, g.Steps)
	case g.Then == scenario.EndingStop, g.Then == scenario.EndingWithdraw:
		r.withdraw(provider, batch, g.Then == scenario.EndingWithdraw, func() {})
	case g.Then == scenario.EndingProvideAgain:
		r.withdraw(provider, batch, true, func() {
			// The announce may overtake the withdrawal, or follow it.
			r.runAfter(time.Millisecond+openloop.ScaleDuration(maxRaceDelay, r.loadRandom.Float64()), func() {
				if provider.isAvailable() {
					r.announce(provider, g, batch, g.Timeout.Get(), func() {})
				}
			})
		})
	case g.Then == scenario.EndingLeave && isLastBatch:
		r.stop(provider, world.StopCrash, func(wasRunning bool) {
			if wasRunning {
				r.bringBack(provider, scenario.ReturnNewID, false, func() {})
			}
		})
	}
}

func (r *runner) withdraw(provider *node, batch []*content, isImmediate bool, done func()) {
	ids := listContentIDs(batch)
	event, withdraw := &history.Withdrawal{Provider: provider.getPeer(), Contents: convertContents(ids)}, r.world.WithdrawAtExpiry
	if isImmediate {
		event.IsImmediate, event.Start, withdraw = true, r.getTime(), r.world.Withdraw
		for _, c := range batch { // no target expects it from now on
			c.storedExpiry = min(c.storedExpiry, r.getTime())
		}
	}
	withdraw(provider.id, ids, func(withdrawnCount int, err error) {
		event.HasFailed = err != nil // after a stop, or on a full disk
		event.HasUnprovided = err == nil && withdrawnCount < len(ids)
		r.record(history.Event{Withdrawal: event})
		done()
	})
}

// recordAnnounceStart returns the event's call number.
func (r *runner) recordAnnounceStart(provider *node, batch []*content) uint64 {
	for _, c := range batch {
		if c.isTracked && !slices.Contains(c.providers, provider) {
			c.providers, provider.renewals.hasTrackedContent = append(c.providers, provider), true
		}
	}
	call := uint64(len(r.events))
	if r.isLocal(provider) {
		r.record(history.Event{AnnounceStart: &history.AnnounceStart{Provider: provider.getPeer(), Call: call, Contents: convertContents(listContentIDs(batch))}})
	}
	return call
}

func (r *runner) announce(provider *node, g *group, batch []*content, timeout time.Duration, done func()) {
	start, ids := r.getTime(), listContentIDs(batch)
	end := &history.AnnounceEnd{Provider: provider.getPeer(), Call: r.recordAnnounceStart(provider, batch)}
	if !r.isLocal(provider) {
		r.runAfter(remoteAnnounceDelay, func() {
			for _, c := range batch {
				r.markAnnounced(c, 0)
			}
		})
		return
	}
	abort := func() {
		end.Results = []history.AnnounceResult{{Contents: convertContents(ids), Outcome: history.Aborted}}
		r.record(history.Event{AnnounceEnd: end})
	}
	closeCall, race := r.openCall(abort), func() {}
	if r.loadRandom.Float64() < g.RaceShare {
		raced := batch[r.loadRandom.IntN(len(batch))]
		race = func() { r.findFromCohort(&scenario.LookupLoad{}, r.getTime(), raced) }
		r.runAfter(openloop.ScaleDuration(maxRaceDelay, r.loadRandom.Float64()), race)
	}
	r.world.Provide(provider.id, ids, timeout, func(results []announce.Result, err error) {
		if !closeCall() {
			return
		}
		if errors.Is(err, world.ErrStopped) {
			abort()
			done()
			return
		}
		if err != nil { // as on a full disk
			results, end.HasFailed = make([]announce.Result, len(batch)), true
		}
		for i, c := range batch {
			r.addAnnounceResult(end, c, results[i])
			r.addSample(scenario.MetricStored, start, results[i].IsStored)
		}
		r.record(history.Event{AnnounceEnd: end})
		r.runAfter(0, race)
		done()
	})
}

// addAnnounceResult adds c to the result in end that has its outcome and expiry.
func (r *runner) addAnnounceResult(end *history.AnnounceEnd, c *content, result announce.Result) {
	added := history.AnnounceResult{Outcome: history.Unconfirmed, HoldersV1: result.HolderCounts[world.OldVersion], HoldersV2: result.HolderCounts[world.NewVersion]}
	if result.IsStored {
		added.Outcome, added.Expiry = history.Stored, r.convertTime(result.Expiry)
	}
	r.markAnnounced(c, added.Expiry)
	index := slices.IndexFunc(end.Results, func(other history.AnnounceResult) bool {
		return other.Outcome == added.Outcome && other.Expiry == added.Expiry
	})
	if index < 0 {
		index, end.Results = len(end.Results), append(end.Results, added)
	}
	shared := &end.Results[index]
	shared.Contents = append(shared.Contents, history.Content(c.id))
	shared.HoldersV1, shared.HoldersV2 = min(shared.HoldersV1, added.HoldersV1), min(shared.HoldersV2, added.HoldersV2)
}

// markAnnounced offers c to lookups. storedExpiry is 0 if it is not stored.
func (r *runner) markAnnounced(c *content, storedExpiry history.Time) {
	if !c.isAnnounced {
		c.isAnnounced, c.group.announced, r.contents.announced = true, append(c.group.announced, c), append(r.contents.announced, c)
	}
	if c.storedExpiry < r.getTime() {
		c.storedTime = r.getTime()
	}
	c.storedExpiry = max(c.storedExpiry, storedExpiry)
}
