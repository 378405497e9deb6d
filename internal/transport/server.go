package transport

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// handshakeQueueCount is the number of cores that a burst of first contacts can use.
	handshakeQueueCount = 8
	// maxHandshakeQueueLength lets the queues hold a first contact from each of 10,000 peers.
	maxHandshakeQueueLength = 2048
)

// server runs inbound calls.
type server struct {
	acceptor *keyAcceptor
	socket   *socket
	bulk     *bulkTransport
	handler  atomic.Value // of Handler
	// handshakes process the packets that need public-key work, so that those
	// do not delay established sessions. A session maps to one queue, whose
	// single worker is the only goroutine that adds it or sets its caller.
	handshakes [handshakeQueueCount]*workqueue.Queue

	mutex    sync.Mutex
	sessions sessionCache[sessionID, inboundSession]
	calls    callCache
	// expiryTimer is nil while no call is cached.
	expiryTimer *time.Timer
	isClosed    bool
}

func newServer(acceptor *keyAcceptor, socket *socket, bulk *bulkTransport) *server {
	s := &server{
		acceptor: acceptor,
		socket:   socket,
		bulk:     bulk,
		sessions: newSessionCache[sessionID, inboundSession](inboundSessionLifetime),
	}
	for index := range s.handshakes {
		s.handshakes[index] = workqueue.New(1, maxHandshakeQueueLength)
	}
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
	session *inboundSession
	from    netip.AddrPort
	size    int
	// isValidated reports that the token is the one for session and from.
	isValidated bool
}

// handlePacket processes a request packet without public-key work, and reports
// whether it is well-formed as far as that shows.
func (s *server) handlePacket(packet []byte, from netip.AddrPort) bool {
	if len(packet) < minRequestOverhead {
		return false
	}
	if s.getHandler() == nil {
		return true
	}
	id := sessionID(packet[1:])
	if session := s.getSession(id); session != nil {
		request := openRequest(session, packet, from)
		if request == nil || !request.hasUnverifiedProof() {
			return request != nil && s.handleRequest(request)
		}
	} else if sessionChecksum(packet[1+len(id):]) != computeChecksum(s.acceptor.network, s.acceptor.id, id) {
		return false
	}
	retained := slices.Clone(packet)
	s.handshakes[id[0]%handshakeQueueCount].Submit(func() { // if the queue is full, the client retransmits
		if !s.handleHandshakePacket(retained, from) {
			s.socket.malformedPackets.Add(1)
		}
	})
	return true
}

// handleHandshakePacket is handlePacket with key agreement and proof verification.
func (s *server) handleHandshakePacket(packet []byte, from netip.AddrPort) bool {
	id := sessionID(packet[1:])
	session := s.getSession(id)
	isNew := session == nil
	if isNew {
		keys, err := s.acceptor.decapsulateKeys(id)
		if err != nil {
			return false
		}
		session = newInboundSession(id, keys)
	}
	request := openRequest(session, packet, from)
	if request == nil {
		return false
	}
	if isNew {
		s.mutex.Lock()
		s.sessions.addSession(id, session, time.Now())
		s.mutex.Unlock()
	}
	if request.hasUnverifiedProof() {
		caller := request.proof.id
		if !caller.Verify(newProofPreimage(s.acceptor.network, s.acceptor.id, id, request.token), request.proof.signature) {
			return false
		}
		session.caller.Store(&caller)
	}
	return s.handleRequest(request)
}

func (s *server) getSession(id sessionID) *inboundSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions.getSession(id, time.Now())
}

// openRequest returns nil if packet is not authentic or not well-formed.
func openRequest(session *inboundSession, packet []byte, from netip.AddrPort) *inboundPacket {
	request := &inboundPacket{session: session, from: from, size: len(packet)}
	if !openPacket(&session.keys.request, packet, requestHeaderSize, &request.requestBody) {
		return nil
	}
	request.isValidated = request.token == session.computeToken(from)
	return request
}

func (p *inboundPacket) hasUnverifiedProof() bool {
	return p.proof != nil && p.isValidated && p.session.caller.Load() == nil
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
	for _, queue := range s.handshakes {
		queue.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.expiryTimer != nil {
		s.expiryTimer.Stop()
	}
}
