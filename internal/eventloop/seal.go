package eventloop

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// Seal implements host.Host.
func (l *Loop) Seal(to identity.Endpoint, request wire.Message, options host.CallOptions) ([]byte, func([]byte) (wire.Message, error), error) {
	sealed, open, err := l.selectTransport(to.Address).Seal(to, wire.Encode(request), NewCallOptions(request, options))
	return sealed, func(sealedReply []byte) (wire.Message, error) {
		switch payload, err := open(slices.Clone(sealedReply)); {
		case errors.Is(err, transport.ErrSealAgain):
			return nil, host.ErrSealAgain
		case err != nil:
			return nil, host.ErrNotAuthentic
		default:
			return DecodeReply(payload, nil)
		}
	}, err
}

// ServeSealed implements host.Host. The request enters the lane of its own class.
func (l *Loop) ServeSealed(origin netip.AddrPort, sealed []byte, reply func([]byte)) {
	id := l.applyPriority(laneRelay)
	l.Offload(func() {
		l.inbound.ServeSealed(origin, slices.Clone(sealed), func(sealedReply []byte) {
			l.enqueueCallback(id, func() { reply(sealedReply) }, false)
		})
	}, func() {})
}
