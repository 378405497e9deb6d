package transport

import (
	"errors"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

// A sealed message is one packet of any size, which a relay
// carries as a payload. This bit in the associated data keeps the relay from
// passing it off as a datagram, or a datagram as a sealed message.
const sealedBit = 0x80

var (
	// ErrSealAgain reports that a request did not run for lack of a session or a token.
	// One call gets it at most three times unless the server loses another session:
	// for a reset, an acceptance and a token.
	ErrSealAgain = errors.New("the sealed request lacked a session or the server's token")
	// ErrNotAuthentic reports a sealed reply that does not answer the request.
	ErrNotAuthentic = errors.New("the sealed reply is not authentic")
)

// sealedRequest is the plaintext of a sealed request.
type sealedRequest struct {
	// requestBody is a poll without a fragment.
	requestBody
	payload []byte
}

// Code implements codec.Value.
func (b *sealedRequest) Code(c *codec.Codec) {
	b.requestBody.Code(c)
	codec.Bytes(c, &b.payload, MaxPayloadSize)
}

// sealedReply is the plaintext of a sealed reply.
type sealedReply struct {
	needsToken bool
	payload    []byte
}

// Code implements codec.Value.
func (b *sealedReply) Code(c *codec.Codec) {
	c.Flags(&b.needsToken)
	codec.Bytes(c, &b.payload, MaxPayloadSize)
}

func sealMessage(key *sessionKey, header packetHeader, body codec.Value) []byte {
	var f flight
	header.isSealed = true
	f.addPacket(key.getAEAD(), &header, body)
	return f.buffer
}

func parseSealedHeader(sealed []byte) (header packetHeader, isValid bool) {
	if len(sealed) == 0 || sealed[0]&sealedBit == 0 {
		return header, false
	}
	return parseHeaderAs(sealed, sealed[0]&^sealedBit)
}

// sealInitiation is Seal without a session. open establishes one and returns ErrSealAgain.
func (c *client) sealInitiation(to identity.Endpoint) (sealed []byte, open func(sealed []byte) ([]byte, error), err error) {
	handshake := &outboundHandshake{to: to}
	if err := handshake.preparePacket(c.network); err != nil {
		return nil, nil, err
	}
	return handshake.initiator.initiation, func(sealed []byte) ([]byte, error) {
		session, token := handshake.initiator.readAcceptance(sealed)
		if session == nil {
			return nil, ErrNotAuthentic
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if now := time.Now(); c.selectSession(to, now).handshake != nil {
			session.sealedToken = token
			c.sessions.addSession(to, session, now)
		}
		return nil, ErrSealAgain
	}, nil
}

// openSealed decrypts a request into body and returns its session. Otherwise it returns
// an acceptance, a reset, or nil for an invalid request.
func (s *server) openSealed(sealed []byte, body *sealedRequest) (session *inboundSession, controlPacket []byte) {
	header, isValid := parseSealedHeader(sealed)
	if !isValid {
		return nil, s.acceptInitiation(sealed, netip.AddrPort{})
	}
	if header.packetType != shortRequestType {
		return nil, nil
	}
	id := sessionID(header.call[:])
	if session = s.getSession(id, time.Now()); session == nil {
		return nil, newReset(header.call, s.computeResetToken(id))
	}
	if !openPacket(session.key.getAEAD(), &header, sealed, body) {
		return nil, nil
	}
	return session, nil
}

// Seal returns a request for Transport.ServeSealed of to, in the session of direct
// calls, or else an initiation. It and open may do a key agreement. open modifies its argument.
func (t *Transport) Seal(to identity.Endpoint, payload []byte, options CallOptions) (sealed []byte, open func(sealed []byte) ([]byte, error), err error) {
	if err := checkPayloadSize(payload); err != nil {
		return nil, nil, err
	}
	c := t.client
	to.Address = udp.UnmapAddress(to.Address)
	c.mutex.Lock()
	session := c.selectSession(to, time.Now())
	if session.handshake != nil {
		c.mutex.Unlock()
		return c.sealInitiation(to)
	}
	header := session.newRequestHeader(session.callCount)
	request := sealedRequest{requestBody{
		isAuthenticated: options.Authenticated, isReplayable: options.Replayable, isPoll: true, token: session.sealedToken,
		timeout: convertTimeout(options.Timeout), payloadSize: len(payload),
	}, payload}
	session.callCount++
	c.mutex.Unlock()
	if options.Authenticated {
		request.proof = session.getProof(c.network, c.key)
	}
	return sealMessage(&session.key, header, &request), func(sealed []byte) ([]byte, error) {
		var reply sealedReply
		response, isValid := parseSealedHeader(sealed)
		isReset := session.isResetBy(sealed, header.call)
		if !isReset && (!isValid || response.packetType != longResponseType || response.call != header.call || !openPacket(session.key.getAEAD(), &response, sealed, &reply)) {
			return nil, ErrNotAuthentic
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isReset {
			session.isLost = true
			return nil, ErrSealAgain
		}
		if session.sealedToken = response.token; reply.needsToken {
			return nil, ErrSealAgain
		}
		return reply.payload, nil
	}, nil
}

// ServeSealed passes a result of Seal to the handler, as a request from the validated
// address origin. It may do public-key work, and modifies sealed. reply runs at
// most once, on any goroutine. It gets nil for a request that is invalid or a replay.
func (t *Transport) ServeSealed(origin netip.AddrPort, sealed []byte, reply func(sealed []byte)) {
	s, handler := t.server, t.server.getHandler()
	var body sealedRequest
	if handler == nil {
		reply(nil)
		return
	}
	header, _ := parseSealedHeader(sealed) // openSealed checks it
	session, controlPacket := s.openSealed(sealed, &body)
	if session == nil || body.isAuthenticated && (body.proof == nil || !s.acceptProof(session, body.proof)) {
		reply(controlPacket)
		return
	}
	// The token is that of no address, so that a relay's word validates no datagram.
	token := session.computeToken(netip.AddrPort{})
	respond := func(response *sealedReply) {
		if end := session.responseCount.Add(1); end > math.MaxUint32 {
			reply(nil) // the instance has used up its nonces
		} else {
			reply(sealMessage(&session.key, packetHeader{packetType: longResponseType, call: header.call, counter: uint32(end - 1), token: token}, response))
		}
	}
	if body.isAuthenticated && !body.isReplayable && body.token != token {
		respond(&sealedReply{needsToken: true})
		return
	}
	s.mutex.Lock()
	isReplay := session.isDispatched(header.call.getSequence())
	session.markDispatched(header.call.getSequence())
	s.mutex.Unlock()
	if isReplay {
		reply(nil)
		return
	}
	var replied sync.Once
	request := Request{
		From: identity.Endpoint{Address: origin}, Authenticated: body.isAuthenticated, IsAddressValidated: true, IsRelayed: true,
		Timeout: time.Duration(body.timeout) * time.Millisecond, Payload: body.payload,
		replier: replierFunc(func(payload []byte) { replied.Do(func() { respond(&sealedReply{payload: payload}) }) }),
	}
	if body.isAuthenticated {
		request.From.ID = *session.caller.Load()
	}
	handler(request)
}
