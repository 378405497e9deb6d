package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
)

// A version refusal is versionRefusalType, the first byte and the call id of the
// refused request, and the sender's format version. Every format version keeps
// this layout and those of the request headers and the reset.
const (
	versionRefusalType = 0
	refusedPrefixSize  = 1 + len(callID{})
	versionRefusalSize = 1 + refusedPrefixSize + 1
)

func newVersionError(address netip.AddrPort, version byte) error {
	return fmt.Errorf("%w: the peer at %s uses packet format %d, but this peer uses packet format %d", codec.ErrUnsupported, address, version, formatVersion)
}

// isForeignRequest reports whether packet starts like a request of another format version.
func isForeignRequest(packet []byte) bool {
	version, header := packet[0]>>2, packetHeader{packetType: shortRequestType | packet[0]&3}
	return version != 0 && version != formatVersion && header.isRequest() && len(packet) >= header.getSize()+tagSize
}

// handleForeignRequest answers with a smaller packet. An initiation for this server gets a
// version refusal. Any other request belongs to a session of a binary that this one has
// replaced. It gets a reset, so that its sender starts a handshake and learns the format.
func (s *server) handleForeignRequest(packet []byte, from netip.AddrPort) {
	id, version := sessionID(packet[1:]), packet[0]>>2
	if packet[0]&3 == shortRequestType&3 {
		if s.getSession(id, time.Now()) == nil { // the reset token of a session that exists is secret
			s.sendControlPacket(newReset(callID(packet[1:]), s.computeResetToken(id)), from)
		}
		return
	}
	context := sessionContext{s.network, s.id, x25519.Key(packet[shortRequestHeaderSize:])}
	if id != context.computeVersionID(version) {
		return
	}
	s.sendControlPacket(slices.Concat([]byte{versionRefusalType}, packet[:refusedPrefixSize], []byte{formatVersion}), from)
	if s.onVersionRefusal != nil {
		s.onVersionRefusal(from, newVersionError(from, version))
	}
}

// handleVersionRefusal fails the calls of the refused handshake. A refusal is not
// authentic, so it selects no format.
func (c *client) handleVersionRefusal(packet []byte, from netip.AddrPort) (isWellFormed bool) {
	version := packet[len(packet)-1]
	if len(packet) != versionRefusalSize || version == formatVersion {
		return false
	}
	var refusedCalls []*outboundCall
	c.mutex.Lock()
	if session := c.handshakes.getSession(sessionID(packet[2:]), time.Now()); session != nil && session.handshake.to.Address == from {
		session.isLost, refusedCalls = true, session.handshake.listWaitingCalls()
	}
	c.mutex.Unlock()
	for _, call := range refusedCalls {
		c.finishCall(call, nil, newVersionError(from, version))
	}
	return true
}
