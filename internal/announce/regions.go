package announce

import (
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
)

// regionVisitor divides items that are no longer in the catalog's indexes by region, so that
// each server gets leases for only the serials of its own region.
type regionVisitor struct {
	provider *Provider
	version  keyspace.Version
	// maxCount bounds the items of one visit, and concurrency the running visits.
	maxCount, concurrency int
	// isEnabled ends the visits as soon as it returns false.
	isEnabled func() bool
	// visit must run finish in a later callback.
	visit func(items []store.Provided, finish func())
}

// start reorders items. After an error it has visited nothing.
func (v regionVisitor) start(items []store.Provided, done func(error)) {
	p := v.provider
	sortItems := func(err error) {
		if err != nil {
			done(err)
			return
		}
		positions := make(map[uint64]keyspace.Position, len(items))
		writer.RunForRecords(p.Router, len(items), func() {
			for _, item := range items {
				positions[item.Serial] = p.locateItem(v.version, item)
			}
			slices.SortFunc(items, func(a, b store.Provided) int { return positions[a.Serial].Compare(positions[b.Serial]) })
		}, func() { v.visitSorted(items, positions, flow.NewPipeline(v.concurrency), func() { done(nil) }) })
	}
	if c := p.getConverter(v.version); c != nil {
		c.convert(items, p.getRetryTimeout(), sortItems)
	} else {
		sortItems(nil)
	}
}

func (v regionVisitor) visitSorted(items []store.Provided, positions map[uint64]keyspace.Position, visits *flow.Pipeline, done func()) {
	p := v.provider
	if len(items) == 0 || !v.isEnabled() {
		visits.Close(done)
		return
	}
	first := positions[items[0].Serial]
	p.Router.ResolveSerially(v.version, first, func(regionView *view.View, closest []identity.Endpoint) {
		prefix, count := writer.GetSharedPrefix(first, regionView, closest), 1
		for count < min(len(items), v.maxCount) && prefix.Contains(positions[items[count].Serial]) {
			count++
		}
		visits.Add(1, func(finish func()) { v.visit(items[:count], finish) })
		visits.AwaitRoom(func() { v.visitSorted(items[count:], positions, visits, done) })
	})
}
