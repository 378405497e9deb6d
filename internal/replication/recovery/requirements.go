package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// NewRequirements returns whom a reader of prefix must read besides the sources in
// standing, or nil if there can be none. standing, which may be nil, is that of snapshot.
func (rv *Recoverer) NewRequirements(standing *wire.Standing, prefix keyspace.Prefix, snapshot membership.Snapshot) *wire.Requirements {
	if standing == nil {
		return nil
	}
	narrow := func(holder wire.PossibleHolder) keyspace.Set { return replica.NarrowKeys(holder.Keys, prefix) }
	requirements := &wire.Requirements{Dependencies: snapshot.GetDependencies().MapKeys(narrow)}
	if len(requirements.Dependencies) == 0 && !slices.ContainsFunc(standing.Gaps, func(gap wire.Gap) bool { return len(gap.Others) > quorum.SpareCount }) {
		return nil
	}
	for _, gap := range standing.Gaps {
		past := rv.history.views[slices.IndexFunc(rv.history.views, func(past *pastView) bool { return past.Prefix == gap.Prefix && past.containsEpoch(gap.Epoch) })]
		requirements.Gaps = append(requirements.Gaps, wire.Displacement{CurrentEpoch: past.removals.epoch, Displaced: past.removals.displaced.MapKeys(narrow)})
	}
	return requirements
}
