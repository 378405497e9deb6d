package readpath

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// Audit tells provider under which keys it has a claim that is unexpired, not withdrawn and not dormant. It reads only the index.
func (h *ReadHandler) Audit(provider identity.PeerID, request *wire.Audit, send func(wire.Message)) {
	if send = replica.Admit(&h.ReadLoad, 1, maxReadLoad, send); send == nil {
		return
	}
	isHeld, deadlines, now := make([]bool, len(request.Offsets)), h.NewDeadlines(), h.Router.Now().UnixMilli()
	var err error
	h.Router.Offload(func() {
		for index := 0; index < len(isHeld) && err == nil; index++ {
			offset := request.Offsets[index]
			err = h.Records.ScanProviderIndex(provider, offset, offset, func(entry *store.IndexEntry) bool {
				isHeld[index] = entry.Expiry > now && !entry.IsWithdrawn && !deadlines.HasPassed(record.GetFirstPosition(offset), 0)
				return !isHeld[index]
			})
		}
	}, func() {
		if err != nil {
			send(h.NewStoreFailure(err))
			return
		}
		var prefix keyspace.Prefix
		if len(request.Offsets) > 0 {
			prefix = keyspace.NewPrefix(record.GetFirstPosition(request.Offsets[0]), 64)
		}
		send(&wire.AuditReply{Context: h.NewReplyContext(&request.Context, prefix), Held: wire.PackBits(isHeld)})
	})
}
