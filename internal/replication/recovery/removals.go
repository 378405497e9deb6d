package recovery

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// removals is the members of a past view that a coordinator has reported removed.
// Once the region has split, no reader's view shows that for all of them.
type removals struct {
	// listed, suspectBits, displaced and epoch are as in wire.History, or zero before the first reply.
	listed      []bool
	suspectBits []byte
	displaced   wire.PossibleHolders
	epoch       view.Epoch
	// callTime is when the latest call for them ended, or 0.
	callTime time.Duration
	// isOutdated means that a reader's view has been newer than epoch since that call.
	isOutdated bool
	demand     demand
}

// demand is whether readers use the removals of a past view.
type demand uint8

const (
	// demandUnknown means that no reader has used them since the latest call.
	demandUnknown demand = iota
	demandPresent
	// demandAbsent means that they were discarded unused, so that all members count as listed.
	demandAbsent
)

// newRemovedBits returns wire.Gap.RemovedBits for the members at indexes. suspectCount
// is the suspects among the gap's replicas. No view holds the key for those of other
// regions, so they count as listed if they could be all holders of a record.
func (r *removals) newRemovedBits(indexes []int, suspectCount int) []byte {
	isRemoved := make([]bool, len(indexes))
	for i, index := range indexes {
		isHeld := suspectCount >= quorum.MinHolderCount && wire.GetBit(r.suspectBits, index)
		isRemoved[i] = index < len(r.listed) && !r.listed[index] && !isHeld
	}
	return wire.PackBits(isRemoved)
}

// recordRemovals also adopts the members' latest addresses.
func (rv *Recoverer) recordRemovals(past *pastView, reply *wire.History) {
	if past.ID != reply.View.ID {
		past.memberKeys = nil
	}
	past.View = &reply.View
	rv.noteGapSuspects(past.View, past.lastEpoch, reply.SuspectBits)
	past.removals = removals{listed: reply.Listed, suspectBits: reply.SuspectBits, displaced: reply.Displaced.GetList(), epoch: reply.CurrentEpoch, callTime: rv.Router.Uptime()}
}

// requireRemovals starts a refresh if a reader with the view of viewEpoch cannot use those of past.
func (rv *Recoverer) requireRemovals(past *pastView, viewEpoch view.Epoch) {
	r := &past.removals
	isDue := r.demand == demandAbsent || r.epoch < viewEpoch && !r.isOutdated
	if r.demand = demandPresent; isDue {
		r.isOutdated = true
		rv.refreshRemovals()
	}
}

// hasOwnGap reports whether a gap of the server's present keys ends in past.
func (rv *Recoverer) hasOwnGap(past *pastView) bool {
	return slices.ContainsFunc(rv.Member.ListGaps(), func(gap coverage.Gap) bool {
		hasAny, _ := gap.Keys.Intersect(rv.Member.GetKeys()).Classify(past.Prefix)
		return hasAny && past.containsEpoch(gap.Epoch)
	})
}

// refreshRemovals fetches the removals of the past views that reach beyond the server's region,
// or may have displaced servers, one at a time. Each is due after a lease, or an epoch interval if it is outdated.
// No copy fills the gaps of former keys, which last until the horizon, so those are fetched only for readers.
func (rv *Recoverer) refreshRemovals() {
	s, current, network := &rv.history, rv.Member.GetView(), rv.Router.Network
	if s.isRefreshing || current == nil || rv.Member.HasLeft() {
		return
	}
	var next *pastView
	var nextTime time.Duration
	for _, past := range s.views {
		dueTime := past.removals.callTime + network.MembershipLease
		if past.removals.isOutdated || past.removals.epoch < current.Epoch {
			dueTime = past.removals.callTime + network.EpochInterval
		}
		isWithinRegion := past.Prefix.Len() >= current.Prefix.Len() && past.Prefix.Overlaps(current.Prefix)
		isNeeded := !isWithinRegion && len(past.Members) > 0 || len(current.ListRemoved(past.View)) > quorum.SpareCount
		if isNeeded && (next == nil || dueTime < nextTime) && (past.removals.demand != demandAbsent || rv.hasOwnGap(past)) {
			next, nextTime = past, dueTime
		}
	}
	if next == nil {
		return
	}
	if delay := nextTime - rv.Router.Uptime(); delay > 0 {
		s.removalTimer.Schedule(delay)
		return
	}
	if next.removals.demand != demandPresent && !rv.hasOwnGap(next) {
		next.removals = removals{demand: demandAbsent}
		rv.refreshRemovals()
		return
	}
	s.isRefreshing = true
	request := &wire.GetHistory{Keyspace: rv.Version, Position: next.Prefix.Set().First(), Epoch: next.lastEpoch}
	membership.CallCoordinator(rv.Client, request, network.RenewInterval, func(reply *wire.History, err error) {
		if s.isRefreshing = false; err == nil {
			rv.recordRemovals(next, reply)
		} else {
			next.removals.callTime = rv.Router.Uptime() + network.RenewInterval // the extra interval is the backoff
		}
		rv.refreshRemovals()
	})
}
