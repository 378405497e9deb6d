package simulation

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// The sessions of the real transport, as docs/transport.md describes them.
const (
	sessionLifetime = 30 * time.Minute
	// handshakePacketSize is an initiation or an acceptance, and resetPacketSize a reset.
	handshakePacketSize = 89
	resetPacketSize     = 27
)

// sessionKey is a hash of an endpoint, in an eighth of its memory.
type sessionKey uint64

var sessionKeySeed = maphash.MakeSeed()

func newSessionKey(endpoint identity.Endpoint) sessionKey {
	return sessionKey(maphash.Comparable(sessionKeySeed, endpoint))
}

// session is a caller's state for one endpoint. Only the caller's shard uses it, apart from acceptor and opener.
type session struct {
	// server is the run that has the keys. It is nil until the handshake has ended.
	server *linkedHost
	// expiry is a true time, after which new calls start another session.
	expiry time.Duration

	// prekey is not nil in a prekey session, which runs its waiting calls until the server
	// answers one with an acceptance. It has a token once the server has responded.
	prekey     *identity.Prekey
	replyCount int
	hasToken   bool
	// isProven means that the server has answered an authenticated call.
	isProven bool

	// waitingCalls share the initiations, of which the latest was sent at sendTime.
	waitingCalls []*call
	sendTime     time.Duration
	sendCount    int

	// acceptor is the run that has cached its acceptance, and opener the one that has opened
	// it with prekey. Only the server's shard uses them.
	acceptor, opener *linkedHost
}

// joinSession starts c from the beginning, in the current session with its server or a new one.
func (c *call) joinSession() {
	s := c.selectPrekeySession()
	if s == nil {
		s = c.caller.selectSession(c.sessionKey)
	}
	if s.server == nil {
		s.waitingCalls = append(slices.DeleteFunc(s.waitingCalls, func(waiting *call) bool { return waiting.done == nil }), c)
	}
	c.session = s
	if c.restart(); c.options.PreparesSession && s.isPrekeySession() {
		c.startHandshake()
	}
}

// selectSession returns the current session with to, which may lack its handshake.
func (h *linkedHost) selectSession(to sessionKey) *session {
	s := h.sessions[to]
	if s == nil || h.getTrueTime() >= s.expiry {
		s = &session{expiry: h.getTrueTime() + sessionLifetime}
		h.sessions[to] = s
		h.charge(initiationTime)
	}
	return s
}

func (c *call) restart() {
	c.message, c.startTime = c.buildMessage(), 0
	c.hasResponse, c.timeoutCount, c.retryCount, c.uploadedCount, c.download = false, 0, 0, 0, reassembly{}
	c.transmit(progress{}, true)
}

// sendInitiation sends none if another call has just done so for s.
func (c *call) sendInitiation(s *session) {
	h := c.caller
	if s.sendCount > 0 && h.getTrueTime()-s.sendTime < h.retransmissions.GetTimeout(c.server, &c.options, 0)/2 {
		return
	}
	s.sendTime, s.sendCount = h.getTrueTime(), s.sendCount+1
	(&flight{call: c, kind: kindHandshake, session: s, sender: h, receiver: c.server}).send()
}

// handleInitiation runs on the server's shard.
func (h *linkedHost) handleInitiation(f *flight) {
	if f.session.acceptor != h {
		f.session.acceptor = h
		h.charge(initiationTime + keyAgreementTime)
	}
	h.sendSessionResponse(f, kindHandshake)
}

func (h *linkedHost) sendSessionResponse(request *flight, kind flightKind) {
	(&flight{call: request.call, kind: kind, session: request.session, sender: h, receiver: request.caller.node, isResponse: true}).send()
}

// handleAcceptance establishes the session even if the call of the initiation has ended.
func (h *linkedHost) handleAcceptance(f *flight) {
	s := f.session
	if s.server != nil {
		return
	}
	if h.charge(keyAgreementTime); s.isPrekeySession() {
		h.charge(keyAgreementTime)
		h.sessions[f.sessionKey] = s
	}
	now := h.getTrueTime()
	if s.sendCount == 1 { // otherwise the sample is ambiguous
		h.retransmissions.AddSample(f.server, &f.options, now-s.sendTime)
	}
	h.retransmissions.RecordResponse(&f.options, false, now)
	waitingCalls := s.waitingCalls
	s.server, s.expiry, s.waitingCalls = f.sender, now+sessionLifetime, nil
	for _, c := range waitingCalls {
		if c.done != nil {
			c.recordSetup()
			c.restart()
		}
	}
}

// handleReset repeats the call in a new session, because the server has restarted.
func (c *call) handleReset(f *flight) {
	if c.done != nil && c.session == f.session {
		c.session.expiry = 0
		c.joinSession()
	}
}
