package recovery

import (
	"slices"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// recentLeaseCount is the lease bounds for which a removal is kept. Coordinators count it for two.
const recentLeaseCount = 3

// recentRemoval is a member that the view of epoch no longer lists, and the last known view that does.
type recentRemoval struct {
	member *view.Member
	former *view.View
	epoch  view.Epoch
	// isReplaced means that the view of epoch lists the server with another disk. While the
	// view has a suspect, that removal is kept for the horizon.
	isReplaced bool
}

func (rv *Recoverer) recordRecentRemovals(previous *view.View) {
	v := rv.Member.GetView()
	rv.holds.removals = slices.DeleteFunc(rv.holds.removals, func(removal recentRemoval) bool {
		isKept := removal.isReplaced && len(v.Suspects) > 0 && removal.epoch > rv.Member.GetHorizon()
		return !isKept && v.Epoch.Since(removal.epoch) > recentLeaseCount*rv.Router.Network.GetLeaseBound()
	})
	for _, member := range v.ListRemoved(previous) {
		rv.holds.removals = append(rv.holds.removals, recentRemoval{member, previous, v.Epoch, v.FindMember(member.Endpoint.ID) != nil})
	}
}

// isLost reports whether the present view shows a past member as a suspect, or with another disk.
func (rv *Recoverer) isLost(member *view.Member) bool {
	v := rv.Member.GetView()
	return v != nil && (slices.Contains(v.Suspects, member.Endpoint.ID) || v.FindMember(member.Endpoint.ID) != nil && !v.HasIncarnation(member))
}

// notePastSuspects runs after a view change. It adds the losses that the last two views do not show.
func (rv *Recoverer) notePastSuspects() {
	if len(rv.Member.GetView().Suspects) == 0 {
		return
	}
	var suspects wire.SuspectList
	for _, removal := range rv.holds.removals {
		if member := removal.member; removal.isReplaced || rv.isLost(member) {
			keys := removal.former.GetKeys(member)
			if rv.Member.GetView().FindMember(member.Endpoint.ID) != nil { // the new disk has the hold, unless it has copied the records
				keys = keys.Intersect(rv.Member.GetGapKeys())
			}
			suspects = append(suspects, wire.Suspect{ID: member.Endpoint.ID, Incarnation: member.Incarnation, Keys: keys})
		}
	}
	gaps := rv.Member.ListGaps()
	for _, past := range rv.history.views {
		suspects = append(suspects, rv.listGapSuspects(gaps, past.View, past.lastEpoch, nil)...)
	}
	rv.Member.InheritSuspects(suspects)
	rv.scheduleHoldCheck()
}

// noteGapSuspects adds the lost sources of the gaps that end in past, which was in force through
// lastEpoch. A join may have displaced them before their removal. suspectBits is as in wire.History.
func (rv *Recoverer) noteGapSuspects(past *view.View, lastEpoch view.Epoch, suspectBits []byte) {
	if suspects := rv.listGapSuspects(rv.Member.ListGaps(), past, lastEpoch, suspectBits); len(suspects) > 0 {
		rv.Member.InheritSuspects(suspects)
		rv.scheduleHoldCheck()
	}
}

func (rv *Recoverer) listGapSuspects(gaps []coverage.Gap, past *view.View, lastEpoch view.Epoch, suspectBits []byte) (suspects wire.SuspectList) {
	var keys keyspace.Set
	for _, gap := range gaps {
		if past.Epoch <= gap.Epoch && gap.Epoch <= lastEpoch {
			keys = keys.Union(gap.Keys)
		}
	}
	for i := range past.Members {
		if member := &past.Members[i]; !keys.IsEmpty() && (wire.GetBit(suspectBits, i) || rv.isLost(member)) {
			suspects = append(suspects, wire.Suspect{ID: member.Endpoint.ID, Incarnation: member.Incarnation, Keys: past.GetKeys(member).Intersect(keys)})
		}
	}
	return suspects
}
