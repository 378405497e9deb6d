package transport

import (
	"fmt"
	"net/netip"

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

// isForeignRequest reports whether packet starts like a long request of another format version.
func isForeignRequest(packet []byte) bool {
	version := packet[0] >> 2
	return version != 0 && version != formatVersion && packet[0]&3 == longRequestType&3 && len(packet) >= longRequestHeaderSize+tagSize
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

// handleVersionRefusal fails the refused call. A refusal is not authentic, so it
// counts only from the call's address, and while the call has had no response.
func (c *client) handleVersionRefusal(packet []byte, from netip.AddrPort) (isWellFormed bool) {
	version := packet[len(packet)-1]
	if len(packet) != versionRefusalSize || version == formatVersion {
		return false
	}
	c.mutex.Lock()
	call := c.calls[callID(packet[2:])]
	isRefused := call != nil && !call.hasResponse && call.to.Address == from
	c.mutex.Unlock()
	if isRefused {
		c.finishCall(call, nil, newVersionError(from, version))
	}
	return true
}
