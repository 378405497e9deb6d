package replication

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// isMember reports whether coordinators have listed id in this keyspace.
func (h *Holder) isMember(id identity.PeerID, credential *view.View) bool {
	if v := h.Member.GetView(); v != nil && v.FindMember(id) != nil {
		return true
	}
	credential = h.Router.Directory.AddView(credential)
	return credential != nil && credential.Keyspace == h.version && credential.FindMember(id) != nil
}

// IsProviderOf reports whether id is the provider of all leases.
func IsProviderOf(id identity.PeerID, leases []*record.Lease) bool {
	return !slices.ContainsFunc(leases, func(lease *record.Lease) bool { return lease.Provider != id })
}

func (h *Holder) newStoreFailure(err error) *wire.Failure {
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure {
		return failure
	}
	if h.noteFailedWrite(err); errors.Is(err, store.ErrQuota) {
		return wire.NewFailure(wire.FailureQuota, "%v", err)
	}
	h.Logger.Error("the record store failed", "keyspace", h.version, "error", err)
	return wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", h.version)
}

// IsFull reports whether the store has 99% of MaxEntries, or no room for the leases
// of announces. Batches seldom fill the rest.
func (h *Holder) IsFull() bool {
	limit := h.Records.GetQuota().MaxEntries
	return limit > 0 && h.Records.GetCount() >= limit-limit/100 || h.Records.IsLeaseQuotaFull()
}

// DescribeWriteError returns why the store has refused a write within a repair interval, or "".
func (h *Holder) DescribeWriteError() string {
	return h.writeError.Describe(h.Router, h.Router.Network.RepairInterval)
}

// newKeyQuotaFailure lists the records whose keys are full, each with a claim that the provider may renew instead. It blocks.
func (h *Holder) newKeyQuotaFailure(full *store.KeyQuotaError, records []record.Record) *wire.Failure {
	failure := wire.NewFailure(wire.FailureKeyQuota, "%v", full)
	failure.StoredClaims = &wire.StoredClaimList{}
	for index := range records {
		if _, isFull := slices.BinarySearchFunc(full.Positions, records[index].Position, keyspace.Position.Compare); isFull {
			failure.EntryIndexes = append(failure.EntryIndexes, index)
			if stored := h.findEarliestRecord(records[index].Position, records[index].Entry.Claim.Provider); stored != nil {
				claim := &stored.Entry.Claim
				*failure.StoredClaims = append(*failure.StoredClaims, wire.StoredClaim{EntryIndex: index, Serial: claim.Serial, Signature: claim.Signature, Expiry: stored.Lease.Expiry})
			}
		}
	}
	return failure
}

// findEarliestRecord returns the record of provider at position that expires first, or nil. It blocks.
func (h *Holder) findEarliestRecord(position keyspace.Position, provider identity.PeerID) (earliest *record.Record) {
	lower, upper := record.NewID(position, record.ClaimID{Provider: provider}), record.NewID(position, record.ClaimID{Provider: provider, Serial: math.MaxUint64})
	if err := h.Records.Scan(record.Range{Lower: lower[:], Upper: upper[:]}, 0, func(r *record.Record) bool {
		if earliest == nil || r.Lease.Expiry < earliest.Lease.Expiry {
			earliest = r
		}
		return true
	}); err != nil {
		return nil
	}
	return earliest
}

// Reserve admits a provider's Stores. Other requests need no admission.
func (h *Holder) Reserve(caller host.Caller, request *wire.Reserve) *wire.ReserveReply {
	reply := &wire.ReserveReply{Context: h.Router.Directory.NewContext(h.version, nil, &request.Context)}
	if request.EntryCount > 0 {
		load, age := requestLoad+int(request.EntryCount), time.Duration(request.AgeMilliseconds)*time.Millisecond
		reply.RetryMilliseconds = uint16(h.reservations.Reserve(caller.ID, request.ID, load, age, h.Router.Uptime()).Milliseconds())
	}
	return reply
}

// Store makes all records of a provider's request durable, or none of them. Of a
// member's request it keeps the valid ones, even if it refuses the others.
func (h *Holder) Store(caller host.Caller, request *wire.Store, reply func(wire.Message)) {
	finishWrite := h.reservations.BeginWrite(caller.ID, requestLoad+len(request.Batch.Entries), caller.QueueDelay, h.Router.Uptime())
	send := func(message wire.Message) {
		finishWrite(h.Router.Uptime())
		if stored, isStored := message.(*wire.StoreReply); isStored {
			if pressure := h.reservations.GetPressure(h.Router.Uptime()); pressure != flow.PressureNone {
				stored.Pressure = &wire.Pressure{IsFull: pressure == flow.PressureFull}
			}
		}
		reply(message)
	}
	isProvider := IsProviderOf(caller.ID, request.Batch.Leases)
	if !isProvider && !h.isMember(caller.ID, request.Credential) {
		send(wire.NewFailure(wire.FailureForbidden, "only the provider or a member server may write a record"))
		return
	}
	if send = Admit(&h.writeLoad, requestLoad+len(request.Batch.Entries)+len(request.Batch.Leases), maxWriteLoad, send); send == nil {
		return
	}
	write := func() { h.storeBatch(caller, request, isProvider, send) }
	if isProvider && len(request.Batch.Entries) > 0 {
		h.checkListing(send, write, func() { h.renewAndRefuse(caller.ID, request.Batch.Leases, send) })
	} else {
		write()
	}
}

func (h *Holder) storeBatch(caller host.Caller, request *wire.Store, isProvider bool, send func(wire.Message)) {
	if isProvider {
		h.noteBulkWork(len(request.Batch.Entries))
	}
	snapshot, validator := h.Member.NewSnapshot(), NewValidator(h.Router, h.Scheme)
	writer, validate := caller.ID, validator.Validate
	if !isProvider {
		writer, validate = store.RepairWriter, h.newCopyValidator().validateCopies
	}
	var records []record.Record
	var err error
	h.Router.Offload(func() {
		var defect error
		if records, defect = validate(request.Batch); len(records) > 0 && (defect == nil || !isProvider) {
			_, err = h.Records.Put(writer, records, nil)
		}
		if err == nil && defect != nil {
			err = wire.NewFailure(wire.FailureInvalid, "%v", defect)
		}
		if full, isKeyQuota := errors.AsType[*store.KeyQuotaError](err); isKeyQuota {
			err = h.newKeyQuotaFailure(full, records)
		}
	}, func() {
		if err != nil {
			send(h.newStoreFailure(err))
			return
		}
		stored := h.newStoreReply(&request.Context, snapshot, records)
		// The entries stay, since a later lease may cover those of a long transfer.
		if isProvider && h.checkUnexpired(request.Batch.Leases) != nil {
			stored.Receipt = wire.Receipt{}
		}
		send(stored)
	})
}

// newStoreReply answers a request whose records became durable after snapshot.
func (h *Holder) newStoreReply(request *wire.Context, snapshot membership.Snapshot, records []record.Record) *wire.StoreReply {
	reply := &wire.StoreReply{Context: h.NewReplyContext(request, getEnclosingPrefix(records))}
	for i := range records {
		h.revealWrite(records[i].Position, request.ViewEpoch)
	}
	if slices.ContainsFunc(records, func(r record.Record) bool { return !snapshot.GetWritableKeys().Contains(r.Position) }) {
		h.handoff.timer.Schedule(h.Router.Network.MembershipLease)
	} else {
		reply.Receipt = h.Member.NewReceipt(snapshot, request.ViewEpoch)
	}
	return reply
}

func getEnclosingPrefix(records []record.Record) (prefix keyspace.Prefix) {
	if len(records) > 0 {
		length := keyspace.BitCount
		for i := range records {
			length = min(length, records[0].Position.CountCommonBits(&records[i].Position))
		}
		prefix = keyspace.NewPrefix(records[0].Position, length)
	}
	return prefix
}
