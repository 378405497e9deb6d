package recovery

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/wire"
)

// SelectHoldsBeyondView returns those of keys that are held without 3 suspects in the view. A successor
// may learn of such a hold only from a copy, so it must copy while servers with that hold remain.
func (rv *Recoverer) SelectHoldsBeyondView(keys keyspace.Set) keyspace.Set {
	v, heldKeys := rv.Member.GetView(), rv.Member.GetHeldKeys().Intersect(keys)
	if v == nil || heldKeys.IsEmpty() {
		return keyspace.Set{}
	}
	return heldKeys.Subtract(v.GetSuspectKeys(quorum.MinHolderCount))
}

// expediteSuccessors makes the replicas that have gained such keys since a recent removal copy at once.
func (rv *Recoverer) expediteSuccessors(keys keyspace.Set) {
	if keys = rv.SelectHoldsBeyondView(keys); keys.IsEmpty() {
		return
	}
	for _, removal := range rv.holds.removals { // oldest first
		if rv.Member.GetKnownEpoch().Since(removal.epoch) > recentLeaseCount*rv.Router.Network.GetLeaseBound() {
			continue
		}
		for _, replica := range rv.ListLiveReplicas(rv.Member.GetView(), keys) {
			if gainedKeys := replica.Keys.Subtract(removal.former.GetKeysOf(replica.Endpoint.ID)); !gainedKeys.IsEmpty() {
				probe := rv.reconciler.NewPullSession(wire.PurposeCatchUp, replica.Endpoint, gainedKeys)
				probe.IsProbe, probe.IsUrgent = true, true
				probe.Start(func(reconcile.Outcome) {})
			}
		}
		return
	}
}
