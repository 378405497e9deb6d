package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// MaxQueueDelay is the wait in the kernel after which a request packet is dropped unread.
// A server that cannot even refuse all requests then still answers some in time.
const MaxQueueDelay = 750 * time.Millisecond

// server runs inbound calls.
type server struct {
	network               identity.NetworkID
	key                   identity.Key
	id                    identity.PeerID
	privateKey, publicKey x25519.Key
	resetKey              []byte
	socket                *socket
	bulk                  *bulkTransport
	timers                *workqueue.TimerQueue
	handler               atomic.Value // of Handler
	// Proofs have their own queue, so that a flood of first contacts does not
	// keep a known peer from authenticating.
	agreements, proofs, preferred *handshakeQueue
	preferredSources              atomic.Pointer[[]netip.Addr]
	onVersionRefusal              func(from netip.AddrPort, err error)
	needsValidatedAddress         func(payload []byte) bool

	responses responseBundler

	mutex    sync.Mutex
	sessions sessionCache[sessionID, inboundSession]
	// unconfirmedSessions have had no request. They are kept apart, so that initiations
	// from forged addresses evict no session that is in use.
	unconfirmedSessions sessionCache[sessionID, inboundSession]
	acceptances         sessionCache[acceptanceKey, [handshakePacketSize]byte]
	// prekeys is in the order of generation.
	prekeys []*inboundPrekey
	// prekeySessions are reached only by prekey requests.
	prekeySessions sessionCache[sessionID, inboundSession]
	calls          callCache
	// expiryTimer is scheduled if isExpiring, which is true while a call is cached.
	expiryTimer workqueue.Timer
	isExpiring  bool
	isClosed    bool
}

func newServer(config Config, socket *socket, bulk *bulkTransport, timers *workqueue.TimerQueue) *server {
	maxSessionCount := cmp.Or(config.MaxInboundSessionCount, defaultInboundSessionCount)
	s := &server{
		onVersionRefusal:    config.OnVersionRefusal,
		network:             config.Network,
		key:                 config.Key,
		id:                  config.Key.ID(),
		prekeySessions:      newSessionCache[sessionID, inboundSession](maxSessionCount, PrekeySessionLifetime),
		privateKey:          convertPrivateKey(config.Key),
		socket:              socket,
		bulk:                bulk,
		timers:              timers,
		resetKey:            deriveResetKey(&config),
		sessions:            newSessionCache[sessionID, inboundSession](maxSessionCount, inboundSessionLifetime),
		unconfirmedSessions: newSessionCache[sessionID, inboundSession](maxSessionCount, inboundSessionLifetime),
		acceptances:         newSessionCache[acceptanceKey, [handshakePacketSize]byte](maxSessionCount, acceptanceLifetime),
	}
	s.needsValidatedAddress = config.NeedsValidatedAddress
	x25519.KeyGen(&s.publicKey, &s.privateKey)
	s.preferredSources.Store(new([]netip.Addr))
	processPacket := func(packet []byte, from netip.AddrPort) {
		if !s.handleQueuedPacket(packet, from) {
			socket.malformedPackets.Add(1)
		}
	}
	s.agreements, s.proofs, s.preferred = newHandshakeQueue(processPacket), newHandshakeQueue(processPacket), newHandshakeQueue(processPacket)
	bulk.findTransfer, s.expiryTimer.Callback = s.findTransfer, s.expireCalls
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
	if header.prekey != nil {
		return s.handlePrekeyRequest(header, packet, from)
	}
	if header.packetType == longRequestType {
		return s.handleInitiation(packet, from)
	}
	id, now := sessionID(header.call[:]), time.Now()
	session := s.getSession(id, now)
	if session == nil {
		return s.sendControlPacket(newReset(header.call, s.computeResetToken(id)), from)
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
	header, _ := parseHeader(packet)
	if header.prekey != nil {
		return s.handleQueuedPrekeyRequest(&header, packet, from)
	}
	if header.packetType == longRequestType {
		return s.sendControlPacket(s.acceptInitiation(packet, from), from)
	}
	now := time.Now()
	session := s.getSession(sessionID(header.call[:]), now)
	if session == nil {
		return true // it was evicted meanwhile, so the retransmission gets a reset
	}
	request := openRequest(session, &header, packet, from)
	if request == nil || request.hasUnverifiedProof() && !s.acceptProof(session, request.proof) {
		return false
	}
	return s.handleRequest(request, now)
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

// openRequest returns nil if packet is not authentic or not well-formed.
func openRequest(session *inboundSession, header *packetHeader, packet []byte, from netip.AddrPort) *inboundPacket {
	request := &inboundPacket{} // on the caller's stack, since this function is inlined
	if !request.open(session, header, packet, from) {
		return nil
	}
	return request
}

func (p *inboundPacket) open(session *inboundSession, header *packetHeader, packet []byte, from netip.AddrPort) (isValid bool) {
	scratch := newFlight()
	defer scratch.release()
	if isValid = openPacket(session.key.getAEAD(), header, packet, &scratch.request); isValid {
		*p = inboundPacket{scratch.request, callKey{session, header.call.getSequence()}, from, len(packet), session.computeToken(from)}
	}
	return isValid
}

// cacheCall inserts or refreshes call and schedules its expiry. It needs the lock.
func (s *server) cacheCall(call *inboundCall, now time.Time) {
	if s.isClosed {
		return
	}
	s.calls.putCall(call, now)
	if !s.isExpiring {
		s.isExpiring = true
		s.timers.Reset(&s.expiryTimer, callRetention)
	}
}

func (s *server) expireCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isExpiring = !s.isClosed && s.calls.removeExpired(time.Now()); s.isExpiring {
		s.timers.Reset(&s.expiryTimer, callRetention/2)
	}
}

func (s *server) close() {
	s.agreements.workers.Close()
	s.proofs.workers.Close()
	s.preferred.workers.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for len(s.prekeys) > 0 {
		s.erasePrekey(s.prekeys[0])
	}
}
