package transport

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// serverAction is what the server does after it releases the lock.
type serverAction struct {
	// request goes to the handler, unless it is nil.
	request *Request
	// responses are sent to address for the call key.
	responses []responseBody
	key       callKey
	address   netip.AddrPort
}

func (s *server) runAction(action serverAction) {
	if handler := s.getHandler(); handler != nil && action.request != nil {
		handler(*action.request)
	}
	if len(action.responses) == 0 {
		return
	}
	session := action.key.session
	id := newCallID(&session.id, action.key.sequence)
	header := append([]byte{responsePacketType}, id[:]...)
	aead, token := session.keys.response.newAEAD(), session.computeToken(action.address)
	for i := range action.responses {
		body := &action.responses[i]
		body.token = token
		// A failed write is a lost packet: the client polls.
		_ = s.socket.writePacket(sealPacket(aead, header, body, len(body.fragment.data)), action.address)
	}
}

// handleRequest advances the packet's call and reports whether the packet obeys the protocol.
func (s *server) handleRequest(packet *inboundPacket) bool {
	if packet.isAuthenticated && packet.isValidated && packet.fragment.isLast() && packet.session.caller.Load() == nil {
		return false
	}
	s.mutex.Lock()
	action, isConsistent := s.applyRequest(packet, time.Now())
	s.mutex.Unlock()
	s.runAction(action)
	return isConsistent
}

func (s *server) applyRequest(packet *inboundPacket, now time.Time) (action serverAction, isConsistent bool) {
	if packet.finishedCall != 0 {
		s.calls.removeCall(s.calls.byKey[callKey{packet.session, packet.finishedCall - 1}])
	}
	key := callKey{packet.session, packet.sequence}
	call := s.calls.byKey[key]
	switch {
	case !packet.isValidated && (packet.isAuthenticated || (call != nil && call.address != packet.from)):
		return packet.respondStatelessly(kindRetry), true
	case call == nil && packet.session.isDispatched(packet.sequence):
		if packet.timestamp == 0 {
			return serverAction{}, true // a duplicate of the first transmission
		}
		return packet.respondStatelessly(kindEvicted), true
	case call == nil:
		call = &inboundCall{key: key, isAuthenticated: packet.isAuthenticated, payloadSize: packet.payloadSize}
	case call.isAuthenticated != packet.isAuthenticated || call.payloadSize != packet.payloadSize:
		return serverAction{}, false
	}
	isPoll := call.recordPacket(packet, now)
	switch {
	case call.state != stateReceiving:
	case call.payloadSize > maxDatagramRequestSize:
		if call.ticket == (ticket{}) {
			call.ticket, isPoll = s.issueTicket(), true
		}
	case call.request.addFragment(packet.fragment) && call.request.isComplete():
		message := call.request.joinFragments()
		if len(message) < call.payloadSize {
			s.calls.removeCall(call)
			return serverAction{}, false
		}
		return s.dispatchCall(call, message[:call.payloadSize], now), true
	}
	s.cacheCall(call, now)
	if !isPoll {
		return serverAction{}, true
	}
	if !packet.isValidated {
		packet.receivedFragments = 0 // they came from another session instance
	}
	return s.describeCall(call, packet.receivedFragments, now), true
}

// respondStatelessly answers a last fragment with one packet, which is within
// the amplification limit of any request packet.
func (p *inboundPacket) respondStatelessly(kind responseKind) serverAction {
	if !p.fragment.isLast() {
		return serverAction{}
	}
	return serverAction{responses: []responseBody{{kind: kind, timestamp: p.timestamp}}, key: callKey{p.session, p.sequence}, address: p.from}
}

// recordPacket updates the call's address, credit and timestamp. It reports
// whether packet is a poll, which a replayed packet is not.
func (call *inboundCall) recordPacket(packet *inboundPacket, now time.Time) bool {
	call.address = packet.from // a new address has been validated
	call.isValidated = call.isValidated || packet.isValidated
	call.deadline = now.Add(time.Duration(packet.timeout) * time.Millisecond)
	call.credit += amplificationFactor * packet.size
	isPoll := packet.fragment.isLast() && packet.timestamp > call.timestamp
	if isPoll || call.arrivalTime.IsZero() {
		call.arrivalTime = now
	}
	if isPoll {
		call.timestamp = packet.timestamp
	}
	return isPoll
}

// dispatchCall moves a completely received call to stateHandling.
func (s *server) dispatchCall(call *inboundCall, payload []byte, now time.Time) serverAction {
	request := &Request{
		From:               identity.Endpoint{Address: call.address},
		Authenticated:      call.isAuthenticated,
		IsAddressValidated: call.isValidated,
		Timeout:            call.deadline.Sub(now),
		Payload:            payload,
		sendReply:          func(reply []byte) { s.runAction(s.storeReply(call, reply)) },
	}
	if call.isAuthenticated {
		caller := call.key.session.caller.Load()
		if caller == nil {
			s.calls.removeCall(call) // an upload that was offered before any proof
			return serverAction{}
		}
		request.From.ID = *caller
	}
	call.key.session.markDispatched(call.key.sequence)
	call.state, call.request, call.ticket = stateHandling, reassembly{}, ticket{}
	s.cacheCall(call, now)
	return serverAction{request: request}
}

func (s *server) storeReply(call *inboundCall, reply []byte) serverAction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call.state != stateHandling {
		return serverAction{}
	}
	call.state, call.reply = stateReplied, reply
	if len(reply) > maxDatagramReplySize {
		call.state, call.ticket = stateDownloadable, s.issueTicket()
	}
	now := time.Now()
	s.cacheCall(call, now)
	return s.describeCall(call, 0, now)
}

// describeCall returns the responses for the call's state, without the reply
// fragments in excluded. If they exceed the amplification limit, it returns a
// kindRetry, which makes the client validate its address.
func (s *server) describeCall(call *inboundCall, excluded fragmentSet, now time.Time) serverAction {
	body := responseBody{timestamp: call.timestamp, delay: uint64(now.Sub(call.arrivalTime).Microseconds())}
	responses := s.buildResponses(call, body, excluded)
	if !call.isValidated && !call.spendCredit(responses) {
		body.kind, body.receivedFragments = kindRetry, allFragments
		if responses = []responseBody{body}; !call.spendCredit(responses) {
			responses = nil
		}
	}
	return serverAction{responses: responses, key: call.key, address: call.address}
}

func (s *server) buildResponses(call *inboundCall, body responseBody, excluded fragmentSet) []responseBody {
	switch {
	case call.state == stateReplied:
		fragments := splitMessage(call.reply, replyFragmentSize, excluded)
		responses := make([]responseBody, 0, len(fragments))
		for _, body.fragment = range fragments {
			responses = append(responses, body)
		}
		return responses
	case call.state == stateDownloadable:
		body.kind, body.offer = kindDownload, transferOffer{call.ticket, s.bulk.bootID, len(call.reply)}
	case call.state == stateHandling:
		body.kind = kindPending
	case call.payloadSize > maxDatagramRequestSize:
		body.kind, body.offer = kindUpload, transferOffer{call.ticket, s.bulk.bootID, call.payloadSize}
	default:
		body.kind, body.receivedFragments = kindRetry, call.request.received
	}
	return []responseBody{body}
}

// spendCredit deducts an upper bound of the size of responses, if the credit covers it.
func (call *inboundCall) spendCredit(responses []responseBody) bool {
	size := 0
	for i := range responses {
		size += maxResponseOverhead + len(responses[i].fragment.data)
		if responses[i].offer.payloadSize > 0 {
			size += maxOfferSize
		}
	}
	if size > call.credit {
		return false
	}
	call.credit -= size
	return true
}

func (s *server) issueTicket() (t ticket) {
	s.bulk.hasIssuedTicket.Store(true)
	_, _ = rand.Read(t[:]) // never fails
	return t
}

// findTransfer returns the transfer that t authorizes, or nil.
func (s *server) findTransfer(t ticket) *inboundTransfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.calls.byTicket[t]
	switch {
	case call == nil:
		return nil
	case call.state == stateDownloadable:
		return &inboundTransfer{download: call.reply}
	default:
		return &inboundTransfer{uploadSize: call.payloadSize, acceptUpload: func(payload []byte) {
			s.runAction(s.acceptUpload(t, payload))
		}}
	}
}

// acceptUpload does nothing if the call was evicted or dispatched during the upload.
func (s *server) acceptUpload(t ticket, payload []byte) serverAction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call := s.calls.byTicket[t]; call != nil {
		return s.dispatchCall(call, payload, time.Now())
	}
	return serverAction{}
}
