package replication

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// spread restores 3 holders of every record as soon as a replica is removed, since
// its successor copies late. Each survivor compares the keys of the removed server
// with two other replicas, so every record that one of them has is then on 3.
type spread struct {
	// view is the last one whose removals were noted, or nil.
	view      *view.View
	isRunning bool
	// keys have lost a replica and have not been compared both ways since.
	// pushedKeys is those of them that this server has pushed.
	keys, pushedKeys keyspace.Set
}

// listRemoved returns the members of previous whose incarnation v does not list.
func listRemoved(previous, v *view.View) (removed []*view.Member) {
	for i := range previous.Members {
		member := &previous.Members[i]
		if v.Prefix.Contains(member.Endpoint.ID.Position()) && !isListedIn(v, member) {
			removed = append(removed, member)
		}
	}
	return removed
}

func isListedIn(v *view.View, member *view.Member) bool {
	listed := v.FindMember(member.Endpoint.ID)
	return listed != nil && listed.Incarnation == member.Incarnation
}

func (h *Holder) noteRemovals(v *view.View) {
	s := &h.spread
	if s.view != nil {
		for _, member := range listRemoved(s.view, v) {
			keys := s.view.GetKeys(member)
			s.keys, s.pushedKeys = s.keys.Union(keys), s.pushedKeys.Subtract(keys)
			h.repair.isViewStale = false
		}
	}
	s.view = v
	h.startSpread()
}

// startSpread compares the keys that need no copy. Of those whose copy is deferred, it
// pushes the records, which are recent writes. The others wait for catch-up.
func (h *Holder) startSpread() {
	s, v := &h.spread, h.Member.GetView()
	if s.keys = s.keys.Intersect(h.Member.GetKeys()); s.isRunning || s.keys.IsEmpty() || h.Member.HasLeft() {
		return
	}
	compared, pushed := s.keys.Subtract(h.getPendingKeys()), s.keys.Intersect(h.deferrals.keys).Subtract(s.pushedKeys)
	if compared.IsEmpty() && pushed.IsEmpty() {
		return
	}
	s.isRunning, s.keys = true, s.keys.Subtract(compared)
	s.pushedKeys = s.pushedKeys.Union(pushed).Intersect(s.keys)
	remainingCount := 2
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			s.isRunning = false
			h.startSpread()
		}
	}
	compareWithSample(h.listLiveReplicas(v, compared), quorum.SpareCount, func(n neighbor, finish func(keyspace.Set)) {
		session := h.newRepairSession(n)
		session.canPull = !h.hasBulkWrites() // the other survivors push their own records
		h.runRepairSession(session, func(result outcome) {
			h.repair.isComplete = h.repair.isComplete || result.hasMovedRecords()
			finish(result.comparedKeys)
		})
	}, finish)
	compareWithSample(h.separateSparseKeys(h.listLiveReplicas(v, pushed)), quorum.SpareCount, func(n neighbor, finish func(keyspace.Set)) {
		h.runRepairSession(h.newRepairPush(n), func(result outcome) { finish(result.comparedKeys) })
	}, finish)
}
