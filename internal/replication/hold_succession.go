package replication

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
)

// selectHoldsBeyondView returns those of keys that are held without 3 suspects in the view. A successor
// may learn of such a hold only from a copy, so it must copy while servers with that hold remain.
func (h *Holder) selectHoldsBeyondView(keys keyspace.Set) keyspace.Set {
	v, heldKeys := h.Member.GetView(), h.Member.GetHeldKeys().Intersect(keys)
	if v == nil || heldKeys.IsEmpty() {
		return keyspace.Set{}
	}
	return heldKeys.Subtract(v.GetSuspectKeys(quorum.MinHolderCount))
}

// expediteSuccessors makes the replicas that have gained such keys since a recent removal copy at once.
func (h *Holder) expediteSuccessors(keys keyspace.Set) {
	if keys = h.selectHoldsBeyondView(keys); keys.IsEmpty() {
		return
	}
	for _, removal := range h.holds.removals { // oldest first
		if h.Member.GetKnownEpoch().Since(removal.epoch) > recentLeaseCount*h.Router.Network.GetLeaseBound() {
			continue
		}
		for _, replica := range h.listLiveReplicas(h.Member.GetView(), keys) {
			if gainedKeys := replica.keys.Subtract(getMemberKeys(removal.former, replica.endpoint.ID)); !gainedKeys.IsEmpty() {
				probe := h.newPullSession(wire.PurposeCatchUp, replica.endpoint, gainedKeys)
				probe.isProbe, probe.isUrgent = true, true
				probe.start(func(outcome) {})
			}
		}
		return
	}
}
