package filtercopy

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// spareSourceCount is the sources beyond Q that an early round asks for each key.
const spareSourceCount = 1

// sourceCounts has, at index i, the keys with more than i sources.
type sourceCounts [quorum.FilterSourceQuorum + spareSourceCount]keyspace.Set

func (counts *sourceCounts) add(keys keyspace.Set) {
	for i := 0; i < len(counts) && !keys.IsEmpty(); i++ {
		counts[i], keys = counts[i].Union(keys), counts[i].Intersect(keys)
	}
}

// listSources returns the present replicas of the keys of gap, and those of its epoch as far as they are known.
// Each has the keys for which it does not count yet, and no pull from it is running.
func (c *Copier) listSources(gap coverage.Gap) []replica.Neighbor {
	sources := c.ListReplicas(c.Member.GetView(), gap.Keys)
	for _, past := range c.evidence.listViews(gap) {
		sources = mergeSources(sources, c.ListReplicas(past.View, gap.Keys))
	}
	for i := range sources {
		countedKeys := c.evidence.getCoveredKeys(sources[i].Endpoint.ID, gap.Epoch)
		if member := c.Member.GetView().FindMember(sources[i].Endpoint.ID); member != nil {
			// A pull of every present replica needs the listed disk, whatever a former one covers.
			countedKeys = countedKeys.Intersect(c.evidence.getPulledKeys(member, gap.Epoch))
		}
		sources[i].Keys = sources[i].Keys.Subtract(countedKeys)
	}
	return slices.DeleteFunc(sources, func(source replica.Neighbor) bool {
		return source.Keys.IsEmpty() || c.probed[source.Endpoint.ID] || slices.ContainsFunc(c.running, func(p *pull) bool { return p.server == source.Endpoint })
	})
}

// selectOlderKeys returns the keys in which source covers the oldest epoch that this server lacks, or has restarted
// since. Any other has yet to copy too, so its entries differ widely from those of every other source.
func (c *Copier) selectOlderKeys(keys keyspace.Set, source *wire.Source) keyspace.Set {
	own := c.Member.NewFilterSource(keys, 0)
	if own == nil {
		return keys
	}
	for _, cell := range own.Coverage {
		if oldest := cell.Epochs[0]; len(cell.Epochs) > 1 && oldest.First == 0 && source.Floor <= oldest.Last {
			keys = keys.Subtract(cell.Keys.Subtract(source.Coverage.GetKeys(coverage.Interval{Last: oldest.Last + 1})))
		} else if oldest.First > 0 {
			keys = keys.Subtract(cell.Keys.Subtract(source.Coverage.GetKeys(coverage.Interval{})))
		}
	}
	return keys
}

// mergeSources keeps the address that a server has in sources.
func mergeSources(sources, added []replica.Neighbor) []replica.Neighbor {
	for _, source := range added {
		if index := slices.IndexFunc(sources, func(other replica.Neighbor) bool { return other.Endpoint.ID == source.Endpoint.ID }); index >= 0 {
			sources[index].Keys = sources[index].Keys.Union(source.Keys)
		} else {
			sources = append(sources, source)
		}
	}
	return sources
}

// sortSources puts those first that have not been pulled, and then the closest, which share the most keys with this server.
func (c *Copier) sortSources(sources []replica.Neighbor) {
	self := c.Self.Position()
	slices.SortFunc(sources, func(a, b replica.Neighbor) int {
		return cmp.Or(cmp.Compare(c.evidence.countPulls(a.Endpoint.ID), c.evidence.countPulls(b.Endpoint.ID)), self.CompareDistance(new(a.Endpoint.ID.Position()), new(b.Endpoint.ID.Position())))
	})
}

// selectFewSources returns the first of sources that suffice to fill gap, with the running pulls, if they cover it.
func (c *Copier) selectFewSources(gap coverage.Gap, sources []replica.Neighbor) []replica.Neighbor {
	var counts sourceCounts
	for _, pulled := range c.evidence.sources {
		counts.add(c.evidence.getCoveredKeys(pulled.id, gap.Epoch).Intersect(gap.Keys))
	}
	for _, p := range c.running {
		if p.isPromising() {
			counts.add(p.keys.Intersect(gap.Keys))
		}
	}
	return slices.DeleteFunc(sources, func(source replica.Neighbor) bool {
		isSpare := source.Keys.Subtract(counts[len(counts)-1]).IsEmpty()
		if !isSpare {
			counts.add(source.Keys)
		}
		return isSpare
	})
}
