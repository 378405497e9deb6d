package replication

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkReconcile admits members and the servers in the routing table. Nobody else
// may list keys.
func (h *Holder) checkReconcile(caller identity.PeerID, request *wire.Reconcile) *wire.Failure {
	listedCount := 0
	for i := range request.Parts {
		listedCount += len(request.Parts[i].Records)
	}
	switch {
	case listedCount > wire.MaxListedCount:
		return wire.NewFailure(wire.FailureInvalid, "the request lists %d records, expected at most %d", listedCount, wire.MaxListedCount)
	case !h.Router.HasContact(h.version, caller) && !h.isMember(caller, request.Credential):
		return wire.NewFailure(wire.FailureForbidden, "only a known server may reconcile")
	}
	return nil
}

// Reconcile answers one round of a session.
func (h *Holder) Reconcile(caller host.Caller, request *wire.Reconcile, send func(wire.Message)) {
	if v := request.ViewDelta.Apply(h.Member.GetView()); v != nil {
		request.Context.View = h.Router.Directory.AddView(v)
	}
	if failure := h.checkReconcile(caller.ID, request); failure != nil {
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
		reply.Source = h.Member.NewSource(request.Keys, request.Context.ViewEpoch)
	}
	if request.IsUrgent {
		h.expediteCopies(request.Keys)
	}
	h.trimTimer.Schedule(trimInterval)
	snapshot, local := h.Member.NewSnapshot(), h.newSelection(request.Keys, request.Cutoff)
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
		send(reply)
	})
}
