package simulation

import (
	"maps"
	"time"

	"github.com/wayfern/wayfern/internal/transport"
)

// The prekey sessions of the real transport, as docs/transport.md describes them.
const (
	// prekeyHeaderSize is what a prekey request adds to the header.
	prekeyHeaderSize    = 56
	amplificationFactor = 3
)

// prekeySessions is a caller's state for them. The zero value is ready.
type prekeySessions struct {
	latest   map[sessionKey]*session
	contacts transport.ContactCounter
	// ephemeralExpiry and erasureTime are true times.
	ephemeralExpiry, erasureTime time.Duration
}

func (s *session) isPrekeySession() bool { return s.server == nil && s.prekey != nil }

func (p *prekeySessions) eraseExpired(now time.Duration) {
	if now < p.erasureTime {
		return
	}
	p.erasureTime = now + transport.PrekeySessionLifetime
	if maps.DeleteFunc(p.latest, func(_ sessionKey, s *session) bool { return now >= s.expiry }); len(p.latest) == 0 {
		p.latest = nil // a map keeps the memory of its largest size
	}
}

// selectPrekeySession returns nil if c has no use for one.
func (c *call) selectPrekeySession() *session {
	h, p := c.caller, &c.caller.prekeySessions
	now := h.getTrueTime()
	p.eraseExpired(now)
	if s := h.sessions[c.sessionKey]; !c.options.CanUsePrekey(len(c.request)) || s != nil && s.server != nil && now < s.expiry {
		return nil
	}
	if s := p.latest[c.sessionKey]; s != nil && s.isPrekeySession() && now+c.options.Timeout <= s.expiry {
		return s
	}
	if p.latest == nil {
		p.latest = map[sessionKey]*session{}
	}
	if h.charge(prekeyCheckTime + keyAgreementTime); now >= p.ephemeralExpiry {
		h.charge(initiationTime - keyAgreementTime)
		p.ephemeralExpiry = now + transport.EphemeralKeyLifetime
	}
	p.latest[c.sessionKey] = &session{prekey: new(c.options.Prekey), expiry: now + transport.PrekeySessionLifetime}
	return p.latest[c.sessionKey]
}

// buildMessage pads a request without a token, so that it pays for the expected reply.
func (c *call) buildMessage() []byte {
	if size := c.options.GetPaddedSize(true); c.session.isPrekeySession() && !c.session.hasToken && size > len(c.request) {
		return make([]byte, size)
	}
	return c.request
}

// handlePrekeyRequest runs on the server's shard.
func (h *linkedHost) handlePrekeyRequest(f *flight) {
	if f.session.opener != h {
		if !h.HasPrekey(*f.session.prekey) {
			h.handleInitiation(f)
			return
		}
		f.session.opener = h
		h.charge(keyAgreementTime)
	}
	h.handleRequest(f)
}

// recordPrekeyReply starts a handshake if the server of c is called often.
func (c *call) recordPrekeyReply() {
	h, s := c.caller, c.session
	if !s.isPrekeySession() {
		return
	}
	if s.replyCount++; h.prekeySessions.contacts.AddReply(c.to.ID, s.replyCount, h.getTrueTime()) {
		c.startHandshake()
	}
}

// startHandshake starts one for which no call waits, unless there is a session with the server of c.
func (c *call) startHandshake() {
	if pending := c.caller.selectSession(c.sessionKey); pending.server == nil {
		c.sendInitiation(pending)
	}
}
