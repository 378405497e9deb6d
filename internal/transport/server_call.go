package transport

import (
	"crypto/rand"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// handleRequest advances the packet's call and reports whether the packet obeys the protocol.
func (s *server) handleRequest(packet *inboundPacket, now time.Time) bool {
	s.mutex.Lock()
	action, isConsistent := s.applyRequest(packet, now)
	s.mutex.Unlock()
	s.runAction(&action)
	return isConsistent
}

func (s *server) applyRequest(packet *inboundPacket, now time.Time) (action serverAction, isConsistent bool) {
	session := packet.key.session
	if packet.finishedCall != 0 {
		s.calls.removeCall(s.calls.byKey[callKey{session, packet.finishedCall - 1}])
	}
	call := s.calls.byKey[packet.key]
	isUnproven := packet.isAuthenticated && packet.isPoll && session.caller.Load() == nil
	switch {
	case packet.needsValidation() || !packet.isValidated() && (isUnproven || call != nil && call.address != packet.from):
		return packet.respondStatelessly(kindRetry), true
	case isUnproven:
		return serverAction{}, false
	case call == nil && session.isDispatched(packet.key.sequence):
		if packet.timestamp == 0 {
			return serverAction{}, true // a duplicate of the first flight
		}
		return packet.respondStatelessly(kindEvicted), true
	case call == nil:
		call = &inboundCall{server: s, key: packet.key, isAuthenticated: packet.isAuthenticated, payloadSize: packet.payloadSize}
	case call.isAuthenticated != packet.isAuthenticated || call.payloadSize != packet.payloadSize:
		return serverAction{}, false
	}
	isNewPoll := call.recordPacket(packet, now)
	switch {
	case call.state != stateReceiving:
	case call.payloadSize > maxDatagramRequestSize:
		if call.ticket == (ticket{}) && packet.isPoll {
			call.ticket = s.issueTicket()
		}
	default:
		call.request.addFragment(packet.fragment)
		if call.request.isComplete() && (!call.isAuthenticated || session.caller.Load() != nil) {
			return s.completeRequest(call, packet, call.hasPoll && !isNewPoll, now)
		}
	}
	s.cacheCall(call, now)
	if !isNewPoll {
		return serverAction{}, true
	}
	if !packet.isValidated() {
		packet.receivedFragments = 0 // they came from another session instance
	}
	return call.describeState(packet.receivedFragments, now), true
}

// recordPacket updates the call's address, credit and timestamp. It reports
// whether packet is a poll that is neither a replay nor overtaken.
func (call *inboundCall) recordPacket(packet *inboundPacket, now time.Time) bool {
	call.address, call.token = packet.from, packet.expectedToken // a new address has been validated
	call.isValidated = call.isValidated || packet.isValidated()
	call.credit += amplificationFactor * packet.size
	isNewPoll := packet.isPoll && (packet.timestamp > call.timestamp || !call.hasPoll)
	if isNewPoll || call.arrivalTime.IsZero() {
		call.arrivalTime, call.timestamp, call.hasPoll = now, packet.timestamp, isNewPoll
		call.deadline = now.Add(time.Duration(packet.timeout) * time.Millisecond)
		call.isTokenKnown = packet.isValidated()
	}
	return isNewPoll
}

// completeRequest dispatches a call whose fragments have all arrived.
func (s *server) completeRequest(call *inboundCall, packet *inboundPacket, isAfterPoll bool, now time.Time) (action serverAction, isConsistent bool) {
	message := call.request.joinFragments()
	if len(message) < call.payloadSize {
		s.calls.removeCall(call)
		return serverAction{}, false
	}
	// A caller cannot know that a NAT has changed its address, so the handler's refusal would fail the call.
	if hasStaleToken := !call.isValidated && packet.token != (addressToken{}); hasStaleToken && s.needsValidatedAddress != nil && s.needsValidatedAddress(message) {
		s.calls.removeCall(call)
		return packet.respondStatelessly(kindRetry), true
	}
	dispatch := s.dispatchCall(call, message[:call.payloadSize], now)
	if isAfterPoll && call.isAuthenticated {
		// The poll overtook this fragment, so the client would send it again during an fsync.
		action = call.describeState(0, now)
	}
	action.request = dispatch.request
	return action, true
}

// dispatchCall moves a completely received call to stateHandling. An
// authenticated call's session must have a caller.
func (s *server) dispatchCall(call *inboundCall, payload []byte, now time.Time) serverAction {
	request := Request{
		From:               identity.Endpoint{Address: call.address},
		Authenticated:      call.isAuthenticated,
		IsAddressValidated: call.isValidated,
		Timeout:            call.deadline.Sub(now),
		QueueDelay:         time.Duration(s.socket.queueDelay.Load() + s.agreements.queueDelay.Load()),
		Payload:            payload,
		replier:            call,
	}
	if call.isAuthenticated {
		request.From.ID = *call.key.session.caller.Load()
	}
	call.key.session.markDispatched(call.key.sequence)
	call.state, call.request, call.ticket = stateHandling, reassembly{}, ticket{}
	s.cacheCall(call, now)
	return serverAction{request: request}
}

// sendReply implements replier.
func (call *inboundCall) sendReply(reply []byte) {
	action := call.server.storeReply(call, reply)
	call.server.runAction(&action)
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
	return call.describeState(0, now)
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
		return &inboundTransfer{session: &call.key.session.sessionSecrets, download: call.reply}
	default:
		return &inboundTransfer{session: &call.key.session.sessionSecrets, uploadSize: call.payloadSize, acceptUpload: func(payload []byte) {
			action := s.acceptUpload(t, payload)
			s.runAction(&action)
		}}
	}
}

// acceptUpload does nothing if the call was evicted or dispatched during the upload.
func (s *server) acceptUpload(t ticket, payload []byte) serverAction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call := s.calls.byTicket[t]; call != nil {
		call.isValidated = true // t was sent only to call.address
		return s.dispatchCall(call, payload, time.Now())
	}
	return serverAction{}
}
