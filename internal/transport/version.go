package transport

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
)

// A version refusal is versionRefusalType, the first byte and the call id of the
// refused request, and the sender's format version. Every format version keeps
// this layout and that of a long request header.
const (
	versionRefusalType = 0
	refusedPrefixSize  = 1 + len(callID{})
	versionRefusalSize = 1 + refusedPrefixSize + 1
)

func newVersionError(address netip.AddrPort, version byte) error {
	return fmt.Errorf("%w: the peer at %s uses packet format %d, but this peer uses packet format %d", codec.ErrUnsupported, address, version, formatVersion)
}

// isForeignRequest reports whether packet starts like a long request of a later format version.
func isForeignRequest(packet []byte) bool {
	version := packet[0] >> 2
	return version > formatVersion && packet[0]&3 == longRequestType&3 && len(packet) >= longRequestHeaderSize+tagSize
}

// refuseVersion answers a foreign request for this server with a smaller packet.
func (s *server) refuseVersion(packet []byte, from netip.AddrPort) {
	context := sessionContext{s.network, s.id, x25519.Key(packet[shortRequestHeaderSize:])}
	if sessionID(packet[1:]) != context.computeVersionID(packet[0]>>2) {
		return
	}
	refusal := append(append([]byte{versionRefusalType}, packet[:refusedPrefixSize]...), formatVersion)
	_ = s.socket.writeSegments(refusal, len(refusal), from) // a failed write is a lost packet
}

// handleVersionRefusal fails the calls of the refused handshake. A refusal is not
// authentic, so it selects no format. That of a format check only makes later calls
// start a handshake.
func (c *client) handleVersionRefusal(packet []byte, from netip.AddrPort) (isWellFormed bool) {
	version := packet[len(packet)-1]
	if len(packet) != versionRefusalSize || version == formatVersion {
		return false
	}
	var refusedCalls []*outboundCall
	c.mutex.Lock()
	switch session := c.handshakes.getSession(sessionID(packet[2:]), time.Now()); {
	case session == nil:
	case session.handshake == nil:
		session.isLost = true
	case session.handshake.to.Address == from:
		session.isLost, refusedCalls = true, session.handshake.listWaitingCalls()
	}
	c.mutex.Unlock()
	for _, call := range refusedCalls {
		c.finishCall(call, nil, newVersionError(from, version))
	}
	return true
}
