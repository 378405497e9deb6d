package rebalance

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
)

// spread restores 3 holders of every record as soon as a replica is removed, since
// its successor copies late. Each survivor compares the keys of the removed server
// with two other replicas, so every record that one of them has is then on 3.
type spread struct {
	// view is the last one whose removals were noted, or nil.
	view      *view.View
	isRunning bool
	// isServingRequest means that Spread is running.
	isServingRequest bool
	// losses is the removals that keys or the running comparisons are for.
	losses []loss
	// keys have lost a replica and have not been compared both ways since.
	// pushedKeys is those of them that this server has pushed.
	keys, pushedKeys keyspace.Set
}

// loss is a removed member, the last view that listed it, and the keys that it has not regained.
type loss struct {
	member *view.Member
	former *view.View
	keys   keyspace.Set
}

func (s *spread) getLostKeys() (keys keyspace.Set) {
	for _, l := range s.losses {
		keys = keys.Union(l.keys)
	}
	return keys
}

// restrictLosses replaces the keys of each loss, and removes the losses that have none left.
func (s *spread) restrictLosses(getKeys func(loss) keyspace.Set) {
	for i, l := range s.losses {
		s.losses[i].keys = getKeys(l)
	}
	s.losses = slices.DeleteFunc(s.losses, func(l loss) bool { return l.keys.IsEmpty() })
}

// NoteRemovals runs after a change to the view v, and spreads the keys of the members that it has removed.
func (rb *Rebalancer) NoteRemovals(v *view.View) {
	s := &rb.spread
	if s.view != nil {
		for _, member := range v.ListRemoved(s.view) {
			keys := s.view.GetKeys(member)
			s.keys, s.pushedKeys = s.keys.Union(keys), s.pushedKeys.Subtract(keys)
			s.losses, rb.repair.isViewStale = append(s.losses, loss{member, s.view, keys}), false
		}
	}
	s.restrictLosses(func(l loss) keyspace.Set {
		if v.HasIncarnation(l.member) { // with the same disk, and so with all its records
			return l.keys.Subtract(v.GetKeys(l.member))
		}
		return l.keys
	})
	s.view, s.keys = v, s.keys.Intersect(s.getLostKeys())
	rb.StartSpread()
}

// StartSpread compares the keys that need no copy. Of those whose copy is deferred, it
// pushes the records, which are recent writes. The others wait for catch-up.
func (rb *Rebalancer) StartSpread() {
	s := &rb.spread
	if s.keys = s.keys.Intersect(rb.Member.GetKeys()); !s.isRunning {
		s.restrictLosses(func(l loss) keyspace.Set { return l.keys.Intersect(s.keys) })
	}
	if s.isRunning || s.keys.IsEmpty() || rb.Member.HasLeft() {
		return
	}
	compared, pushed := s.keys.Subtract(rb.recovery.GetPendingKeys()), s.keys.Intersect(rb.recovery.GetDeferredKeys()).Subtract(s.pushedKeys)
	if compared.IsEmpty() && pushed.IsEmpty() {
		return
	}
	s.isRunning, s.keys = true, s.keys.Subtract(compared)
	s.pushedKeys = s.pushedKeys.Union(pushed).Intersect(s.keys)
	remainingCount := 2
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			s.isRunning = false
			rb.StartSpread()
		}
	}
	compareWithSample(rb.listSpreadTargets(compared), quorum.SpareCount, rb.newSpreadComparison(rb.newRepairSession), finish)
	compareWithSample(rb.separateSparseKeys(rb.listSpreadTargets(pushed)), quorum.SpareCount, rb.newSpreadComparison(rb.newRepairPush), finish)
}

func (rb *Rebalancer) listSpreadTargets(keys keyspace.Set) []replica.Neighbor {
	return putSuccessorsLast(rb.ListLiveReplicas(rb.Member.GetView(), keys), rb.spread.losses[len(rb.spread.losses)-1].former)
}

func (rb *Rebalancer) newSpreadComparison(newSession func(replica.Neighbor) *reconcile.Session) comparison {
	return func(n replica.Neighbor, finish func(reconcile.Outcome)) {
		if n.Keys = rb.GetCurrentKeys(n).Intersect(rb.spread.getLostKeys()); n.Keys.IsEmpty() {
			finish(reconcile.Outcome{})
			return
		}
		session := newSession(n)
		// All survivors spread at once, and would push the same records to a laggard. It pulls each once in its own spread.
		session.GetNeededKeys, session.SkipsLaggard = rb.spread.getLostKeys, n.MissingShare == 0 && session.CanPush
		rb.runRepairSession(session, func(result reconcile.Outcome) {
			if !session.IsSkippedIfEmpty && (result.HasMovedRecords() || result.MissingShare > 0) {
				rb.repair.raiseDemand(demandAll)
			}
			finish(result)
		})
	}
}
