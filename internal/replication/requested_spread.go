package replication

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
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
	v, keys := h.Member.GetView(), h.Member.GetKeys().Union(h.Member.GetCoveredKeys())
	targets := slices.DeleteFunc(h.listLiveReplicas(v, keys), func(n neighbor) bool { return slices.Contains(request.Excluded, n.endpoint.ID) })
	var pushed []keyspace.Set
	overlay := keyspace.NewOverlay(maxCombinedNodeCount)
	push := func(n neighbor, finish func(outcome)) {
		session := h.newRepairPush(n)
		session.toleratedCount = toleratedSpreadCount
		h.runRepairSession(session, func(result outcome) {
			if overlay.TryAdd(result.comparedKeys) {
				pushed = append(pushed, result.comparedKeys)
			}
			finish(result)
		})
	}
	compareWithSample(h.separateSparseKeys(targets), quorum.SpareCount, push, func() {
		if h.holds.isSpreading = false; keys.Subtract(keyspace.SelectAtLeast(quorum.SpareCount, pushed)).IsEmpty() {
			send(&wire.Empty{})
		} else {
			send(wire.NewFailure(wire.FailureRefused, "some keys reached fewer than %d other replicas", quorum.SpareCount))
		}
	})
}
