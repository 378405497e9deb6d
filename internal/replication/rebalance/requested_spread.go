package rebalance

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// toleratedSpreadCount makes a requested spread prefer the replicas that lack almost nothing, so that it ends soon.
const toleratedSpreadCount = 16

func (rb *Rebalancer) isRemoved(id identity.PeerID) bool {
	v := rb.Member.GetView()
	return v != nil && v.FindMember(id) == nil
}

// Spread serves a coordinator's request. Its confirmation keeps this server from becoming a
// suspect, so it needs 2 other holders of every record in the present and former keys.
func (rb *Rebalancer) Spread(caller identity.PeerID, request *wire.Spread, send func(wire.Message)) {
	if !slices.ContainsFunc(rb.Router.Network.Coordinators, func(coordinator identity.Endpoint) bool { return coordinator.ID == caller }) {
		send(wire.NewFailure(wire.FailureForbidden, "peer %s is not a coordinator", caller))
		return
	}
	// A spread repeats the writes in flight, so under bulk writes it waits for a request that follows the removal.
	if rb.HasBulkWrites() && !slices.ContainsFunc(request.Excluded, rb.isRemoved) {
		send(wire.NewFailure(wire.FailureRefused, "the server is taking bulk writes"))
		return
	}
	if rb.recovery.IsVerifying() {
		send(wire.NewFailure(wire.FailureRefused, "the server is verifying its store"))
		return
	}
	if rb.spread.isServingRequest || !rb.Member.CanCopy() {
		send(wire.NewFailure(wire.FailureBusy, "the server cannot start a spread now"))
		return
	}
	rb.spread.isServingRequest = true
	finish := func(reply wire.Message) {
		rb.spread.isServingRequest = false
		send(reply)
	}
	rb.probeMembers(request.Probed, func(answered []identity.PeerID) {
		switch reply := (&wire.SpreadReply{Answered: answered}); {
		case len(answered) > 0 && len(answered) == len(request.Probed):
			finish(reply)
		case !rb.Member.CanCopy():
			finish(wire.NewFailure(wire.FailureBusy, "the server cannot start a spread now"))
		default:
			rb.spreadKeys(rb.Member.GetView(), rb.Member.GetKeys().Union(rb.Member.GetCoveredKeys()), request.Excluded, func(isComplete bool) {
				if isComplete {
					finish(reply)
				} else {
					finish(wire.NewFailure(wire.FailureRefused, "some keys reached fewer than %d other replicas", quorum.SpareCount))
				}
			})
		}
	})
}

// probeMembers pings members, and reports those that answer. A late renewal alone does not show that a member takes no more writes.
func (rb *Rebalancer) probeMembers(members []identity.Endpoint, done func(answered []identity.PeerID)) {
	var answered []identity.PeerID
	host.ForEach(len(members), len(members), func(index int, finish func()) {
		host.Call(rb.Router, members[index], &wire.Ping{}, rb.Router.Network.GetProbeTimeout(), func(_ *wire.Empty, err error) {
			if err == nil {
				answered = append(answered, members[index].ID)
			}
			finish()
		})
	}, func() { done(answered) })
}

// spreadKeys pushes the keys in the region of v, and then those of each other region.
func (rb *Rebalancer) spreadKeys(v *view.View, keys keyspace.Set, excluded []identity.PeerID, done func(isComplete bool)) {
	rb.spreadInRegion(v, keys.Intersect(v.Prefix.Set()), excluded, func(isComplete bool) {
		remaining := keys.Subtract(v.Prefix.Set())
		if !isComplete || remaining.IsEmpty() {
			done(isComplete)
			return
		}
		rb.Router.Resolve(rb.Version, remaining.First(), func(next *view.View, _ []identity.Endpoint) {
			if next == nil {
				done(false)
			} else {
				rb.spreadKeys(next, remaining, excluded, done)
			}
		})
	})
}

func (rb *Rebalancer) spreadInRegion(v *view.View, keys keyspace.Set, excluded []identity.PeerID, done func(isComplete bool)) {
	targetCount := quorum.SpareCount
	if !v.Prefix.Contains(rb.Self.Position()) { // the loss of this server would not count there
		targetCount = quorum.MinHolderCount
	}
	targets := slices.DeleteFunc(rb.ListLiveReplicas(v, keys), func(n replica.Neighbor) bool { return slices.Contains(excluded, n.Endpoint.ID) })
	rb.pushToSample(v, keys, rb.separateSparseKeys(targets), targetCount, done)
}

// pushToSample pushes each of keys to the first targetCount of targets that take it.
func (rb *Rebalancer) pushToSample(v *view.View, keys keyspace.Set, targets []replica.Neighbor, targetCount int, done func(isComplete bool)) {
	var pushed []keyspace.Set
	overlay := keyspace.NewOverlay(reconcile.MaxCombinedNodeCount)
	push := func(n replica.Neighbor, finish func(reconcile.Outcome)) {
		session := rb.newRepairPush(n)
		session.View, session.ToleratedCount = v, toleratedSpreadCount
		rb.runRepairSession(session, func(result reconcile.Outcome) {
			if overlay.TryAdd(result.ComparedKeys) {
				pushed = append(pushed, result.ComparedKeys)
			}
			finish(result)
		})
	}
	compareWithSample(targets, targetCount, push, func() {
		done(keys.Subtract(keyspace.SelectAtLeast(targetCount, pushed)).IsEmpty())
	})
}
