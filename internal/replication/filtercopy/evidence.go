package filtercopy

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// pastView is a view that was in force through lastEpoch.
type pastView struct {
	*view.View
	lastEpoch view.Epoch
}

func (p pastView) describes(gap coverage.Gap) bool {
	hasAny, _ := gap.Keys.Classify(p.Prefix)
	return hasAny && p.Epoch <= gap.Epoch && gap.Epoch <= p.lastEpoch
}

// maxFormerDiskCount bounds the evidence of a server that keeps changing its incarnation.
const maxFormerDiskCount = 3

// pulledDisk is what the finished pulls from one disk show.
type pulledDisk struct {
	incarnation uint64
	// floor is the highest wire.Source.Floor.
	floor view.Epoch
	// pulled is the epochs of which every entry on that disk is durable here.
	pulled coverage.Map
}

// source is one server, which counts once however many of its disks were pulled.
type source struct {
	id identity.PeerID
	// pulledDisk is the latest one. The entries of formerDisks are still here after their replacement.
	pulledDisk
	formerDisks []pulledDisk
	// covered is the pulled epochs that one of its disks covers.
	covered   coverage.Map
	pullCount int
}

// findDisk returns the zero value unless the disk of incarnation was pulled. s may be nil.
func (s *source) findDisk(incarnation uint64) pulledDisk {
	if s == nil {
		return pulledDisk{}
	}
	if s.incarnation == incarnation {
		return s.pulledDisk
	}
	if index := slices.IndexFunc(s.formerDisks, func(disk pulledDisk) bool { return disk.incarnation == incarnation }); index >= 0 {
		return s.formerDisks[index]
	}
	return pulledDisk{}
}

// evidence is what the copier has learned since it last had no gap.
type evidence struct {
	sources []*source
	views   []pastView
	// combinable caches listCombinable, or is nil.
	combinable []*source
	// checkedGaps has the gaps to which these sources and views add nothing, and the server's view at that time.
	checkedGaps map[coverage.Gap]*view.View
	// backoffs has the servers whose latest calls have brought nothing.
	backoffs map[identity.PeerID]backoff
}

func (e *evidence) findSource(id identity.PeerID) *source {
	if index := slices.IndexFunc(e.sources, func(s *source) bool { return s.id == id }); index >= 0 {
		return e.sources[index]
	}
	return nil
}

func (e *evidence) countPulls(id identity.PeerID) int {
	if s := e.findSource(id); s != nil {
		return s.pullCount
	}
	return 0
}

// addPull records a pull that has the entries of pulled from the server id, which has reported state.
func (e *evidence) addPull(id identity.PeerID, state *wire.Source, pulled coverage.Map) {
	e.combinable, e.checkedGaps = nil, nil
	delete(e.backoffs, id)
	s := e.findSource(id)
	if s == nil {
		s = &source{id: id, pulledDisk: pulledDisk{incarnation: state.Incarnation}}
		e.sources = append(e.sources, s)
	}
	if s.incarnation != state.Incarnation {
		s.formerDisks, s.pulledDisk = append(s.formerDisks[:min(len(s.formerDisks), maxFormerDiskCount-1)], s.pulledDisk), pulledDisk{incarnation: state.Incarnation}
	}
	// The sets of one server's replies must not grow without bound.
	if !keyspace.NewOverlay(reconcile.MaxCombinedNodeCount).TryAdd(reconcile.ListCellKeys(slices.Concat(s.covered, state.Coverage))...) {
		*s = source{id: id, pulledDisk: pulledDisk{incarnation: state.Incarnation}}
	}
	s.floor, s.pulled, s.pullCount = max(s.floor, state.Floor), s.pulled.Merge(pulled), s.pullCount+1
	for _, cell := range pulled {
		s.covered = s.covered.Merge(state.Coverage.Restrict(cell.Keys).Truncate(cell.Keys, cell.Epochs[0].Last+1))
	}
}

// addView also forgets the views that none of gaps needs.
func (e *evidence) addView(added pastView, gaps []coverage.Gap) {
	maps.DeleteFunc(e.checkedGaps, func(gap coverage.Gap, _ *view.View) bool { return added.describes(gap) })
	e.views = append(slices.DeleteFunc(e.views, func(past pastView) bool { return past.ID == added.ID || !slices.ContainsFunc(gaps, past.describes) }), added)
}

// listViews returns the known views in which gap ends.
func (e *evidence) listViews(gap coverage.Gap) []pastView {
	return slices.DeleteFunc(slices.Clone(e.views), func(past pastView) bool { return !past.describes(gap) })
}

// getCoveredKeys returns the keys for which the server id counts in epoch.
func (e *evidence) getCoveredKeys(id identity.PeerID, epoch view.Epoch) keyspace.Set {
	if s := e.findSource(id); s != nil {
		return s.covered.GetKeys(coverage.Interval{First: epoch, Last: epoch})
	}
	return keyspace.Set{}
}

// getPulledKeys returns the keys for which every entry of member's disk, up to epoch, is durable here.
func (e *evidence) getPulledKeys(member *view.Member, epoch view.Epoch) keyspace.Set {
	return e.findSource(member.Endpoint.ID).findDisk(member.Incarnation).pulled.GetKeys(coverage.Interval{Last: epoch})
}

// addOwnEpochs counts each source for the epochs of past, up to last, in which it was a replica. It may never have seen that view.
func (e *evidence) addOwnEpochs(past *view.View, last view.Epoch) {
	for i := range past.Members {
		member := &past.Members[i]
		if keys := e.getPulledKeys(member, last); !keys.IsEmpty() {
			s := e.findSource(member.Endpoint.ID)
			s.covered = s.covered.Add(keys.Intersect(past.GetKeys(member)), coverage.Interval{First: max(past.Epoch, s.findDisk(member.Incarnation).floor), Last: last})
		}
	}
}

// listCombinable returns the sources whose sets are small enough together. Their own epochs
// come from certified views, so only a pull can change that.
func (e *evidence) listCombinable() []*source {
	if e.combinable == nil {
		overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
		e.combinable = slices.DeleteFunc(slices.Clone(e.sources), func(s *source) bool { return !overlay.TryAdd(reconcile.ListCellKeys(s.covered)...) })
	}
	return e.combinable
}

// selectQuorum returns, for each key of gap, the epochs up to the gap's that minCount sources cover.
func (e *evidence) selectQuorum(gap coverage.Gap, minCount int) coverage.Map {
	var covered []coverage.Map
	for _, s := range e.listCombinable() {
		covered = append(covered, s.covered)
	}
	if len(covered) < minCount {
		return nil
	}
	return coverage.SelectQuorum(covered, minCount, gap.Keys, gap.Epoch, func(coverage.Interval) keyspace.Set { return keyspace.Set{} })
}

// computeCoverage returns what the evidence adds at the end of gap, by the first rule that adds anything:
//
//  1. Q sources of a full replica set cover the epochs. One of them has each entry, whatever the view was.
//  2. The smaller Q of the gap's own view covers its epochs.
//  3. Every replica of that view is pulled, with its disk of that time, and every present one. This
//     is for servers that have all restarted, and so cover nothing. They lack an entry only if
//     all its holders were rolled back, which also loses the record.
//  4. A source has copied that view's epochs, and so has every entry. It stands for the replicas that are lost since.
func (c *Copier) computeCoverage(gap coverage.Gap) (added coverage.Map) {
	if checked := c.evidence.checkedGaps[gap]; checked != nil && checked == c.Member.GetView() {
		return nil
	}
	views := c.evidence.listViews(gap)
	for _, past := range views {
		c.evidence.addOwnEpochs(past.View, gap.Epoch)
	}
	added = c.evidence.selectQuorum(gap, quorum.FilterSourceQuorum)
	for _, past := range views {
		if len(added) > 0 || len(past.Members) == 0 {
			continue
		}
		part := coverage.Gap{Keys: gap.Keys.Intersect(past.Prefix.Set()), Epoch: gap.Epoch}
		for _, cell := range c.evidence.selectQuorum(part, c.Router.Network.GetQuorums().GetFilterSourceQuorum(past.GetReplicaCount())) {
			added = added.Add(cell.Keys, coverage.Interval{First: max(cell.Epochs[0].First, past.Epoch), Last: gap.Epoch})
		}
		if len(added) == 0 {
			keys := c.selectFullyPulledKeys(c.Member.GetView(), c.selectFullyPulledKeys(past.View, part.Keys, gap.Epoch), gap.Epoch)
			if keys.IsEmpty() {
				keys = c.selectKeysWithCopier(past.View, part)
			}
			added = added.Add(keys, coverage.Interval{First: past.Epoch, Last: gap.Epoch})
		}
	}
	if len(added) > 0 && reconcile.IsUsableResult(gap.Keys, reconcile.ListCellKeys(added)...) {
		return added
	}
	if c.evidence.checkedGaps == nil {
		c.evidence.checkedGaps = map[coverage.Gap]*view.View{}
	}
	c.evidence.checkedGaps[gap] = c.Member.GetView()
	return nil
}

// selectFullyPulledKeys returns those of keys for which each replica of v is this disk, or is pulled up to epoch.
func (c *Copier) selectFullyPulledKeys(v *view.View, keys keyspace.Set, epoch view.Epoch) keyspace.Set {
	for i := 0; i < len(v.Members) && !keys.IsEmpty(); i++ {
		if member := &v.Members[i]; member.Endpoint.ID != c.Self || c.Member.GetKeysIn(v).IsEmpty() {
			keys = keys.Subtract(v.GetKeys(member).Subtract(c.evidence.getPulledKeys(member, epoch)))
		}
	}
	return keys
}

// selectKeysWithCopier returns the keys of gap for which a source covers the epochs of past without having been a
// replica. Q disks of past must be pulled too, so that a false report alone hides no entry.
func (c *Copier) selectKeysWithCopier(past *view.View, gap coverage.Gap) (copiedKeys keyspace.Set) {
	for _, s := range c.evidence.listCombinable() {
		copiedKeys = copiedKeys.Union(s.covered.GetKeys(coverage.Interval{First: past.Epoch, Last: gap.Epoch}).Intersect(gap.Keys).Subtract(past.GetKeysOf(s.id)))
	}
	if copiedKeys.IsEmpty() {
		return copiedKeys
	}
	pulledKeys := []keyspace.Set{c.Member.GetKeysIn(past)}
	for i := range past.Members {
		if keys := c.evidence.getPulledKeys(&past.Members[i], gap.Epoch).Intersect(copiedKeys); !keys.IsEmpty() {
			pulledKeys = append(pulledKeys, keys.Intersect(past.GetKeys(&past.Members[i])))
		}
	}
	return keyspace.SelectAtLeast(c.Router.Network.GetQuorums().GetFilterSourceQuorum(past.GetReplicaCount()), pulledKeys).Intersect(copiedKeys)
}
