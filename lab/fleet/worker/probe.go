package worker

import (
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// probeHandler shows the requests and replies of one node to the worker's probe.
type probeHandler struct {
	service *Service
	node    world.NodeID
	inner   host.Handler
}

// HandleRequest implements host.Handler.
func (h *probeHandler) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	from := h.service.network.FindSender(caller.Address)
	h.observe(world.Observation{From: from, To: h.node, Sender: caller.ID, Message: request})
	h.inner.HandleRequest(caller, request, func(reply wire.Message) {
		h.observe(world.Observation{From: h.node, To: from, Message: reply})
		send(reply)
	})
}

func (h *probeHandler) observe(observation world.Observation) {
	observation.Time = time.Now()
	h.service.probe.Observe(observation)
}
