package transport

import (
	"crypto/rand"
	"net/netip"
	"time"
)

// acceptanceLifetime covers the retransmissions of an initiation.
const acceptanceLifetime = callRetention

// acceptanceKey includes the address, since an acceptance has that address's token.
type acceptanceKey struct {
	handshake sessionID
	from      netip.AddrPort
}

// isInitiation reports whether packet is an initiation or a prekey request for this server,
// as far as that shows without public-key work.
func (s *server) isInitiation(packet []byte) bool {
	if len(packet) < handshakePacketSize {
		return false
	}
	header, _ := parseHeader(packet)
	expected := newInitiationHeader(s.network, s.id, header.ephemeral)
	return header == expected || header.prekey != nil && sessionID(header.call[:]) == sessionID(expected.call[:])
}

// handleInitiation queues the key agreement, unless packet is a retransmission.
func (s *server) handleInitiation(packet []byte, from netip.AddrPort) (isWellFormed bool) {
	if !s.isInitiation(packet) {
		return false
	}
	key := acceptanceKey{sessionID(packet[1:]), from}
	if !s.sendControlPacket(s.getAcceptance(key), from) {
		s.selectQueue(s.agreements, from).addPacket(key.handshake, packet, from)
	}
	return true
}

// sendControlPacket sends an acceptance, a reset or a version refusal. It returns false if packet is nil.
func (s *server) sendControlPacket(packet []byte, to netip.AddrPort) bool {
	if packet != nil {
		_ = s.socket.writeSegments(packet, len(packet), to) // a failed write is a lost packet
	}
	return packet != nil
}

func (s *server) getAcceptance(key acceptanceKey) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if acceptance := s.acceptances.getSession(key, time.Now()); acceptance != nil {
		return acceptance[:]
	}
	return nil
}

// acceptInitiation returns the acceptance, or nil if initiation is not authentic. from
// is zero for a sealed initiation.
func (s *server) acceptInitiation(initiation []byte, from netip.AddrPort) []byte {
	if !s.isInitiation(initiation) {
		return nil
	}
	key := acceptanceKey{sessionID(initiation[1:]), from}
	if acceptance := s.getAcceptance(key); acceptance != nil {
		return acceptance
	}
	session, acceptance := s.readInitiation(initiation, from, rand.Reader)
	if session == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unconfirmedSessions.addSession(session.id, session, time.Now())
	s.acceptances.addSession(key, (*[handshakePacketSize]byte)(acceptance), time.Now())
	return acceptance
}
