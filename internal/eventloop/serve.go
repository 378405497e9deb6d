package eventloop

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxPendingRequestBytes bounds the requests of a lane that are queued or unanswered.
const maxPendingRequestBytes = 4 * transport.MaxPayloadSize

// Refusals are encoded once, because they are sent when CPU time is scarce.
var (
	overloadRefusal   = wire.Encode(wire.NewOverloadFailure(0))
	expiryRefusal     = wire.Encode(wire.NewFailure(wire.FailureBusy, "the request timed out in the server's queue"))
	peerRateRefusal   = wire.Encode(wire.NewFailure(wire.FailureBusy, "the caller exceeds max_peer_request_rate"))
	subnetRateRefusal = wire.Encode(wire.NewFailure(wire.FailureBusy, "the caller's subnet exceeds max_subnet_request_rate"))
)

// ShedCounts counts the requests that did not reach the handler, by cause.
type ShedCounts struct {
	// Overloaded found their queue full or slow.
	Overloaded uint64
	// Expired were still queued when their caller timed out.
	Expired uint64
	// RateLimited exceeded the rate of their peer or subnet.
	RateLimited uint64
}

// GetShedCounts returns the counts since Open.
func (l *Loop) GetShedCounts() ShedCounts {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shed
}

// inboundRequest is an admitted request.
type inboundRequest struct {
	transport.Request
	loop        *Loop
	lane        *lane
	message     wire.Message
	arrivalTime time.Duration
	size        int
	isAnswered  bool
}

// SetHandler makes handler serve requests. Until then request packets are
// dropped, and callers retransmit them.
func (l *Loop) SetHandler(handler host.Handler) {
	l.inbound.SetHandler(l.receiveRequest)
	l.mutex.Lock()
	l.handler = handler
	l.startRunnerAndUnlock(false)
}

func (l *Loop) receiveRequest(request transport.Request) {
	requestType, size := wire.PeekType(request.Payload), len(request.Payload)
	if maxSize := wire.GetMaxRequestSize(requestType); size > maxSize {
		_ = request.Reply(wire.Encode(wire.NewFailure(wire.FailureInvalid, "request %T has %d bytes, expected at most %d", requestType, size, maxSize))) // the size is valid
		return
	}
	l.admitRequest(request, getRequestLane(requestType, size))
}

// admitRequest runs on a goroutine of the transport, so decoding and refusals
// take no time from the loop. It decodes only what it has capacity for.
func (l *Loop) admitRequest(request transport.Request, id laneID) {
	now := l.driver.ReadClock()
	if refusal := l.reserveCapacity(&request, &l.lanes[id], now); refusal != nil {
		_ = request.Reply(refusal) // the size is valid
		return
	}
	admitted := &inboundRequest{Request: request, loop: l, lane: &l.lanes[id], arrivalTime: now, size: len(request.Payload)}
	var err error
	switch admitted.message, err = wire.Decode(request.Payload); {
	case errors.Is(err, codec.ErrUnsupported):
		l.recordIncompatibility(&l.incompatibleCaller, request.From.Address, err)
		admitted.sendReply(wire.NewFailure(wire.FailureUnsupported, "decode request: %v", err))
	case err != nil:
		admitted.sendReply(wire.NewFailure(wire.FailureInvalid, "decode request: %v", err))
	case wire.IsAuthenticated(admitted.message) && !request.Authenticated:
		admitted.sendReply(wire.NewFailure(wire.FailureForbidden, "request %T needs an authenticated call", admitted.message))
	case wire.NeedsValidatedAddress(admitted.message) && !request.IsAddressValidated:
		admitted.sendReply(wire.NewFailure(wire.FailureForbidden, "request %T needs a validated address", admitted.message))
	default:
		admitted.Payload = nil
		l.enqueueRequest(admitted)
	}
}

// enqueueRequest queues request, unless the threshold refuses its priority.
func (l *Loop) enqueueRequest(request *inboundRequest) {
	l.mutex.Lock()
	delay := request.QueueDelay + request.lane.getQueueDelay(request.arrivalTime)
	threshold := l.shedder.GetThreshold(delay, request.arrivalTime)
	isWithinShare := l.readShares.chargeRead(getShareKey(&request.Request), request.message, threshold, request.arrivalTime)
	if !isWithinShare {
		threshold = 0 // no other priority would be admitted
	}
	if !isWithinShare || threshold.Refuses(wire.GetPriority(request.message)) {
		l.shed.Overloaded++
		refusal := wire.NewOverloadFailure(threshold)
		l.shedder.AddSample(delay, request.arrivalTime)
		refusal.IsLasting = threshold.RefusesFirstReads() && threshold.IsLasting()
		l.mutex.Unlock()
		request.sendReply(refusal)
		return
	}
	request.lane.requests.Push(request)
	l.startRunnerAndUnlock(true)
}

// reserveCapacity counts request as pending, or returns an encoded refusal.
func (l *Loop) reserveCapacity(request *transport.Request, target *lane, now time.Duration) (refusal []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if refusal := l.rates.chargeRequest(request, target.id, now); refusal != nil {
		l.shed.RateLimited++
		return refusal
	}
	if !target.hasCapacity(request, now) {
		l.shed.Overloaded++
		return overloadRefusal
	}
	target.addPending(getShareKey(request), 1, len(request.Payload))
	return nil
}

// dispatch runs handler, unless the caller has timed out.
func (r *inboundRequest) dispatch(handler host.Handler, now time.Duration) {
	if now-r.arrivalTime > r.Timeout {
		r.expire()
		_ = r.Reply(expiryRefusal) // the size is valid
		return
	}
	caller := host.Caller{Address: r.From.Address, IsRelayed: r.IsRelayed, QueueDelay: r.QueueDelay + now - r.arrivalTime}
	caller.Timeout = max(r.Timeout-(now-r.arrivalTime), time.Nanosecond)
	if wire.IsAuthenticated(r.message) {
		caller.ID = r.From.ID
	}
	handler.HandleRequest(caller, r.message, r.sendReply)
}

// expire releases the capacity of a request whose caller has timed out.
func (r *inboundRequest) expire() {
	r.loop.mutex.Lock()
	defer r.loop.mutex.Unlock()
	r.lane.addPending(getShareKey(&r.Request), -1, -r.size)
	r.loop.shed.Expired++
}

// finish releases the capacity of an answered request and records its latency. It gives the reply to a read its threshold.
func (r *inboundRequest) finish(message wire.Message) {
	now := r.loop.driver.ReadClock()
	delay := r.QueueDelay + now - r.arrivalTime
	r.loop.mutex.Lock()
	defer r.loop.mutex.Unlock()
	r.lane.addPending(getShareKey(&r.Request), -1, -r.size)
	r.lane.served.addReply(message, delay)
	if reply, isRead := message.(*wire.QueryReply); isRead {
		reply.Threshold = r.loop.shedder.AddSample(delay, now)
		r.loop.readDelay.addSample(delay, now)
	} else if r.lane.id >= laneRenewal {
		r.loop.shedder.AddOtherWork(r.size, now)
	}
}

// sendReply has an effect only the first time.
func (r *inboundRequest) sendReply(message wire.Message) {
	if r.isAnswered {
		return
	}
	r.isAnswered = true
	r.finish(message)
	if err := r.Reply(wire.Encode(message)); err != nil {
		r.loop.logger.Error("cannot send reply", "address", r.From.Address, "error", err)
		_ = r.Reply(wire.Encode(wire.NewFailure(wire.FailureInternal, "send reply %T: %v", message, err))) // the size is valid
	}
}
