package relay

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxForwardTimeout bounds how long a caller can make a relay hold a request.
	maxForwardTimeout = time.Minute
	// minForwardTimeoutDivisor gives the share of a request timeout below which a timeout says nothing about the target.
	minForwardTimeoutDivisor = 5
	// The limits of a load leave room in the host's queue for the other one.
	maxPendingCount = 4096
	maxPendingBytes = 6 << 20
)

type usage struct{ count, size int }

// load is the sealed requests that await their reply here.
type load struct {
	usage
	callers map[netip.AddrPort]usage
}

func (l *load) add(caller netip.AddrPort, count, size int) {
	if l.callers == nil {
		l.callers = map[netip.AddrPort]usage{}
	}
	own := l.callers[caller]
	l.count, l.size = l.count+count, l.size+size
	if l.callers[caller] = (usage{own.count + count, own.size + size}); own.count+count == 0 {
		delete(l.callers, caller)
	}
}

// reserve returns reply with the release of the capacity, or refuses the request and
// returns nil. A caller gets no more once it holds as much as is free.
func (l *load) reserve(caller netip.AddrPort, size int, reply func(wire.Message)) func(wire.Message) {
	if own := l.callers[caller]; l.count+own.count >= maxPendingCount || l.size+own.size+size > maxPendingBytes {
		reply(wire.NewFailure(wire.FailureBusy, "%d relayed requests of %d bytes are pending", l.count, l.size))
		return nil
	}
	l.add(caller, 1, size)
	return func(message wire.Message) {
		l.add(caller, -1, -size)
		reply(message)
	}
}

// ServeRequest is host.Handler for the messages of relaying. It returns false for any other request.
func (h *Host) ServeRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) bool {
	if wire.GetClass(request) != wire.ClassRelay {
		return false
	}
	if _, isPing := request.(*wire.Ping); isPing {
		reply(&wire.Empty{})
		return true
	}
	if caller.IsRelayed {
		reply(wire.NewFailure(wire.FailureForbidden, "%T cannot be relayed", request))
		return true
	}
	switch request := request.(type) {
	case *wire.Relay:
		h.forwardRequest(caller, request, reply)
	case *wire.Relayed:
		h.acceptRequest(caller, request, reply)
	case *wire.DialBack:
		h.dialBack(caller, request, reply)
	default:
		return false
	}
	return true
}

// forwardRequest makes one direct attempt. Only the caller retries.
func (h *Host) forwardRequest(caller host.Caller, request *wire.Relay, reply func(wire.Message)) {
	target, inner, pending := request.Target, h.Host, &h.load
	if h.isCoordinator(target.ID) {
		inner, pending = host.Prioritize(inner), &h.controlLoad
	}
	switch r, hasRoute := h.routes.Peek(target); {
	case target.ID == h.self || !h.isListed(target) || h.isCoordinator(h.self) && !h.isCoordinator(target.ID):
		reply(wire.NewFailure(wire.FailureForbidden, "this peer does not relay to %s", target))
	case hasRoute && (r.relay != direct || h.Uptime() < max(r.retryTime, r.forwardTime)):
		reply(wire.NewFailure(wire.FailureRefused, "the relay has no direct link to %s", target))
	default:
		if reply = pending.reserve(caller.Address, len(request.Sealed), reply); reply == nil {
			return
		}
		// request has the timeout of its first transmission, which may have been lost.
		timeout := min(request.GetTimeout(), cmp.Or(caller.Timeout, maxForwardTimeout), maxForwardTimeout)
		host.Call(inner, target, &wire.Relayed{Origin: caller.Address, Sealed: request.Sealed}, timeout, func(carried *wire.RelayReply, err error) {
			if errors.Is(err, host.ErrTimeout) && timeout >= h.network.RequestTimeout/minForwardTimeoutDivisor && !h.isCoordinator(target.ID) {
				h.recordForwardTimeout(target)
			}
			if err != nil {
				reply(wire.NewFailure(wire.FailureRefused, "relay to %s: %v", target.Address, err))
			} else {
				h.routes.Remove(target)
				reply(carried)
			}
		})
	}
}

// acceptRequest trusts only a listed relay's word about the caller's address.
func (h *Host) acceptRequest(relay host.Caller, request *wire.Relayed, reply func(wire.Message)) {
	if _, isListed := h.findListed(relay.ID); !isListed {
		reply(wire.NewFailure(wire.FailureForbidden, "the relay %s is not known to be listed", relay.ID))
	} else if reply = h.load.reserve(relay.Address, len(request.Sealed), reply); reply != nil {
		h.ServeSealed(request.Origin, request.Sealed, func(sealed []byte) {
			if sealed == nil {
				reply(wire.NewFailure(wire.FailureInvalid, "the sealed request is not authentic, or is a replay"))
			} else {
				reply(&wire.RelayReply{Sealed: sealed})
			}
		})
	}
}

func (h *Host) dialBack(caller host.Caller, request *wire.DialBack, reply func(wire.Message)) {
	if !h.isCoordinator(caller.ID) {
		reply(wire.NewFailure(wire.FailureForbidden, "peer %s is not a coordinator", caller.ID))
		return
	}
	host.Prioritize(h.Host).Call(request.Target, &request.Query, host.CallOptions{Timeout: h.network.RenewInterval / 2}, func(_ wire.Message, err error) {
		if errors.Is(err, host.ErrTimeout) || wire.IsOtherProcess(err) {
			reply(wire.NewFailure(wire.FailureRefused, "%s does not answer", request.Target.Address))
		} else {
			reply(&wire.Empty{})
		}
	})
}
