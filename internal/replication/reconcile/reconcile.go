package reconcile

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkReconcile returns the keys of request that caller may list, or a refusal. A member
// may list all. While this server is cut off nobody can become a member, so repair then
// also serves a server in the routing table, for the keys to which that is closest.
func (rc *Reconciler) checkReconcile(caller identity.PeerID, request *wire.Reconcile) (keyspace.Set, *wire.Failure) {
	listedCount, cellCount, isAscending := 0, 0, true
	for i, part := range request.Parts {
		listedCount, cellCount = listedCount+len(part.Records), cellCount+part.CellCount
		isAscending = isAscending && (i == 0 || part.Range.Follows(request.Parts[i-1].Range))
	}
	switch {
	case !isAscending: // so that a request scans each entry at most once
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the %d parts of the request overlap or do not ascend", len(request.Parts))
	case cellCount > wire.MaxTotalCellCount:
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the request asks for %d cells, expected at most %d", cellCount, wire.MaxTotalCellCount)
	case listedCount > wire.MaxListedCount:
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the request lists %d records, expected at most %d", listedCount, wire.MaxListedCount)
	case !keyspace.NewOverlay(MaxMessageNodeCount).TryAdd(request.Keys):
		return keyspace.Set{}, wire.NewFailure(wire.FailureInvalid, "the keys of the request have more than %d nodes", MaxMessageNodeCount)
	case rc.IsMember(caller, request.Credential):
		return request.Keys, nil
	case !rc.Member.IsCutOff() || !rc.Router.HasContact(rc.Version, caller) || request.NeedsSource || request.IsUrgent:
		return keyspace.Set{}, wire.NewFailure(wire.FailureForbidden, "only a member may reconcile")
	}
	positions := []keyspace.Position{rc.Self.Position()}
	for _, endpoint := range rc.Router.GetLiveContacts(rc.Version, keyspace.Prefix{}) {
		positions = append(positions, endpoint.ID.Position())
	}
	return request.Keys.Intersect(keyspace.NewReplicaKeys(caller.Position(), positions)), nil
}

// Reconcile answers one round of a session.
func (rc *Reconciler) Reconcile(caller host.Caller, request *wire.Reconcile, send func(wire.Message)) {
	if v := request.ViewDelta.Apply(rc.Member.GetView()); v != nil {
		request.Context.View = rc.Router.Directory.AddView(v)
	}
	listableKeys, failure := rc.checkReconcile(caller.ID, request)
	if failure != nil {
		send(failure)
		return
	}
	if send = replica.Admit(&rc.reconcileLoad, 1, maxReconcileLoad, send); send == nil {
		return
	}
	reply := &wire.ReconcileReply{}
	if request.NeedsSource {
		if v := rc.Router.Directory.AddView(request.Context.View); v != nil && v.Keyspace == rc.Version {
			rc.Member.Fence(v)
		}
		reply.Source = rc.Member.NewSource(request.Keys, request.Context.ViewEpoch, !request.NeedsRecords)
		if request.NeedsRecords {
			rc.NoteRecoveringNeighbor()
			rc.recovery.DescribeOtherHolders(caller.ID, request, reply)
		}
	}
	rc.recovery.RecordDeparture(caller, request)
	if request.IsUrgent {
		rc.recovery.ExpediteCopies(request.Keys)
	}
	snapshot, local := rc.Member.NewSnapshot(), rc.NewSelection(listableKeys, request.Cutoff)
	validator := replica.NewValidator(rc.Router, rc.Scheme)
	var err error
	offload := rc.Budget.OffloadAnswer
	if len(request.Parts)+len(request.InvalidEntries) == 0 && request.Selection == nil { // a probe reads no store
		offload = func(work, done func()) {
			work()
			done()
		}
	}
	offload(func() {
		if err = local.deleteNamed(request.InvalidEntries, validator); err == nil {
			err = rc.answerParts(local, request, reply)
		}
	}, func() {
		if err != nil {
			send(rc.NewStoreFailure(err))
			return
		}
		if request.NeedsSource && request.NeedsRecords {
			rc.NoteBulkWork(len(request.Parts) + len(reply.Batch.Entries))
		}
		reply.Context, reply.Pause = rc.NewReplyContext(&request.Context, request.Keys.GetEnclosingPrefix()), rc.Budget.GetAnswerPause()
		if !request.NeedsRecords { // writes follow
			reply.Pause = max(reply.Pause, rc.Budget.GetPause())
		}
		// These are judged under the view that the context names.
		if reply.PendingKeys = rc.recovery.GetPendingKeys().Intersect(request.Keys); rc.HasNewerView(request.Context.ViewEpoch) {
			reply.PendingKeys = reply.PendingKeys.Union(request.Keys.Subtract(rc.Member.GetKeys()))
		}
		if request.Keys.Subtract(snapshot.GetWritableKeys()).IsEmpty() {
			reply.Receipt = rc.Member.NewReceipt(snapshot, request.Context.ViewEpoch)
		}
		if reply.Source != nil && reply.Source.Generation != rc.Member.GetGeneration() {
			reply.Source = nil
		}
		// A server that leaves waits for this reply. After a crash, the saved view decides which replicas are awaited.
		switch isHandoff := request.NeedsSource && !request.NeedsRecords; {
		case request.Departure != nil:
			rc.Member.SaveState(func() { send(reply) })
		case isHandoff && reply.Receipt.IsAcknowledged:
			rc.Member.SaveView(func() { send(reply) })
		default:
			send(reply)
		}
	})
}

// maxReconcileLoad leaves a host's workers free for the lease's own disk write.
const maxReconcileLoad = 24
