package transport

import (
	"crypto/rand"
	"net/netip"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// Packet format 1, the legacy format, derives a session's key from the client's ephemeral
// key and the server's static key alone. A network uses it only during its upgrade, and
// only between two peers of which one has no other format.
const (
	legacyFormatVersion = 1
	// upgradeBit is set in the last byte of a legacy ephemeral key whose owner also has
	// formatVersion. X25519 ignores the bit, but the session key and the proof cover it. A
	// server that has formatVersion opens no session for such a key, so nobody can force a downgrade.
	upgradeBit = 0x80
)

func hasUpgradeBit(ephemeral *x25519.Key) bool { return ephemeral[x25519.Size-1]&upgradeBit != 0 }

// isLegacyFormatAllowed is Config.AllowsLegacyFormat with its default.
func (c *Config) isLegacyFormatAllowed() bool {
	return c.AllowsLegacyFormat != nil && c.AllowsLegacyFormat()
}

// deriveLegacySecrets does one X25519 operation, as sessionContext.deriveKey does.
func (s *sessionSecrets) deriveLegacySecrets(context *sessionContext, private, public *x25519.Key) error {
	s.id, s.binding, s.isLegacy = context.computeVersionID(legacyFormatVersion), context.ephemeral, true
	return context.deriveKey(&s.key, private, public)
}

// computeLegacyResetToken lets a server end a legacy session after its own upgrade.
func (s *sessionSecrets) computeLegacyResetToken() resetToken {
	return resetToken(computeMAC(s.key.secret[:], s.id[:]))
}

// newLegacySession returns a session whose call 0 is reserved for wrapInitiation.
func newLegacySession(network identity.NetworkID, server identity.PeerID) (*outboundSession, error) {
	static, err := convertPublicKey(server)
	if err != nil {
		return nil, err
	}
	ephemeral, session := newEphemeralKey(), &outboundSession{callCount: 1}
	ephemeral.public[x25519.Size-1] |= upgradeBit
	err = session.deriveLegacySecrets(&sessionContext{network, server, ephemeral.public}, &ephemeral.private, &static)
	session.resetToken = session.computeLegacyResetToken()
	return session, err
}

// wrapInitiation returns a legacy request without a payload or a proof, whose fragment is
// initiation. A server with formatVersion accepts the initiation. A legacy server responds
// in the legacy session, and so proves that it has no other format.
func (s *outboundSession) wrapInitiation(initiation []byte, isSealed bool) []byte {
	// A legacy server answers an authenticated datagram with a token, but refuses an
	// authenticated sealed request that has no proof.
	request := sealedRequest{requestBody: requestBody{isAuthenticated: !isSealed, isPoll: true, timeout: convertTimeout(DefaultTimeout), fragment: fragment{count: 1, data: initiation}}}
	header := s.newRequestHeader(0, true)
	if isSealed {
		return sealMessage(&s.key, header, &request)
	}
	var f flight
	f.addPacket(s.key.getAEAD(), &header, &request.requestBody)
	return f.buffer
}

// readLegacyResponse returns the token of a legacy server's response to wrapInitiation.
func (s *outboundSession) readLegacyResponse(packet []byte, isSealed bool) (token addressToken, isAuthentic bool) {
	header, isValid := parseHeader(packet)
	var body codec.Value = &responseBody{}
	if isSealed {
		header, isValid = parseSealedHeader(packet)
		body = &sealedReply{}
	}
	return header.token, isValid && header.packetType == longResponseType && openPacket(s.key.getAEAD(), &header, packet, body)
}

// answerUpgradedClient returns the acceptance or the reset for a legacy request with
// upgradeBit, or nil if packet is not authentic. body decodes into request.
func (s *server) answerUpgradedClient(header *packetHeader, packet []byte, body codec.Value, request *requestBody, from netip.AddrPort) []byte {
	var secrets sessionSecrets
	context := sessionContext{s.network, s.id, header.ephemeral}
	if secrets.deriveLegacySecrets(&context, &s.privateKey, &header.ephemeral) != nil || !openPacket(secrets.key.getAEAD(), header, packet, body) {
		return nil
	}
	if header.call.getSequence() == 0 {
		return s.acceptInitiation(request.fragment.data, from)
	}
	return newReset(header.call, secrets.computeLegacyResetToken())
}

// formatCheckSize is that of an initiation's header and a zero tag. A server with
// formatVersion ignores such a packet, and a legacy server sends a version refusal.
const formatCheckSize = longRequestHeaderSize + tagSize

func isFormatCheck(packet []byte) bool {
	return len(packet) == formatCheckSize && [tagSize]byte(packet[longRequestHeaderSize:]) == [tagSize]byte{}
}

// newFormatCheck returns the packet to send after a timeout of call, or nil. It detects a
// server that was rolled back to the legacy format, which sends no reset. It needs the lock.
func (c *client) newFormatCheck(call *outboundCall, now time.Time) []byte {
	session := call.session
	if !c.allowsLegacyFormat() || session.isLegacy || session.handshake != nil || now.Sub(session.formatCheckTime) < maxRetransmitTimeout {
		return nil
	}
	var nonce x25519.Key
	_, _ = rand.Read(nonce[:]) // never fails
	header := newInitiationHeader(c.network, call.to.ID, nonce)
	session.formatCheckTime = now
	c.handshakes.addSession(sessionID(header.call[:]), session, now)
	return append(header.appendTo(nil), make([]byte, tagSize)...)
}

// recordSealedRequest replaces the format check for a server that only relays reach: a
// session is lost once no sealed request has been answered for DefaultTimeout. It needs the lock.
func (c *client) recordSealedRequest(session *outboundSession, now time.Time) {
	if session.sealTime.IsZero() || session.sealTime.Before(session.responseTime) {
		session.sealTime = now
	} else if now.Sub(session.sealTime) > DefaultTimeout && c.allowsLegacyFormat() {
		session.isLost = true
	}
}
