package replication

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkReconcile admits a provider's renewal, and any request of a member or of
// a server in the routing table. Nobody else may list keys.
func (h *Holder) checkReconcile(caller identity.PeerID, request *wire.Reconcile) *wire.Failure {
	isRenewal := len(request.Leases) > 0
	switch {
	case isRenewal && !IsProviderOf(request.Leases[0].Provider, request.Leases):
		return wire.NewFailure(wire.FailureInvalid, "the leases of a renewal must have one provider")
	case isRenewal && request.NeedsSource:
		return wire.NewFailure(wire.FailureInvalid, "a renewal cannot fence this server")
	case isRenewal && request.Leases[0].Provider == caller:
	case !isRenewal && h.Router.HasContact(h.version, caller):
	case !h.isMember(caller, request.Credential):
		return wire.NewFailure(wire.FailureForbidden, "only the provider or a known server may reconcile")
	}
	return nil
}

// Reconcile answers one round of a Session.
func (h *Holder) Reconcile(caller host.Caller, request *wire.Reconcile, send func(wire.Message)) {
	if failure := h.checkReconcile(caller.ID, request); failure != nil {
		send(failure)
		return
	}
	load, cost, maxLoad := &h.reconcileLoad, 1, maxReconcileLoad
	if len(request.Leases) > 0 {
		load, cost, maxLoad = &h.writeLoad, requestLoad+len(request.Leases), maxWriteLoad
	}
	if send = Admit(load, cost, maxLoad, send); send == nil {
		return
	}
	reply := &wire.ReconcileReply{IsCopying: h.isCopying()}
	if request.NeedsSource {
		if v := h.Router.Directory.AddView(request.Context.View); v != nil && v.Keyspace == h.version {
			h.Member.Fence(v)
		}
		reply.Source = h.Member.NewSource(request.Keys, request.Context.ViewEpoch)
	}
	snapshot, validator := h.Member.NewSnapshot(), NewValidator(h.Router, h.Scheme)
	var err error
	h.Router.Offload(func() {
		local := newStoreSelection(h.Records, request.Keys, request.Cutoff)
		if len(request.Leases) > 0 {
			local = Selection{scan: newRenewalScanner(h.Records, request.Keys, request.Cutoff, request.Leases)}
			if err = h.putLeases(caller.ID, validator, request.Leases); err != nil {
				return
			}
		}
		reply.Parts, reply.Batch, err = answerParts(local, request)
	}, func() {
		if err != nil {
			send(h.newStoreFailure(err))
			return
		}
		reply.Context = h.NewReplyContext(&request.Context, request.Keys.GetEnclosingPrefix())
		if request.Keys.Subtract(snapshot.GetWritableKeys()).IsEmpty() {
			reply.Receipt = h.Member.NewReceipt(snapshot, request.Context.ViewEpoch)
		}
		if reply.Source != nil && reply.Source.Generation != h.Member.GetGeneration() {
			reply.Source = nil
		}
		send(reply)
	})
}

func (h *Holder) putLeases(writer identity.PeerID, validator record.Validator, leases []*record.Lease) error {
	for _, lease := range leases {
		if err := validator.ValidateLease(lease); err != nil {
			return wire.NewFailure(wire.FailureInvalid, "%v", err)
		}
	}
	_, err := h.Records.Put(writer, nil, leases)
	return err
}
