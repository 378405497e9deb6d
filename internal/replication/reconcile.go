package replication

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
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
		if request.NeedsSource && request.NeedsRecords && request.Keys.Subtract(h.getDueKeys()).IsEmpty() {
			h.noteMissing(caller.ID, reply.Missing)
		}
		send(reply)
	})
}

// answerParts compares the parts of request with the local records. It blocks.
func answerParts(local selection, request *wire.Reconcile, reply *wire.ReconcileReply) error {
	var page []record.Record
	var isMissing []bool
	summaries := local.newSummaryReader()
	for index, part := range request.Parts {
		if !part.IsListed {
			digest, err := computeDigest(summaries, part.Range)
			if err != nil {
				return err
			}
			if digest != part.Digest {
				reply.Differences = append(reply.Differences, wire.Difference{PartIndex: index, Digest: digest})
			}
			continue
		}
		if reply.IsTruncated { // the caller lists the remaining parts again
			continue
		}
		// So many items that their unlisted ones overflow a page.
		maxItemCount := len(part.Records) + wire.MaxListSize
		items, err := summaries.ListItems(part.Range, maxItemCount)
		if err != nil {
			return err
		}
		isNeeded, isListedMissing := compareList(items, part.Records, request)
		if isMissing = append(isMissing, isListedMissing...); !request.NeedsRecords {
			continue
		}
		if page, err = local.appendRecords(page, part.Range, items, isNeeded, pageSize+1); err != nil {
			return err
		}
		if reply.IsTruncated = len(page) > pageSize; !reply.IsTruncated && len(items) == maxItemCount {
			return wire.NewFailure(wire.FailureBusy, "records were removed while the server read them")
		}
	}
	reply.Batch, reply.Missing = record.NewBatch(page[:min(len(page), pageSize)]), wire.PackBits(isMissing)
	return nil
}

// compareList reports which of items the caller needs, and which of its listed
// records this server needs.
func compareList(items []record.Item, listed []wire.ListedRecord, request *wire.Reconcile) (isNeeded, isMissing []bool) {
	indexes := make(map[[8]byte]int, len(listed))
	for i := range listed {
		indexes[listed[i].Fingerprint] = i
	}
	isNeeded, isMissing = make([]bool, len(items)), slices.Repeat([]bool{true}, len(listed))
	for i := range items {
		ours := newListedRecord(&items[i], request.Salt, request.Cutoff)
		index, isListed := indexes[ours.Fingerprint]
		if isNeeded[i] = !isListed || listed[index].Lifetime < ours.Lifetime; isListed {
			isMissing[index] = ours.Lifetime < listed[index].Lifetime
		}
	}
	return isNeeded, isMissing
}

func newListedRecord(item *record.Item, salt uint64, cutoff int64) wire.ListedRecord {
	return wire.ListedRecord{Fingerprint: item.ComputeFingerprint(salt), Lifetime: item.Expiry - cutoff}
}
