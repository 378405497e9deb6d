package transport

import (
	"math"
	"math/bits"
	"net/netip"
	"time"
)

// serverAction is what the server does after it releases the lock.
type serverAction struct {
	// request goes to the handler, unless it is zero.
	request Request

	// response goes to address for the call key, unless that is zero.
	response responseBody
	key      callKey
	address  netip.AddrPort
	token    addressToken
	// isTokenKnown selects the short header.
	isTokenKnown bool
	// A response of kindFragment is sent once for each of these fragments of reply.
	fragments fragmentSet
	reply     []byte
}

func (s *server) runAction(action *serverAction) {
	if action.key.session != nil {
		s.sendResponses(action)
	}
	if handler := s.getHandler(); handler != nil && action.request.replier != nil {
		handler(action.request)
	}
}

func (s *server) sendResponses(action *serverAction) {
	session, count := action.key.session, uint64(1)
	if action.response.kind == kindFragment {
		count = uint64(bits.OnesCount64(uint64(action.fragments)))
	}
	end := session.responseCount.Add(count)
	if end > math.MaxUint32 {
		return // the instance has used up its nonces
	}
	header := packetHeader{packetType: longResponseType, call: newCallID(session.id, action.key.sequence), token: action.token}
	if action.isTokenKnown {
		header.packetType = shortResponseType
	}
	aead, f := session.key.getAEAD(), newFlight()
	defer f.release()
	f.response = action.response
	for header.counter = uint32(end - count); header.counter < uint32(end); header.counter++ {
		if action.fragments != 0 {
			f.response.fragment = getFragment(action.reply, replyFragmentSize, action.fragments.takeFirst())
		}
		f.addPacket(aead, &header, &f.response)
	}
	if count != 1 || !s.responses.addPacket(s.socket, f.buffer, action.address) {
		_ = f.sendTo(s.socket, action.address) // a failed write is a lost packet: the client polls
	}
}

// respondStatelessly answers a poll with one packet, which is within the
// amplification limit of any request packet.
func (p *inboundPacket) respondStatelessly(kind responseKind) serverAction {
	if !p.isPoll {
		return serverAction{}
	}
	return serverAction{response: responseBody{kind: kind, timestamp: p.timestamp}, key: p.key, address: p.from, token: p.expectedToken}
}

// describeState returns the responses for the call's state, without the reply
// fragments in excluded. If they exceed the amplification limit, it returns a
// kindRetry, which makes the client validate its address.
func (call *inboundCall) describeState(excluded fragmentSet, now time.Time) serverAction {
	action := serverAction{key: call.key, address: call.address, token: call.token, isTokenKnown: call.isTokenKnown}
	body, bootID := &action.response, call.server.bulk.bootID
	body.timestamp, body.delay = call.timestamp, uint32(max(now.Sub(call.arrivalTime), 0)/tick)
	size := maxRetrySize
	switch {
	case call.state == stateReplied:
		count := countFragments(len(call.reply), replyFragmentSize)
		action.reply, action.fragments = call.reply, (newFragmentSet(count) &^ excluded).getFlight()
		size = min(len(call.reply)+count*maxResponseOverhead, maxFlightLength*maxPacketSize)
	case call.state == stateDownloadable:
		body.kind, body.offer = kindDownload, transferOffer{call.ticket, bootID, len(call.reply)}
	case call.state == stateHandling:
		body.kind = kindPending
	case call.payloadSize > maxDatagramRequestSize:
		body.kind, body.offer = kindUpload, transferOffer{call.ticket, bootID, call.payloadSize}
	default:
		body.kind, body.receivedFragments = kindRetry, call.request.received
	}
	if body.offer.payloadSize > 0 {
		size += maxOfferSize
	}
	if call.spendCredit(size) {
		return action
	}
	if !call.spendCredit(maxRetrySize) {
		return serverAction{}
	}
	body.kind, body.receivedFragments, action.fragments = kindRetry, allFragments, 0
	return action
}

// spendCredit reports whether size more bytes may go to the call's address.
func (call *inboundCall) spendCredit(size int) bool {
	if call.isValidated {
		return true
	}
	if size > call.credit {
		return false
	}
	call.credit -= size
	return true
}
