package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
)

// A reset answers a request of a session that the server does not have, as in RFC 9000,
// section 10.3. It is resetType, the request's call id and the session's reset token,
// and is smaller than any request.
const (
	resetType = 2
	resetSize = 1 + len(callID{}) + len(resetToken{})
)

// resetToken is secret until the server has lost the session. So no third party
// can make a client repeat a call in another session.
type resetToken [16]byte

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// deriveResetKey gives the same result after a restart.
func deriveResetKey(config *Config) []byte {
	return computeMAC(config.Key.Private().Seed(), config.Network.NewPreimage("transport/reset", codec.Func(func(*codec.Codec) {})))
}

func (s *server) computeResetToken(id sessionID) resetToken {
	return resetToken(computeMAC(s.resetKey, id[:]))
}

func newReset(call callID, token resetToken) []byte {
	return slices.Concat([]byte{resetType}, call[:], token[:])
}

// isResetBy reports whether packet is an authentic reset for call, which is of this session.
func (s *outboundSession) isResetBy(packet []byte, call callID) bool {
	return s.handshake == nil && hmac.Equal(packet, newReset(call, s.resetToken))
}

// handleReset starts the call again in a new session. Each other call of the lost
// session gets its own reset when it next transmits.
func (c *client) handleReset(packet []byte) (isWellFormed bool) {
	if len(packet) != resetSize {
		return false
	}
	c.mutex.Lock()
	call := c.calls[callID(packet[1:])]
	if call == nil || !call.session.isResetBy(packet, call.getID()) {
		c.mutex.Unlock()
		return call == nil // late or duplicate
	}
	call.session.isLost = true
	if call.resetCount++; call.resetCount > maxRetryCount {
		c.mutex.Unlock()
		return true
	}
	c.assignSession(call, c.selectSession(call.to, time.Now()))
	if err := c.beginTransmissionAndUnlock(call, nil); err != nil {
		c.finishCall(call, nil, err)
	}
	return true
}
