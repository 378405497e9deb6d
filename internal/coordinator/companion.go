package coordinator

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// handleRenewals decides the lease of request and that of its companion
// separately, and replies when both are decided.
func (c *Coordinator) handleRenewals(id identity.PeerID, request *wire.Renew, reply func(wire.Message)) {
	if request.Companion == nil {
		c.handleRenew(id, request, reply)
		return
	}
	first := *request
	first.Companion = nil
	second := first
	second.Disk, second.ViewEpoch, second.Report = request.Companion.Disk, request.Companion.ViewEpoch, nil
	var replies [2]wire.Message
	for index, renewal := range []*wire.Renew{&first, &second} {
		c.handleRenew(id, renewal, func(message wire.Message) {
			if replies[index] = message; replies[1-index] == nil {
				return
			}
			if grant, isGrant := replies[0].(*wire.Grant); isGrant {
				combined := *grant
				combined.Companion, _ = replies[1].(*wire.Grant)
				replies[0] = &combined
			}
			reply(replies[0])
		})
	}
}
