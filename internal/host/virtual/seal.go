package virtual

import (
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// Envelope is a sealed message in virtual time, where nothing is encrypted.
type Envelope struct {
	// Caller is zero unless the request is authenticated.
	Caller  identity.PeerID
	Timeout time.Duration
	Payload []byte
}

// Code implements codec.Value. The padding gives it about the size of a real seal.
func (e *Envelope) Code(c *codec.Codec) {
	e.Caller.Code(c)
	codec.Uint(c, &e.Timeout)
	codec.Bytes(c, &e.Payload, 1<<22)
	c.Fixed(make([]byte, 24))
}

func openMessage(sealed []byte) (envelope Envelope, message wire.Message, err error) {
	if err = codec.Decode(sealed, &envelope); err == nil {
		message, err = wire.Decode(envelope.Payload)
	}
	return envelope, message, err
}

// Seal implements host.Host. Network.Observe sees the request, and the reply when it is opened.
func (h *Host) Seal(to identity.Endpoint, request wire.Message, options host.CallOptions) ([]byte, func([]byte) (wire.Message, error), error) {
	h.network.observeCall(request, options)
	envelope, observe := Envelope{Timeout: max(options.Timeout, 0), Payload: wire.Encode(request)}, h.network.Observe
	if wire.IsAuthenticated(request) {
		envelope.Caller = h.endpoint.ID
	}
	if observe != nil {
		observe(h.endpoint, to, request, envelope.Payload)
	}
	return codec.Encode(&envelope), func(sealedReply []byte) (wire.Message, error) {
		envelope, reply, err := openMessage(sealedReply)
		if err != nil {
			return nil, host.ErrNotAuthentic
		}
		if observe != nil {
			observe(to, h.endpoint, reply, envelope.Payload)
		}
		if failure, isFailure := reply.(*wire.Failure); isFailure {
			return nil, failure
		}
		return reply, nil
	}, nil
}

// ServeSealed implements host.Host.
func (h *Host) ServeSealed(origin netip.AddrPort, sealed []byte, reply func([]byte)) {
	h.AfterFunc(0, func() {
		envelope, request, err := openMessage(sealed)
		if err != nil {
			reply(nil)
			return
		}
		h.handler.HandleRequest(host.Caller{ID: envelope.Caller, Address: origin, IsRelayed: true}, request, func(message wire.Message) {
			reply(codec.Encode(&Envelope{Payload: wire.Encode(message)}))
		})
	})
}
