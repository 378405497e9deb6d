package transport

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// inboundPrekey is a prekey that the server holds. server.mutex guards it.
type inboundPrekey struct {
	pair identity.PrekeyPair
	// usedSessions makes each ephemeral key open one session only. Otherwise an observer could
	// replay a read after writes of its own, and learn the prefix from the sizes of the replies.
	usedSessions replayFilter
	erasure      *time.Timer
}

// GetPrekey returns the server's current prekey, and generates one if that is due. Its
// private key is only in memory, for identity.PrekeyLifetime.
func (t *Transport) GetPrekey() identity.Prekey { return t.server.getPrekey(time.Now()) }

func (s *server) getPrekey(now time.Time) identity.Prekey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.prekeys); count > 0 && s.prekeys[count-1].pair.IsCurrentAt(now) {
		return s.prekeys[count-1].pair.Prekey
	}
	if s.isClosed {
		return identity.Prekey{}
	}
	if len(s.prekeys) == identity.MaxPrekeyCount {
		s.erasePrekey(s.prekeys[0])
	}
	added := &inboundPrekey{pair: s.key.GeneratePrekey(s.network, identity.NewPrekeyExpiry(now), rand.Reader)}
	added.erasure = time.AfterFunc(identity.PrekeyLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.erasePrekey(added)
	})
	s.prekeys = append(s.prekeys, added)
	return added.pair.Prekey
}

// erasePrekey needs the lock.
func (s *server) erasePrekey(erased *inboundPrekey) {
	erased.erasure.Stop()
	erased.pair = identity.PrekeyPair{}
	s.prekeys = slices.DeleteFunc(s.prekeys, func(held *inboundPrekey) bool { return held == erased })
	s.prekeySessions.removeExpired(time.Now())
}

// handlePrekeyRequest is handlePacket for a request of a prekey session.
func (s *server) handlePrekeyRequest(header *packetHeader, packet []byte, from netip.AddrPort) (isWellFormed bool) {
	if session := s.getPrekeySession(sessionID(header.call[:])); session != nil {
		return s.runPrekeyRequest(session, header, packet, from)
	}
	return s.handleInitiation(packet, from)
}

func (s *server) getPrekeySession(id sessionID) *inboundSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.prekeySessions.getSession(id, time.Now())
}

// handleQueuedPrekeyRequest runs the request, or else answers it like an initiation.
func (s *server) handleQueuedPrekeyRequest(header *packetHeader, packet []byte, from netip.AddrPort) (isWellFormed bool) {
	if session := s.openPrekeySession(header); session != nil {
		return s.runPrekeyRequest(session, header, packet, from)
	}
	return s.sendControlPacket(s.acceptInitiation(packet, from), from)
}

// openPrekeySession returns the session of header. That is nil if the server lacks
// the prekey, or has had the session and lost it.
func (s *server) openPrekeySession(header *packetHeader) *inboundSession {
	id := sessionID(header.call[:])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.prekeys, func(held *inboundPrekey) bool {
		return prekeyID(held.pair.PublicKey[:]) == prekeyID(header.prekey[:])
	})
	if index >= 0 && !s.prekeys[index].usedSessions.contains(id) {
		held, pair := s.prekeys[index], s.prekeys[index].pair
		s.mutex.Unlock()
		session := s.readPrekeyMessage(header, &pair, rand.Reader)
		clear(pair.PrivateKey[:])
		s.mutex.Lock()
		if session != nil && !held.usedSessions.contains(id) { // another worker may have had a copy of the packet
			held.usedSessions.add(id)
			s.prekeySessions.addSession(id, session, time.Now())
			return session
		}
	}
	return s.prekeySessions.getSession(id, time.Now())
}

// runPrekeyRequest accepts no proof: the session's handshake hash has no value that the
// server has chosen for it.
func (s *server) runPrekeyRequest(session *inboundSession, header *packetHeader, packet []byte, from netip.AddrPort) (isWellFormed bool) {
	request := openRequest(session, header, packet, from)
	return request != nil && !request.isAuthenticated && request.proof == nil && s.handleRequest(request, time.Now())
}
