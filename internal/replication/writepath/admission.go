package writepath

import (
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxQueuedLoad is about 8 MB of Stores.
const maxQueuedLoad = 4 * maxWriteLoad

// reserveForIntent reports whether the Stores that follow request need no Reserve. Without an Admission they would not wait for their turn.
func (h *WriteHandler) reserveForIntent(provider identity.PeerID, request *wire.Intent) bool {
	load, now := requestLoad+len(request.Fingerprints), h.Router.Uptime()
	if request.Admission == nil {
		return !h.Reservations.IsContended(now) && h.Reservations.Reserve(provider, 0, load, 0, now) == 0
	}
	return h.Reservations.ReserveQueue(provider, load, request.Admission.GetAge(), now)
}

// queueStore repeats the Reserve that the Admission of request stands for. A timer in the server costs far less than the caller's requests would.
func (h *WriteHandler) queueStore(caller host.Caller, request *wire.Store, reply func(wire.Message)) {
	load, arrivalTime := requestLoad+len(request.Batch.Entries), h.Router.Uptime()
	memoryLoad := load + len(request.Batch.Leases)
	if request.Credential != nil {
		memoryLoad += len(request.Credential.Members)
	}
	if reply = replica.Admit(&h.queuedLoad, memoryLoad, maxQueuedLoad, reply); reply == nil {
		return
	}
	var reserve func()
	reserve = func() {
		now := h.Router.Uptime()
		queueTime := now - arrivalTime
		switch retryDelay, isRefused := h.Reservations.ReserveQueued(caller.ID, load, request.Admission.GetAge()+queueTime, queueTime, now); {
		case isRefused:
			reply(wire.NewFailure(wire.FailureBusy, "the server has no room for a write within %v", flow.MaxQueueTime))
		case retryDelay > 0:
			h.Router.AfterFunc(retryDelay, reserve)
		default:
			admitted := *request
			admitted.Admission = nil
			h.Store(caller, &admitted, func(message wire.Message) {
				if stored, isStored := message.(*wire.StoreReply); isStored {
					stored.HoldMilliseconds += uint32(queueTime.Milliseconds())
				}
				reply(message)
			})
		}
	}
	reserve()
}
