package eventloop

import (
	"sync"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxPendingRequestCount admits a lease renewal from each of 10,000 servers at once.
	maxPendingRequestCount = 1 << 14
	// maxPendingRequestBytes admits 16 requests of the maximum size.
	maxPendingRequestBytes = 16 * transport.MaxPayloadSize
)

// admission counts the requests that are queued or unanswered.
type admission struct {
	mutex                   sync.Mutex
	requestCount, byteCount int
}

func (a *admission) tryAcquire(size int) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.requestCount >= maxPendingRequestCount || a.byteCount+size > maxPendingRequestBytes {
		return false
	}
	a.requestCount++
	a.byteCount += size
	return true
}

func (a *admission) release(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestCount--
	a.byteCount -= size
}

// SetHandler makes handler serve requests. Until then request packets are
// dropped, and callers retransmit them.
func (l *Loop) SetHandler(handler host.Handler) {
	l.transport.SetHandler(func(request transport.Request) { l.admitRequest(handler, request) })
}

// admitRequest runs on a goroutine of the transport, so decoding and refusals
// take no time from the loop.
func (l *Loop) admitRequest(handler host.Handler, request transport.Request) {
	size := len(request.Payload)
	if !l.admission.tryAcquire(size) {
		l.sendReply(request, wire.NewFailure(wire.FailureBusy, "too many requests are pending"))
		return
	}
	isAnswered := false
	reply := func(message wire.Message) {
		if !isAnswered {
			isAnswered = true
			l.admission.release(size)
			l.sendReply(request, message)
		}
	}
	switch message, err := wire.Decode(request.Payload); {
	case err != nil:
		reply(wire.NewFailure(wire.FailureInvalid, "decode request: %v", err))
	case !wire.IsAuthenticated(message):
		l.Post(func() { handler.HandleRequest(host.Caller{Address: request.From.Address}, message, reply) })
	case request.Authenticated:
		l.Post(func() { handler.HandleRequest(host.Caller(request.From), message, reply) })
	default:
		reply(wire.NewFailure(wire.FailureForbidden, "request %T needs an authenticated call", message))
	}
}

func (l *Loop) sendReply(request transport.Request, message wire.Message) {
	if err := request.Reply(wire.Encode(message)); err != nil {
		l.logger.Error("cannot send reply", "address", request.From.Address, "error", err)
		l.sendReply(request, wire.NewFailure(wire.FailureInternal, "send reply %T: %v", message, err))
	}
}
