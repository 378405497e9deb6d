package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxQueueDelay is the wait in the kernel after which a request packet is dropped unread.
// A server that cannot even refuse all requests then still answers some in time.
const MaxQueueDelay = 750 * time.Millisecond

// server runs inbound calls.
type server struct {
	network               identity.NetworkID
	id                    identity.PeerID
	privateKey, publicKey x25519.Key
	resetKey              []byte
	socket                *socket
	bulk                  *bulkTransport
	handler               atomic.Value // of Handler
	// Proofs have their own queue, so that a flood of first contacts does not
	// keep a known peer from authenticating.
	agreements, proofs, preferred *handshakeQueue
	preferredSources              atomic.Pointer[[]netip.Addr]
	allowsLegacyFormat            func() bool

	mutex    sync.Mutex
	sessions sessionCache[sessionID, inboundSession]
	// unconfirmedSessions have had no request. They are kept apart, so that initiations
	// from forged addresses evict no session that is in use.
	unconfirmedSessions sessionCache[sessionID, inboundSession]
	acceptances         sessionCache[acceptanceKey, [handshakePacketSize]byte]
	calls               callCache
	// expiryTimer is nil while no call is cached.
	expiryTimer *time.Timer
	isClosed    bool
}

func newServer(config Config, socket *socket, bulk *bulkTransport) *server {
	maxSessionCount := cmp.Or(config.MaxInboundSessionCount, defaultInboundSessionCount)
	s := &server{
		allowsLegacyFormat: config.isLegacyFormatAllowed,

		network:             config.Network,
		id:                  config.Key.ID(),
		privateKey:          convertPrivateKey(config.Key),
		socket:              socket,
		bulk:                bulk,
		resetKey:            deriveResetKey(&config),
		sessions:            newSessionCache[sessionID, inboundSession](maxSessionCount, inboundSessionLifetime),
		unconfirmedSessions: newSessionCache[sessionID, inboundSession](maxSessionCount, inboundSessionLifetime),
		acceptances:         newSessionCache[acceptanceKey, [handshakePacketSize]byte](maxSessionCount, acceptanceLifetime),
	}
	x25519.KeyGen(&s.publicKey, &s.privateKey)
	s.preferredSources.Store(new([]netip.Addr))
	processPacket := func(packet []byte, from netip.AddrPort) {
		if !s.handleQueuedPacket(packet, from) {
			socket.malformedPackets.Add(1)
		}
	}
	s.agreements, s.proofs, s.preferred = newHandshakeQueue(processPacket), newHandshakeQueue(processPacket), newHandshakeQueue(processPacket)
	bulk.findTransfer = s.findTransfer
	return s
}

func (s *server) getHandler() Handler {
	handler, _ := s.handler.Load().(Handler)
	return handler
}

// inboundPacket is a decrypted request packet.
type inboundPacket struct {
	requestBody
	key  callKey
	from netip.AddrPort
	size int
	// expectedToken is the one for the session and from.
	expectedToken addressToken
}

func (p *inboundPacket) isValidated() bool { return p.token == p.expectedToken }

// needsValidation reports whether the packet's call must not run at its address yet.
func (p *inboundPacket) needsValidation() bool {
	return p.isAuthenticated && !p.isReplayable && !p.isValidated()
}

func (p *inboundPacket) hasUnverifiedProof() bool {
	return p.proof != nil && !p.needsValidation() && p.key.session.caller.Load() == nil
}

// handlePacket processes a request packet, and reports whether it is well-formed
// as far as that shows without public-key work.
func (s *server) handlePacket(header *packetHeader, packet []byte, from netip.AddrPort) bool {
	if s.getHandler() == nil || time.Duration(s.socket.queueDelay.Load()) > MaxQueueDelay {
		return true
	}
	id, now := sessionID(header.call[:]), time.Now()
	isLong := header.packetType == longRequestType
	if isLong && !header.isLegacy {
		return isFormatCheck(packet) || s.handleInitiation(packet, from)
	}
	if header.isLegacy && !hasUpgradeBit(&header.ephemeral) && !s.allowsLegacyFormat() {
		if isLong {
			s.refuseVersion(packet, from)
		}
		return true
	}
	session := s.getSession(id, now)
	switch {
	case session != nil && session.isLegacy != header.isLegacy:
		return false
	case session == nil && !header.isLegacy:
		return s.sendControlPacket(newReset(header.call, s.computeResetToken(id)), from)
	case session == nil && !isLong:
		return true // the client's retransmission has a long header
	case session == nil && id != (&sessionContext{s.network, s.id, header.ephemeral}).computeVersionID(legacyFormatVersion):
		return false
	case session == nil:
		s.selectQueue(s.agreements, from).addPacket(id, packet, from)
		return true
	}
	var original [maxPacketSize]byte
	mayHaveProof := session.caller.Load() == nil
	if mayHaveProof {
		copy(original[:], packet)
	}
	request := openRequest(session, header, packet, from)
	if request != nil && mayHaveProof && request.hasUnverifiedProof() {
		copy(packet, original[:])
		s.selectQueue(s.proofs, from).addPacket(id, packet, from)
		return true
	}
	return request != nil && s.handleRequest(request, now)
}

func (s *server) selectQueue(usual *handshakeQueue, from netip.AddrPort) *handshakeQueue {
	if slices.Contains(*s.preferredSources.Load(), from.Addr()) {
		return s.preferred
	}
	return usual
}

// handleQueuedPacket does the public-key work for a packet that handlePacket has checked.
func (s *server) handleQueuedPacket(packet []byte, from netip.AddrPort) bool {
	switch header, _ := parseHeader(packet); {
	case header.packetType == longRequestType && !header.isLegacy:
		return s.sendControlPacket(s.acceptInitiation(packet, from), from)
	case hasUpgradeBit(&header.ephemeral):
		var body requestBody
		return s.sendControlPacket(s.answerUpgradedClient(&header, packet, &body, &body, from), from)
	}
	return s.handleHandshakePacket(packet, from)
}

// handleHandshakePacket is handlePacket with legacy key agreement and proof verification.
func (s *server) handleHandshakePacket(packet []byte, from netip.AddrPort) bool {
	header, _ := parseHeader(packet) // handlePacket has checked it
	request, now := &inboundPacket{from: from, size: len(packet)}, time.Now()
	session := s.openHandshake(&header, packet, &request.requestBody, now)
	if session == nil {
		return false
	}
	request.key, request.expectedToken = callKey{session, header.call.getSequence()}, session.computeToken(from)
	if request.hasUnverifiedProof() && !s.acceptProof(session, request.proof) {
		return false
	}
	return s.handleRequest(request, now)
}

// openHandshake decrypts a request into body and returns its session. It creates a
// legacy session if needed. It returns nil if the request is not authentic.
func (s *server) openHandshake(header *packetHeader, packet []byte, body codec.Value, now time.Time) *inboundSession {
	id := sessionID(header.call[:])
	session := s.getSession(id, now)
	isNew := session == nil
	if isNew {
		context := sessionContext{s.network, s.id, header.ephemeral}
		session = newInboundSession()
		if !header.isLegacy || id != context.computeVersionID(legacyFormatVersion) || session.deriveLegacySecrets(&context, &s.privateKey, &header.ephemeral) != nil {
			return nil
		}
	}
	switch {
	case session.isLegacy != header.isLegacy || !openPacket(session.key.getAEAD(), header, packet, body):
		return nil
	case isNew:
		return s.addSession(session, now)
	}
	return session
}

// acceptProof reports whether session has a caller, or proof gives it one.
func (s *server) acceptProof(session *inboundSession, proof *identityProof) bool {
	if session.caller.Load() == nil && proof.id.Verify(session.newProofPreimage(s.network), proof.signature) {
		session.caller.CompareAndSwap(nil, new(proof.id))
	}
	return session.caller.Load() != nil
}

// getSession confirms a session, since only the receiver of its acceptance knows id.
func (s *server) getSession(id sessionID, now time.Time) *inboundSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session := s.sessions.getSession(id, now); session != nil {
		return session
	}
	return s.unconfirmedSessions.moveSession(id, &s.sessions, now)
}

// addSession returns session, or the instance that another goroutine added first.
func (s *server) addSession(session *inboundSession, now time.Time) *inboundSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.sessions.getSession(session.id, now); existing != nil {
		return existing
	}
	s.sessions.addSession(session.id, session, now)
	return session
}

// openRequest returns nil if packet is not authentic or not well-formed.
func openRequest(session *inboundSession, header *packetHeader, packet []byte, from netip.AddrPort) *inboundPacket {
	request := &inboundPacket{key: callKey{session, header.call.getSequence()}, from: from, size: len(packet)}
	if !openPacket(session.key.getAEAD(), header, packet, &request.requestBody) {
		return nil
	}
	request.expectedToken = session.computeToken(from)
	return request
}

// cacheCall inserts or refreshes call and schedules its expiry. It needs the lock.
func (s *server) cacheCall(call *inboundCall, now time.Time) {
	if s.isClosed {
		return
	}
	s.calls.putCall(call, now)
	if s.expiryTimer == nil {
		s.expiryTimer = time.AfterFunc(callRetention, s.expireCalls)
	}
}

func (s *server) expireCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed && s.calls.removeExpired(time.Now()) {
		s.expiryTimer.Reset(callRetention / 2)
	} else {
		s.expiryTimer = nil
	}
}

func (s *server) close() {
	s.agreements.workers.Close()
	s.proofs.workers.Close()
	s.preferred.workers.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.expiryTimer != nil {
		s.expiryTimer.Stop()
	}
}
