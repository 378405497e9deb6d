package simulation

import (
	"net/netip"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// Seal implements host.Host. The probe sees a relayed call as if it were direct.
func (h *linkedHost) Seal(to identity.Endpoint, request wire.Message, options host.CallOptions) ([]byte, func([]byte) (wire.Message, error), error) {
	if server := h.world.addresses[to.Address]; server != nil {
		h.observe(server, request, wire.Encode(request))
	}
	return h.Host.Seal(to, request, options)
}

// ServeSealed implements host.Host.
func (h *linkedHost) ServeSealed(origin netip.AddrPort, sealed []byte, reply func([]byte)) {
	var envelope virtual.Envelope
	if codec.Decode(sealed, &envelope) != nil {
		h.post(func() { reply(nil) })
		return
	}
	request := transport.NewLocalRequest(identity.Endpoint{ID: envelope.Caller, Address: origin}, envelope.Payload, envelope.Timeout, func(payload []byte) {
		h.post(func() { reply(codec.Encode(&virtual.Envelope{Payload: payload})) })
	})
	request.IsLocal, request.IsRelayed = false, true
	h.AfterFunc(0, func() { h.serve(h.world.addresses[origin], request) })
}

// Seal implements host.Host.
func (p *process) Seal(to identity.Endpoint, request wire.Message, options host.CallOptions) ([]byte, func([]byte) (wire.Message, error), error) {
	return p.linked.Seal(to, request, options)
}

// ServeSealed implements host.Host.
func (p *process) ServeSealed(origin netip.AddrPort, sealed []byte, reply func([]byte)) {
	p.linked.charge(storeAccessTime) // a real loop opens the seal on a worker
	p.linked.ServeSealed(origin, sealed, reply)
}
