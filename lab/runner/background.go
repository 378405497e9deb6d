package runner

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// backgroundProvider announces a range of ids that no lookup asks for, one batch
// at a time. The history has only the counts, so their number costs no memory.
type backgroundProvider struct {
	group            *scenario.RecordGroup
	slot             *slot
	first, next, end world.Content
	// offset is the share of a batch's interval that precedes the batch.
	offset float64
}

// scheduleBackground divides the ids of g among its providers.
func (r *runner) scheduleBackground(g *scenario.RecordGroup) {
	slots := slices.Clone(r.getSlots(g.Cohort))
	slots = drawSubset(r.random, slots, cmp.Or(g.ProviderCount, len(slots)))
	first := r.contents.count
	r.contents.count += world.Content(g.Count)
	getBoundary := func(index int) world.Content {
		return first + world.Content(math.Round(float64(g.Count)*getZipfShare(index, len(slots), g.ProviderSkew)))
	}
	for index, s := range slots {
		if r.isLocal(s.node) {
			start := getBoundary(index)
			p := &backgroundProvider{group: g, slot: s, first: start, next: start, end: getBoundary(index + 1), offset: r.loadRandom.Float64()}
			r.backgroundProviders = append(r.backgroundProviders, p)
			r.scheduleBatch(p)
		}
	}
}

// scheduleBatch spreads the batches of p evenly over the group's window.
func (r *runner) scheduleBatch(p *backgroundProvider) {
	count := min(p.end-p.next, world.Content(max(p.group.BatchSize, 1)))
	if count == 0 {
		return
	}
	progress := (float64(p.next-p.first) + p.offset*float64(count)) / float64(p.end-p.first)
	scheduled := p.group.At.Get() + openloop.ScaleDuration(p.group.Over.Get(), progress)
	r.runAt(max(r.getElapsed(), scheduled), func() {
		provider, start := p.slot.node, r.getTime()
		retry := func() { r.runAfter(time.Second, func() { r.scheduleBatch(p) }) }
		if !provider.isAvailable() {
			retry()
			return
		}
		ids := make([]world.Content, count)
		for i := range ids {
			ids[i] = p.next + world.Content(i)
		}
		closeCall := r.openCall(func() {})
		r.world.Provide(provider.id, ids, p.group.Timeout.Get(), func(results []announce.Result, err error) {
			if !closeCall() || errors.Is(err, world.ErrStopped) {
				retry()
				return
			}
			storedCount := len(slices.DeleteFunc(results, func(result announce.Result) bool { return !result.IsStored }))
			r.record(history.Event{BulkAnnounce: &history.BulkAnnounce{
				Provider: provider.getPeer(), Start: start, Scheduled: r.loadStart + scheduled, Group: p.group.Name, StoredCount: storedCount, UnconfirmedCount: len(ids) - storedCount,
			}})
			p.next += count
			r.scheduleBatch(p)
		})
	})
}

func (r *runner) recordBulkBacklogs() {
	for _, p := range r.backgroundProviders {
		if p.next < p.end {
			r.record(history.Event{BulkBacklog: &history.BulkBacklog{Provider: p.slot.node.getPeer(), Group: p.group.Name, Count: int(p.end - p.next)}})
		}
	}
}
