package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// NewStanding describes a read of prefix that began at snapshot and has now ended,
// for the keys outside authoritative. It returns nil if the server covers none of them.
func (rv *Recoverer) NewStanding(query *wire.Query, prefix keyspace.Prefix, snapshot membership.Snapshot, authoritative keyspace.Set) *wire.Standing {
	if authoritative == keyspace.FullSet() {
		return nil
	}
	incarnation, covered := rv.Member.GetCoverage(snapshot)
	var narrowed coverage.Map
	// A successor learns of a hold only from a copy, so no reader may close its gap before.
	omitted := authoritative.Union(replica.NarrowKeys(rv.Member.GetHeldKeys(), prefix))
	for _, cell := range covered {
		if cell.Keys = replica.NarrowKeys(cell.Keys, prefix).Subtract(omitted); !cell.Keys.IsEmpty() {
			narrowed = append(narrowed, cell)
		}
	}
	if len(narrowed) == 0 {
		return nil
	}
	standing := &wire.Standing{Incarnation: incarnation, Coverage: narrowed, Conditional: replica.NarrowKeys(rv.Member.GetConditionalKeys(snapshot), prefix)}
	// The reader has this view or will fetch it, unless its own is newer or of another region.
	shared := rv.Member.GetView()
	if shared != nil && (shared.Epoch < query.Context.ViewEpoch || shared.Prefix.Len() > query.Prefix.Len() || !shared.Prefix.Overlaps(prefix) || !shared.Prefix.Overlaps(query.Prefix)) {
		shared = nil
	}
	for _, gap := range narrowed.ListGaps() {
		for _, past := range rv.history.views {
			if past.containsEpoch(gap.Epoch) && past.Prefix.Overlaps(prefix) {
				rv.requireRemovals(past, query.Context.ViewEpoch)
				if described := past.describe(gap.Epoch, prefix, shared); len(standing.Gaps) < wire.MaxGapCount && len(described.Others) <= wire.MaxGapMemberCount {
					standing.Gaps = append(standing.Gaps, described)
				}
			}
		}
	}
	return standing
}

// describe names the replicas of the keys under prefix. Those that shared, which may
// be nil, lists take one bit each.
func (p *pastView) describe(epoch view.Epoch, prefix keyspace.Prefix, shared *view.View) wire.Gap {
	for i := len(p.memberKeys); i < len(p.Members); i++ {
		p.memberKeys = append(p.memberKeys, p.GetKeys(&p.Members[i]))
	}
	var members []view.Member
	if shared != nil {
		members = shared.Members
	}
	gap, isNamed := wire.Gap{Epoch: epoch, Prefix: p.Prefix}, make([]bool, len(members))
	var otherIndexes []int
	suspectCount := 0
	for i := range p.Members {
		if hasAny, _ := p.memberKeys[i].Classify(prefix); !hasAny {
			continue
		}
		if wire.GetBit(p.removals.suspectBits, i) {
			suspectCount++
		}
		member := &p.Members[i]
		index, isListed := slices.BinarySearchFunc(members, member.Position(), func(m view.Member, position keyspace.Position) int { return m.Position().Compare(position) })
		if isListed && members[index].Incarnation == member.Incarnation {
			isNamed[index] = true
		} else {
			gap.Others, otherIndexes = append(gap.Others, *member), append(otherIndexes, i)
		}
	}
	gap.MemberBits = wire.PackBits(isNamed)
	if gap.RemovedBits = p.removals.newRemovedBits(otherIndexes, suspectCount); len(gap.RemovedBits) > 0 {
		gap.RemovalEpoch = p.removals.epoch
	}
	return gap
}
