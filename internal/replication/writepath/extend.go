package writepath

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// extendLoad is the load of an Extend's index scan, in written records.
const extendLoad = 256

// Extend stores a provider's leases, and describes its entries that they cover.
func (h *WriteHandler) Extend(caller host.Caller, request *wire.Extend, send func(wire.Message)) {
	if !IsProviderOf(caller.ID, request.Leases) {
		send(wire.NewFailure(wire.FailureForbidden, "only the provider may extend its records"))
		return
	}
	if failure := h.checkUnexpired(request.Leases); failure != nil {
		send(failure)
		return
	}
	if send = replica.Admit(&h.RenewalLoad, extendLoad+len(request.Leases), maxWriteLoad, send); send == nil {
		return
	}
	extend := func() { h.extendLeases(caller, request, send) }
	h.checkListing(send, extend, extend)
}

// renewAndRefuse answers a Store of which the server may take only the leases. A provider
// renews that way when it retries or repeats the announce of a few ids.
func (h *WriteHandler) renewAndRefuse(provider identity.PeerID, leases []*record.Lease, send func(wire.Message)) {
	validator := h.newValidator()
	var err error
	h.Router.Offload(func() { _, err = h.storeLeases(provider, validator, &wire.Extend{Leases: leases}) }, func() {
		if err != nil {
			send(h.NewStoreFailure(err))
		} else {
			send(h.newListingFailure())
		}
	})
}

func (h *WriteHandler) extendLeases(caller host.Caller, request *wire.Extend, send func(wire.Message)) {
	v, snapshot, validator := h.Member.GetView(), h.Member.NewSnapshot(), h.newValidator()
	reply, hiddenKeys, deadlines := &wire.ExtendReply{}, h.GetHiddenSuperset(), h.NewDeadlines()
	var renewed []keyspace.Position
	var err error
	h.Router.Offload(func() {
		if len(request.Leases) == 0 {
			reply.StoredLeases = &wire.LeaseList{}
			*reply.StoredLeases, err = h.Records.ListLongestLeases(caller.ID, wire.MaxStoredLeaseCount)
			return
		}
		// The leases come first, so that no entry expires after it was counted.
		var isStored bool
		if isStored, err = h.storeLeases(caller.ID, validator, request); isStored && v != nil {
			err = h.describeEntries(caller.ID, request, v, snapshot.GetWritableKeys(), deadlines, reply, func(position keyspace.Position) {
				if hiddenKeys.Contains(position) {
					renewed = append(renewed, position)
				}
			})
		}
	}, func() {
		if err != nil {
			send(h.NewStoreFailure(err))
			return
		}
		for _, position := range renewed {
			h.RevealWrite(position, request.Context.ViewEpoch)
		}
		if reply.HasShortDeadline {
			h.OnShortDeadline()
		}
		var first keyspace.Position
		copy(first[:], request.Bounds.Lower)
		reply.Context = h.NewReplyContext(&request.Context, keyspace.NewPrefix(first, keyspace.BitCount))
		if len(reply.Withdrawals) < wire.MaxWithdrawalCount {
			reply.Receipt = h.Member.NewReceipt(snapshot, request.Context.ViewEpoch)
		}
		send(reply)
	})
}

// storeLeases stores no renewal for a provider without entries in the request's bounds. It stores
// every withdrawal, since a slow announce, a repair or a conversion may bring the entry later. It blocks.
func (h *WriteHandler) storeLeases(provider identity.PeerID, validator record.Validator, request *wire.Extend) (isStored bool, err error) {
	hasEntries := false
	first, last := request.Bounds.GetOffsets()
	if err := h.Records.ScanProviderIndex(provider, first, last, func(*store.IndexEntry) bool { hasEntries = true; return false }); err != nil ||
		!hasEntries && !slices.ContainsFunc(request.Leases, isWithdrawal) {
		return false, err
	}
	// A lease from before a fall of the lifetime may exceed the limit, and only one of the same expiry replaces its addresses.
	if slices.ContainsFunc(request.Leases, func(lease *record.Lease) bool { return lease.GetExpiryTime().After(validator.MaxExpiry) }) {
		stored, err := h.Records.ListLongestLeases(provider, wire.MaxStoredLeaseCount)
		if err != nil {
			return false, err
		}
		for _, lease := range stored {
			if lease.GetExpiryTime().After(validator.MaxExpiry) {
				validator.MaxExpiry = lease.GetExpiryTime()
			}
		}
	}
	if err := validator.ValidateLeases(request.Leases); err != nil {
		return false, wire.NewFailure(wire.FailureInvalid, "%v", err)
	}
	err = h.PutRecords(provider, nil, request.Leases)
	return err == nil, err
}

// describeEntries fills the cells, withdrawals and remaining claims of reply. It passes the first position
// of the offset of each entry that the cells count to visit. It reads the provider's index and leases, and blocks.
func (h *WriteHandler) describeEntries(provider identity.PeerID, request *wire.Extend, v *view.View, keys keyspace.Set, deadlines replica.Deadlines, reply *wire.ExtendReply, visit func(keyspace.Position)) error {
	finder, leases := view.NewCellFinder(v), record.NewLeaseIndex(request.Leases)
	var digests []wire.CellDigest
	entries := extendedEntries{search: request.Search}
	first, last := request.Bounds.GetOffsets()
	err := h.Records.ScanProviderIndex(provider, first, last, func(entry *store.IndexEntry) bool {
		position, claim := record.GetFirstPosition(entry.Offset), record.ClaimID{Provider: provider, Serial: entry.Serial}
		lease := leases.Find(claim)
		if entries.add(entry, claim, lease); lease == nil || !keys.Contains(position) {
			return true
		}
		if !lease.IsWithdrawal && !entry.IsWithdrawn && deadlines.IsShort(position, lease.Expiry) {
			reply.HasShortDeadline = true
			return true
		}
		visit(position)
		index := finder.Find(&position)
		if index == len(digests) {
			digests = append(digests, wire.CellDigest{Cell: finder.Cells[index].ID})
		}
		digests[index].Add(position, claim.Serial)
		return true
	})
	if reply.Cells = slices.Clip(digests[:min(len(digests), wire.MaxCellCount)]); err == nil {
		reply.Withdrawals, err = h.findWithdrawals(entries.overridden)
	}
	if err == nil {
		reply.RemainingClaims, err = h.listRemainingClaims(entries.sharedKeys)
	}
	if err == nil {
		reply.Found, err = h.readFoundClaims(entries.found)
	}
	return err
}
