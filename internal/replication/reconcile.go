package replication

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkReconcile returns the keys of request that caller may list, or a refusal. A member
// may list all. While this server is cut off nobody can become a member, so repair then
// also serves a server in the routing table, for the keys to which that is closest.
func (h *Holder) checkReconcile(caller identity.PeerID, request *wire.Reconcile) (keyspace.Set, *wire.Failure) {
	listedCount := 0
	for i := range request.Parts {
		listedCount += len(request.Parts[i].Records)
	}
	switch {
	case listedCount > wire.MaxListedCount:
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the request lists %d records, expected at most %d", listedCount, wire.MaxListedCount)
	case !keyspace.NewOverlay(maxMessageNodeCount).TryAdd(request.Keys):
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the keys of the request have more than %d nodes", maxMessageNodeCount)
	case h.isMember(caller, request.Credential):
		return request.Keys, nil
	case !h.Member.IsCutOff() || !h.Router.HasContact(h.version, caller) || request.NeedsSource || request.IsUrgent:
		return keyspace.Set{}, wire.NewFailure(wire.FailureForbidden, "only a member may reconcile")
	}
	positions := []keyspace.Position{h.self.Position()}
	for _, endpoint := range h.Router.GetLiveContacts(h.version, keyspace.Prefix{}) {
		positions = append(positions, endpoint.ID.Position())
	}
	return request.Keys.Intersect(keyspace.NewReplicaKeys(caller.Position(), positions)), nil
}

// Reconcile answers one round of a session.
func (h *Holder) Reconcile(caller host.Caller, request *wire.Reconcile, send func(wire.Message)) {
	if v := request.ViewDelta.Apply(h.Member.GetView()); v != nil {
		request.Context.View = h.Router.Directory.AddView(v)
	}
	listableKeys, failure := h.checkReconcile(caller.ID, request)
	if failure != nil {
		send(failure)
		return
	}
	if send = Admit(&h.reconcileLoad, 1, maxReconcileLoad, send); send == nil {
		return
	}
	reply := &wire.ReconcileReply{IsBusy: h.isBusy()}
	if request.NeedsSource {
		if v := h.Router.Directory.AddView(request.Context.View); v != nil && v.Keyspace == h.version {
			h.Member.Fence(v)
		}
		reply.Source = h.Member.NewSource(request.Keys, request.Context.ViewEpoch, !request.NeedsRecords)
		if suspects := h.listHeldSuspects(request.Keys); len(suspects) > 0 && request.NeedsRecords {
			reply.Suspects = &suspects
		}
		if request.NeedsRecords {
			reply.Dependencies = h.selectListed(h.Member.GetDependencies()).MapKeys(func(holder wire.PossibleHolder) keyspace.Set {
				return holder.Keys.Intersect(request.Keys)
			}).GetExtension()
			reply.Departed = h.appendPulledReplicas(h.listDeparted(request.Keys), caller.ID, request.Awaited, request.Keys).GetExtension()
		}
	}
	h.recordDeparture(caller, request)
	if request.IsUrgent {
		h.expediteCopies(request.Keys)
	}
	h.trimTimer.Schedule(trimInterval)
	snapshot, local := h.Member.NewSnapshot(), h.newSelection(listableKeys, request.Cutoff)
	var err error
	h.Router.Offload(func() { err = answerParts(local, request, reply) }, func() {
		if err != nil {
			send(h.newStoreFailure(err))
			return
		}
		if request.NeedsSource && request.NeedsRecords {
			h.noteBulkWork(len(request.Parts) + len(reply.Batch.Entries))
		}
		reply.Context = h.NewReplyContext(&request.Context, request.Keys.GetEnclosingPrefix())
		// These are judged under the view that the context names.
		if reply.PendingKeys = h.getPendingKeys().Intersect(request.Keys); h.hasNewerView(request.Context.ViewEpoch) {
			reply.PendingKeys = reply.PendingKeys.Union(request.Keys.Subtract(h.Member.GetKeys()))
		}
		if request.Keys.Subtract(snapshot.GetWritableKeys()).IsEmpty() {
			reply.Receipt = h.Member.NewReceipt(snapshot, request.Context.ViewEpoch)
		}
		if reply.Source != nil && reply.Source.Generation != h.Member.GetGeneration() {
			reply.Source = nil
		}
		// A server that leaves waits for this reply. After a crash, the saved view decides which replicas are awaited.
		switch isHandoff := request.NeedsSource && !request.NeedsRecords; {
		case request.Departure != nil:
			h.Member.SaveState(func() { send(reply) })
		case isHandoff && reply.Receipt.IsAcknowledged:
			h.Member.SaveView(func() { send(reply) })
		default:
			send(reply)
		}
	})
}
