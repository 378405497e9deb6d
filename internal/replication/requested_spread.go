package replication

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// toleratedSpreadCount makes a requested spread prefer the replicas that lack almost nothing, so that it ends soon.
const toleratedSpreadCount = 16

func (h *Holder) isRemoved(id identity.PeerID) bool {
	v := h.Member.GetView()
	return v != nil && v.FindMember(id) == nil
}

// Spread serves a coordinator's request. Its confirmation keeps this server from becoming a
// suspect, so it needs 2 other holders of every record in the present and former keys.
func (h *Holder) Spread(caller identity.PeerID, request *wire.Spread, send func(wire.Message)) {
	if !slices.ContainsFunc(h.Router.Network.Coordinators, func(coordinator identity.Endpoint) bool { return coordinator.ID == caller }) {
		send(wire.NewFailure(wire.FailureForbidden, "peer %s is not a coordinator", caller))
		return
	}
	// A spread repeats the writes in flight, so under bulk writes it waits for a request that follows the removal.
	if h.hasBulkWrites() && !slices.ContainsFunc(request.Excluded, h.isRemoved) {
		send(wire.NewFailure(wire.FailureRefused, "the server is taking bulk writes"))
		return
	}
	if h.isVerifying() {
		send(wire.NewFailure(wire.FailureRefused, "the server is verifying its store"))
		return
	}
	if h.holds.isSpreading || !h.Member.CanCopy() {
		send(wire.NewFailure(wire.FailureBusy, "the server cannot start a spread now"))
		return
	}
	h.holds.isSpreading = true
	h.spreadKeys(h.Member.GetView(), h.Member.GetKeys().Union(h.Member.GetCoveredKeys()), request.Excluded, func(isComplete bool) {
		if h.holds.isSpreading = false; isComplete {
			send(&wire.Empty{})
		} else {
			send(wire.NewFailure(wire.FailureRefused, "some keys reached fewer than %d other replicas", quorum.SpareCount))
		}
	})
}

// spreadKeys pushes the keys in the region of v, and then those of each other region.
func (h *Holder) spreadKeys(v *view.View, keys keyspace.Set, excluded []identity.PeerID, done func(isComplete bool)) {
	h.spreadInRegion(v, keys.Intersect(v.Prefix.Set()), excluded, func(isComplete bool) {
		remaining := keys.Subtract(v.Prefix.Set())
		if !isComplete || remaining.IsEmpty() {
			done(isComplete)
			return
		}
		h.Router.Resolve(h.version, remaining.First(), func(next *view.View, _ []identity.Endpoint) {
			if next == nil {
				done(false)
			} else {
				h.spreadKeys(next, remaining, excluded, done)
			}
		})
	})
}

func (h *Holder) spreadInRegion(v *view.View, keys keyspace.Set, excluded []identity.PeerID, done func(isComplete bool)) {
	targetCount := quorum.SpareCount
	if !v.Prefix.Contains(h.self.Position()) { // the loss of this server would not count there
		targetCount = quorum.MinHolderCount
	}
	targets := slices.DeleteFunc(h.listLiveReplicas(v, keys), func(n neighbor) bool { return slices.Contains(excluded, n.endpoint.ID) })
	var pushed []keyspace.Set
	overlay := keyspace.NewOverlay(maxCombinedNodeCount)
	push := func(n neighbor, finish func(outcome)) {
		session := h.newRepairPush(n)
		session.view, session.toleratedCount = v, toleratedSpreadCount
		h.runRepairSession(session, func(result outcome) {
			if overlay.TryAdd(result.comparedKeys) {
				pushed = append(pushed, result.comparedKeys)
			}
			finish(result)
		})
	}
	compareWithSample(h.separateSparseKeys(targets), targetCount, push, func() {
		done(keys.Subtract(keyspace.SelectAtLeast(targetCount, pushed)).IsEmpty())
	})
}
