package writepath

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// IsProviderOf reports whether id is the provider of all leases.
func IsProviderOf(id identity.PeerID, leases []*record.Lease) bool {
	return !slices.ContainsFunc(leases, func(lease *record.Lease) bool { return lease.Provider != id })
}

// newKeyQuotaFailure lists the records whose keys are full, each with a claim that the provider may renew instead. It blocks.
func (h *WriteHandler) newKeyQuotaFailure(full *store.KeyQuotaError, records []record.Record) *wire.Failure {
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

// findEarliestRecord returns the live record of provider at position that expires first, or nil. It blocks.
func (h *WriteHandler) findEarliestRecord(position keyspace.Position, provider identity.PeerID) (earliest *record.Record) {
	if err := h.scanLiveRecords(position, provider, func(r *record.Record) {
		if earliest == nil || r.Lease.Expiry < earliest.Lease.Expiry {
			earliest = r
		}
	}); err != nil {
		return nil
	}
	return earliest
}

// Reserve admits a provider's Stores. Other requests need no admission.
func (h *WriteHandler) Reserve(caller host.Caller, request *wire.Reserve) *wire.ReserveReply {
	reply := &wire.ReserveReply{Context: h.Router.Directory.NewContext(h.Version, nil, &request.Context), HoldMilliseconds: uint32(caller.QueueDelay.Milliseconds())}
	if request.EntryCount > 0 {
		load, age := requestLoad+int(request.EntryCount), time.Duration(request.AgeMilliseconds)*time.Millisecond
		reserve := h.Reservations.Reserve
		if request.IsBlocking {
			reserve = h.Reservations.ReserveBlocking
		}
		reply.RetryMilliseconds = uint16(reserve(caller.ID, request.ID, load, age, h.Router.Uptime()).Milliseconds())
	}
	return reply
}

// Store makes all records of a provider's request durable that have a future deadline, or none
// of them. Of a member's request it keeps the valid ones, even if it refuses the others.
func (h *WriteHandler) Store(caller host.Caller, request *wire.Store, reply func(wire.Message)) {
	if request.Admission != nil {
		h.queueStore(caller, request, reply)
		return
	}
	// The wait for a group is no backlog.
	beginWrite := sync.OnceValue(func() (finish func(time.Duration)) {
		return h.Reservations.BeginWrite(caller.ID, requestLoad+len(request.Batch.Entries), caller.QueueDelay, h.Router.Uptime())
	})
	arrivalTime := h.Router.Uptime() - caller.QueueDelay
	send := func(message wire.Message) {
		beginWrite()(h.Router.Uptime())
		if stored, isStored := message.(*wire.StoreReply); isStored {
			stored.HoldMilliseconds = uint32((h.Router.Uptime() - arrivalTime).Milliseconds())
			if pressure := h.Reservations.GetPressure(h.Router.Uptime()); pressure != flow.PressureNone {
				stored.Pressure = &wire.Pressure{IsFull: pressure == flow.PressureFull, Pause: h.Budget.GetPause()}
			}
		}
		reply(message)
	}
	isProvider := IsProviderOf(caller.ID, request.Batch.Leases)
	if !isProvider && !h.IsMember(caller.ID, request.Credential) {
		send(wire.NewFailure(wire.FailureForbidden, "only the provider or a member server may write a record"))
		return
	}
	if send = replica.Admit(&h.WriteLoad, requestLoad+len(request.Batch.Entries)+len(request.Batch.Leases), maxWriteLoad, send); send == nil {
		return
	}
	write := func() { h.storeBatch(caller, request, isProvider, func() { beginWrite() }, send) }
	if isProvider && len(request.Batch.Entries) > 0 {
		h.checkListing(send, write, func() { h.renewAndRefuse(caller.ID, request.Batch.Leases, send) })
	} else {
		write()
	}
}

func (h *WriteHandler) storeBatch(caller host.Caller, request *wire.Store, isProvider bool, onStart func(), send func(wire.Message)) {
	if isProvider {
		h.NoteBulkWork(len(request.Batch.Entries))
		h.addToBulkLoad(len(request.Batch.Entries))
	}
	snapshot, validator := h.Member.NewSnapshot(), h.newValidator()
	writer, copyValidator := caller.ID, replica.CopyValidator{}
	if !isProvider {
		writer, copyValidator = store.RepairWriter, h.NewCopyValidator()
	}
	deadlines := h.NewDeadlines()
	var records []record.Record
	var shortIndexes []int
	var withdrawals wire.Withdrawals
	var defect, err error
	write := &pendingWrite{Write: store.Write{Writer: writer}, isBulk: !isProvider || len(request.Batch.Entries) >= minBulkEntryCount, start: onStart}
	write.prepare = func(deferred *record.SignatureBatch) {
		if !isProvider {
			records, defect = copyValidator.ValidateCopies(request.Batch)
			write.Records = records
			return
		}
		validator.Deferred, write.Records = deferred, nil
		if records, defect = h.sampler.validate(validator, h.Self, caller.ID, request.Batch); defect == nil {
			write.Records = selectTimelyRecords(records, deadlines)
		}
	}
	write.finish = func() {
		if err = write.Err; err == nil && !isProvider {
			err = h.SettleConflicts(records, validator)
		}
		if err == nil && defect != nil {
			err = wire.NewFailure(wire.FailureInvalid, "%v", defect)
		}
		if err == nil {
			shortIndexes = listShortIndexes(records, deadlines)
			withdrawals, err = h.findWithdrawals(h.Records.ListDoubtfulClaims(records))
		}
		if full, isKeyQuota := errors.AsType[*store.KeyQuotaError](err); isKeyQuota {
			err = h.newKeyQuotaFailure(full, records)
		}
	}
	write.done = func() {
		if err != nil {
			send(h.NewStoreFailure(err))
			return
		}
		stored := h.newStoreReply(&request.Context, snapshot, records)
		if stored.Withdrawals, stored.ShortIndexes = withdrawals, shortIndexes; len(shortIndexes) > 0 {
			h.OnShortDeadline()
		}
		// The entries stay, since a later lease may cover those of a long transfer.
		if isProvider && h.checkUnexpired(request.Batch.Leases) != nil {
			stored.Receipt = wire.Receipt{}
		}
		send(stored)
	}
	if isProvider {
		h.joinGroup(write, request, requestLoad+len(request.Batch.Entries), caller.Address)
	} else {
		h.runWrites(write)
	}
}

// newStoreReply answers a request whose records became durable after snapshot.
func (h *WriteHandler) newStoreReply(request *wire.Context, snapshot membership.Snapshot, records []record.Record) *wire.StoreReply {
	reply := &wire.StoreReply{Context: h.NewReplyContext(request, getEnclosingPrefix(records))}
	for i := range records {
		h.RevealWrite(records[i].Position, request.ViewEpoch)
	}
	if slices.ContainsFunc(records, func(r record.Record) bool { return !snapshot.GetWritableKeys().Contains(r.Position) }) {
		h.rebalancer.ScheduleHandoff(h.Router.Network.MembershipLease)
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

const (
	// maxWriteLoad is in records, and a request counts as requestLoad more.
	maxWriteLoad = 16 << 10
	requestLoad  = 32
	// minBulkEntryCount is the entries from which a provider's write is background work. Smaller ones mostly wait for an fsync.
	minBulkEntryCount = 16
)
