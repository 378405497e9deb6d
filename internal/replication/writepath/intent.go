package writepath

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxAnonymousLoad is 64 requests. A provider that it refuses repeats its intent with authentication.
const maxAnonymousLoad = 64 * requestLoad

// Intent syncs filter entries for those of the request's keys of which the server is a replica. It needs
// no listing check, because an entry without a claim only denies readers the filter's proof of absence.
func (h *WriteHandler) Intent(caller host.Caller, request *wire.Intent, send func(wire.Message)) {
	isMember := h.IsMember(caller.ID, request.Credential)
	switch {
	case len(request.Fingerprints) == 0 || request.IsAnonymous && len(request.Fingerprints) > wire.MaxAnonymousIntentCount:
		send(wire.NewFailure(wire.FailureInvalid, "the intent has %d fingerprints, expected at least 1, and at most %d if it is anonymous", len(request.Fingerprints), wire.MaxAnonymousIntentCount))
		return
	case request.IsConfirmed && !isMember:
		send(wire.NewFailure(wire.FailureForbidden, "only a member server may confirm an intent"))
		return
	}
	load, maxLoad, write := &h.WriteLoad, maxWriteLoad, &pendingWrite{}
	switch {
	case request.IsAnonymous: // its address may be forged, so it must not keep other writes out
		load, maxLoad = &h.anonymousLoad, maxAnonymousLoad
	case isMember: // neither new records nor reads may hold up a refresh
		load = &h.RenewalLoad
	default:
		write.isBulk = len(request.Fingerprints) >= minBulkEntryCount
	}
	cost := requestLoad + len(request.Fingerprints)/wire.IntentKeysPerRecord
	if send = replica.Admit(load, cost, maxLoad, send); send == nil {
		return
	}
	snapshot, ownKeys, expiry := h.Member.NewSnapshot(), h.Member.GetKeys(), min(request.Expiry, h.Router.GetMaxDeadline())
	isCountable, deadlines, reply := expiry == request.Expiry, h.NewDeadlines(), &wire.IntentReply{}
	write.prepare = func(*record.SignatureBatch) {
		write.FilterEntries = make([]keyfilter.Entry, 0, len(request.Fingerprints))
		for _, fingerprint := range request.Fingerprints {
			// Keys with one fingerprint can have different replicas if two node ids share its length.
			prefix, entry := fingerprint.GetPrefix(), keyfilter.Entry{Fingerprint: fingerprint, Expiry: expiry}
			_, isWritable := snapshot.GetWritableKeys().Classify(prefix)
			if isCountable = isCountable && isWritable; request.IsConfirmed {
				entry.Deadline = expiry
			}
			if isOwn, _ := ownKeys.Classify(prefix); isOwn {
				write.FilterEntries = append(write.FilterEntries, entry)
			}
		}
	}
	write.finish = func() { // the write has left their part of the filter in the processor's caches
		reply.HasDeadline = slices.ContainsFunc(write.FilterEntries, func(entry keyfilter.Entry) bool {
			return !deadlines.HasPassed(entry.Fingerprint.GetFirstPosition(), 0)
		})
	}
	write.done = func() {
		if write.Err != nil {
			send(h.NewStoreFailure(write.Err))
			return
		}
		// A restart withholds filter coverage only from the saved view on.
		h.Member.SaveView(func() {
			first := slices.Min(request.Fingerprints).GetFirstPosition()
			reply.Context = h.NewReplyContext(&request.Context, keyspace.NewPrefix(first, keyfilter.BitCount))
			if isCountable {
				reply.Receipt = h.Member.NewIntentReceipt(snapshot, request.Context.ViewEpoch)
			}
			reply.IsGranted = request.NeedsGrant && !request.IsAnonymous && h.reserveForIntent(caller.ID, request)
			send(reply)
		})
	}
	if isMember {
		h.runWrites(write)
	} else {
		h.joinGroup(write, request, cost, caller.Address)
	}
}
