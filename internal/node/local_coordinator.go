package node

import (
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// localCoordinatorHost passes calls for a process's own coordinator to handler, so that
// its API accepts commands even if the coordinator's listed address is wrong.
type localCoordinatorHost struct {
	host.Host
	id      identity.PeerID
	handler host.Handler
}

// Call implements host.Host.
func (h *localCoordinatorHost) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if to.ID != h.id {
		return h.Host.Call(to, request, options, done)
	}
	var reply wire.Message
	err := host.ErrTimeout
	timer := host.NewTimer(h.Host, func() { done(reply, err) })
	timer.Schedule(options.Timeout)
	h.handler.HandleRequest(host.Caller{ID: h.id}, request, func(message wire.Message) {
		// The caller reads the reply outside the loop, so it gets a copy.
		reply, err = wire.Decode(wire.Encode(message))
		if failure, isFailure := reply.(*wire.Failure); isFailure {
			reply, err = nil, failure
		}
		timer.Expedite()
	})
	return timer.Stop
}
