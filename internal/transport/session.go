package transport

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// outboundSessionLifetime is the period of key rotation.
	outboundSessionLifetime = 30 * time.Minute
	// inboundSessionLifetime bounds the age of an address token. It outlasts
	// the calls of a client that rotates on time.
	inboundSessionLifetime = 2 * outboundSessionLifetime
	// defaultInboundSessionCount holds 10,000 peers during a key rotation.
	defaultInboundSessionCount = 1 << 15
	// maxOutboundSessionCount lets a gateway stay warm with 60,000 servers.
	maxOutboundSessionCount = 1 << 16
	// maxFinishedCallCount bounds the calls that a session has yet to report as finished.
	maxFinishedCallCount = 256
)

// sessionCache is an LRU cache whose entries expire. It needs no timer:
// insertions remove expired entries.
type sessionCache[K comparable, V any] struct {
	lifetime time.Duration
	entries  *simplelru.LRU[K, sessionEntry[V]]
}

type sessionEntry[V any] struct {
	session *V
	expiry  time.Time
}

func newSessionCache[K comparable, V any](maxCount int, lifetime time.Duration) sessionCache[K, V] {
	entries, _ := simplelru.NewLRU[K, sessionEntry[V]](maxCount, nil) // the size is positive
	return sessionCache[K, V]{lifetime, entries}
}

// getSession returns nil if there is no unexpired session for key.
func (c *sessionCache[K, V]) getSession(key K, now time.Time) *V {
	if entry, _ := c.entries.Get(key); now.Before(entry.expiry) {
		return entry.session
	}
	return nil
}

func (c *sessionCache[K, V]) addSession(key K, session *V, now time.Time) {
	c.entries.Add(key, sessionEntry[V]{session, now.Add(c.lifetime)})
	c.removeExpired(now)
}

// removeExpired stops at the least recently used entry that has not expired.
func (c *sessionCache[K, V]) removeExpired(now time.Time) {
	for _, oldest, exists := c.entries.GetOldest(); exists && !now.Before(oldest.expiry); _, oldest, exists = c.entries.GetOldest() {
		c.entries.RemoveOldest()
	}
}

// moveSession returns the session for key, or nil, and moves it to target with its expiry.
func (c *sessionCache[K, V]) moveSession(key K, target *sessionCache[K, V], now time.Time) *V {
	entry, _ := c.entries.Peek(key)
	if !now.Before(entry.expiry) {
		return nil
	}
	c.entries.Remove(key)
	target.addSession(key, entry.session, entry.expiry.Add(-target.lifetime))
	return entry.session
}

// outboundSession is a client's state for one endpoint. client.mutex guards its mutable fields.
type outboundSession struct {
	sessionSecrets
	resetToken resetToken
	// handshake is not nil in a pending session. That has no key, unless it is a prekey session.
	handshake *outboundHandshake
	signing   sync.Once
	proof     *identityProof

	// isLost keeps new calls out of a session that the server does not have.
	isLost bool
	// token is the latest from the server, or zero.
	token addressToken
	// sealedToken is the latest from a sealed reply, or zero.
	sealedToken addressToken
	// isProven reports that the server instance that issued token has accepted a proof.
	isProven bool

	callCount     uint16
	finishedCalls []uint16
	rtt           rttEstimator
	// bundleCallTime is when the latest call with CallOptions.MayBundle started.
	bundleCallTime time.Time
}

// acceptsCalls is false for nil.
func (s *outboundSession) acceptsCalls() bool {
	return s != nil && s.callCount < maxSessionCallCount && !s.isLost
}

// hasKey reports whether the session can send requests.
func (s *outboundSession) hasKey() bool {
	return s.handshake == nil || s.handshake.isPrepared.Load() && s.handshake.initiator.initiation == nil
}

func (s *outboundSession) hasToken() bool { return s.token != addressToken{} }

func (s *outboundSession) setToken(token addressToken) {
	if token != s.token {
		s.token, s.isProven = token, false
	}
}

// getProof signs on its first call. It needs no lock.
func (s *outboundSession) getProof(network identity.NetworkID, key identity.Key) *identityProof {
	s.signing.Do(func() { s.proof = &identityProof{key.ID(), key.Sign(s.newProofPreimage(network))} })
	return s.proof
}

func (s *outboundSession) newRequestHeader(sequence uint16) packetHeader {
	header := packetHeader{packetType: shortRequestType, call: newCallID(s.id, sequence)}
	if s.handshake != nil {
		prekeySession := s.handshake.prekeySession
		header.packetType, header.ephemeral, header.prekey = longRequestType, [32]byte(prekeySession.ephemeral.pair.Public), prekeySession.fields
	}
	return header
}

func (s *outboundSession) addFinishedCall(sequence uint16) {
	if len(s.finishedCalls) < maxFinishedCallCount {
		s.finishedCalls = append(s.finishedCalls, sequence)
	}
}

// takeFinishedCall returns a value for requestBody.finishedCall.
func (s *outboundSession) takeFinishedCall() uint16 {
	last := len(s.finishedCalls) - 1
	if last < 0 {
		return 0
	}
	sequence := s.finishedCalls[last]
	s.finishedCalls = s.finishedCalls[:last]
	return sequence + 1
}

// inboundSession is one instance of a session on the server.
type inboundSession struct {
	sessionSecrets
	// responseCount is the next counter of a response packet.
	responseCount atomic.Uint64
	// tokenSecret distinguishes this instance from others with the same id,
	// whose authenticated packets it therefore rejects.
	tokenSecret [16]byte
	// caller is nil until a proof is verified.
	caller atomic.Pointer[identity.PeerID]
	// dispatched is a bitmap of the sequence numbers that reached the handler.
	// server.mutex guards it.
	dispatched []byte
}

// computeToken is a MAC of address. Its input has a fixed length and its output
// is truncated, so length extension does not apply.
func (s *inboundSession) computeToken(address netip.AddrPort) addressToken {
	ip := address.Addr().As16()
	preimage := append(append(make([]byte, 0, 34), s.tokenSecret[:]...), ip[:]...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint16(preimage, address.Port()))
	digest[0] |= 0x80 // a zero token would give the nonce of a request
	return addressToken(digest[:])
}

func (s *inboundSession) isDispatched(sequence uint16) bool {
	index := int(sequence / 8)
	return index < len(s.dispatched) && s.dispatched[index]>>(sequence%8)&1 == 1
}

func (s *inboundSession) markDispatched(sequence uint16) {
	index := int(sequence / 8)
	if index >= len(s.dispatched) {
		s.dispatched = append(s.dispatched, make([]byte, index+1-len(s.dispatched))...)
	}
	s.dispatched[index] |= 1 << (sequence % 8)
}
