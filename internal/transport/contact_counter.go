package transport

import (
	"encoding/binary"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// frequentSessionCount prekey sessions have cost more than a handshake, with its packets and wake-ups.
	frequentSessionCount = 6
	// frequentReplyCount exceeds the calls of a lookup to one server.
	frequentReplyCount = 8
)

// ContactCounter tells which servers a client calls often enough for a handshake, whose
// session lasts longer and has shorter headers. The zero value is ready.
type ContactCounter struct {
	// sessionCounts has the prekey sessions of each server, by the start of its id, until resetTime.
	sessionCounts map[uint32]uint8
	resetTime     time.Duration
}

// AddReply counts reply number replyCount, from 1, of a prekey session with server. It
// reports whether to start a handshake.
func (c *ContactCounter) AddReply(server identity.PeerID, replyCount int, now time.Duration) (needsHandshake bool) {
	if replyCount > 1 {
		return replyCount%frequentReplyCount == 0
	}
	if now >= c.resetTime || len(c.sessionCounts) == maxOutboundSessionCount {
		c.sessionCounts, c.resetTime = map[uint32]uint8{}, now+outboundSessionLifetime
	}
	key := binary.LittleEndian.Uint32(server[:])
	c.sessionCounts[key] = min(c.sessionCounts[key]+1, frequentSessionCount)
	return c.sessionCounts[key] == frequentSessionCount
}
