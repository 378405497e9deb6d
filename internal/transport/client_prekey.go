package transport

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// PrekeySessionLifetime is how long both sides keep a prekey session. It takes only
	// the calls that time out by then.
	PrekeySessionLifetime = 15 * time.Second
	// EphemeralKeyLifetime and maxEphemeralUseCount let the prekey sessions of about one
	// lookup share an ephemeral key.
	EphemeralKeyLifetime = time.Second
	maxEphemeralUseCount = 64
	// maxPrekeyRequestSize is what a timeout sends again in full.
	maxPrekeyRequestSize = maxRepeatedFragmentCount * prekeyFragmentSize
)

// CanUsePrekey reports whether a call with these options goes into a prekey session,
// if there is no session from a handshake.
func (o *CallOptions) CanUsePrekey(payloadSize int) bool {
	return o.Prekey.Expiry != 0 && !o.Authenticated && !o.ValidatesAddress && payloadSize <= maxPrekeyRequestSize && o.Timeout < PrekeySessionLifetime
}

// outboundPrekeySession is what a pending session needs to run calls under a prekey.
type outboundPrekeySession struct {
	prekey    identity.Prekey
	ephemeral *ephemeralKey
	expiry    time.Time
	// secrets are those of the session.
	secrets *sessionSecrets
	// isVerified means that a batch or an earlier session has shown the signature of prekey to be valid.
	isVerified atomic.Bool
	// fields is set by outboundHandshake.preparation, unless prekey is unusable.
	fields *prekeyFields
	// replyCount is the calls that have completed. client.mutex guards it.
	replyCount int
}

// ephemeralSource hands out the ephemeral keys of prekey sessions. The zero value is ready.
type ephemeralSource struct {
	key    *ephemeralKey
	expiry time.Time
	// servers have a session with key. A second one would have the same keys and nonces.
	servers []identity.PeerID
}

func (s *ephemeralSource) takeKey(server identity.PeerID, now time.Time) *ephemeralKey {
	if !now.Before(s.expiry) || len(s.servers) == maxEphemeralUseCount || slices.Contains(s.servers, server) {
		*s = ephemeralSource{newEphemeralKey(rand.Reader), now.Add(EphemeralKeyLifetime), s.servers[:0]}
	}
	s.servers = append(s.servers, server)
	return s.key
}

// selectCallSession is selectSession, but prefers a prekey session to a pending handshake.
func (c *client) selectCallSession(call *outboundCall, now time.Time) *outboundSession {
	if !call.options.CanUsePrekey(len(call.payload)) {
		return c.selectSession(call.to, now)
	}
	if session := c.sessions.getSession(call.to, now); session.acceptsCalls() && session.handshake == nil {
		return session
	}
	if session := c.prekeySessions.getSession(call.to, now); session.acceptsCalls() && !call.deadline.After(session.handshake.prekeySession.expiry) {
		return session
	}
	if c.ephemerals.key == nil {
		c.timers.Reset(&c.erasureTimer, PrekeySessionLifetime)
	}
	session, ephemeral := &outboundSession{}, c.ephemerals.takeKey(call.to.ID, now)
	session.id = (&sessionContext{c.network, call.to.ID, x25519.Key(ephemeral.pair.Public)}).computeID()
	session.handshake = &outboundHandshake{to: call.to, prekeySession: &outboundPrekeySession{
		prekey: call.options.Prekey, ephemeral: ephemeral, expiry: now.Add(PrekeySessionLifetime), secrets: &session.sessionSecrets,
	}}
	session.handshake.prekeySession.isVerified.Store(c.verified.contains(call.to.ID, &call.options.Prekey))
	c.prekeySessions.addSession(call.to, session, now)
	return session
}

// prepare returns the initiator for an acceptance, or nil if the prekey is invalid or would repeat
// the keys of another session. The calls then wait for a handshake with a fresh ephemeral key.
func (p *outboundPrekeySession) prepare(network identity.NetworkID, server identity.PeerID) *initiator {
	if !p.isVerified.Load() && !p.prekey.Verify(network, server) {
		return nil
	}
	var err error
	if p.fields, err = writePrekeyMessage(p.secrets, network, server, &p.prekey, p.ephemeral); err != nil {
		return nil
	}
	return &initiator{id: p.secrets.id, network: network, server: server, fallbackKey: p.ephemeral}
}

// verifyPrekeys checks the prekeys of contacts together, in half the time. If one is forged,
// each is checked again when its session is prepared.
func (c *client) verifyPrekeys(contacts []firstContact) {
	messages := make([]identity.SignedMessage, 0, len(contacts))
	for _, contact := range contacts {
		if session := contact.handshake.prekeySession; !session.isVerified.Load() {
			messages = append(messages, session.prekey.NewSignedMessage(c.network, contact.handshake.to.ID))
		}
	}
	if identity.VerifyBatch(messages) {
		for _, contact := range contacts {
			contact.handshake.prekeySession.isVerified.Store(true)
		}
	}
}

// erasePrekeySessions drops the expired prekey sessions and their ephemeral keys, which
// an idle client would keep otherwise.
func (c *client) erasePrekeySessions() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.handshakes.removeExpired(now)
	if c.prekeySessions.removeExpired(now); c.prekeySessions.entries.Len() == 0 {
		c.ephemerals = ephemeralSource{}
	} else if !c.isClosed {
		c.timers.Reset(&c.erasureTimer, PrekeySessionLifetime)
	}
}

// recordPrekeyReply remembers the prekey of session, and starts a handshake if its server is called often. It needs the lock.
func (c *client) recordPrekeyReply(session *outboundSession) {
	to, prekeySession := session.handshake.to, session.handshake.prekeySession
	if prekeySession.replyCount == 0 { // a session has keys only if its prekey is valid
		c.verified.add(to.ID, &prekeySession.prekey)
	}
	if prekeySession.replyCount++; c.contacts.AddReply(to.ID, prekeySession.replyCount, workqueue.ReadClock()) {
		c.startHandshake(to)
	}
}

// startHandshake starts one for which no call waits, unless there is a session with to. It needs the lock.
func (c *client) startHandshake(to identity.Endpoint) {
	pending := c.selectSession(to, time.Now())
	if pending.handshake == nil {
		return
	}
	c.workers.Submit(func() { // if the queue is full or a packet is lost, a later call tries again
		if pending.handshake.preparePacket(c.network) != nil {
			return
		}
		c.mutex.Lock()
		isDue := c.recordInitiation(pending, &CallOptions{}, time.Now())
		c.mutex.Unlock()
		if initiation := pending.handshake.initiator.initiation; isDue {
			_ = c.socket.writeSegments(initiation, len(initiation), to.Address) // a failed write is a lost packet
		}
	})
}
