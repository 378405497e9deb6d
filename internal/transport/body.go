package transport

import (
	"encoding/binary"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// maxRequestOverhead bounds the bytes of a request fragment that are not payload, without a proof.
	// The terms after the token are the fields of requestBody from timestamp on.
	maxRequestOverhead  = shortRequestHeaderSize + tagSize + 1 + len(addressToken{}) + binary.MaxVarintLen32 + 4 + binary.MaxVarintLen64 + 3 + 3 + 4
	requestFragmentSize = maxPacketSize - maxRequestOverhead
	prekeyFragmentSize  = requestFragmentSize - (prekeyRequestHeaderSize - shortRequestHeaderSize)
	proofSize           = len(identity.PeerID{}) + len(identity.Signature{})
	// maxResponseOverhead bounds the bytes of a reply fragment that are not payload.
	maxResponseOverhead = longResponseHeaderSize + tagSize + 1 + 2*binary.MaxVarintLen32 + 4
	// maxRetrySize bounds a response that has neither a fragment nor an offer.
	maxRetrySize           = maxResponseOverhead - 4 + binary.MaxVarintLen64
	replyFragmentSize      = maxPacketSize - maxResponseOverhead
	maxDatagramRequestSize = maxFragmentCount * requestFragmentSize
	maxDatagramReplySize   = maxFragmentCount * replyFragmentSize

	// amplificationFactor bounds the bytes sent to an unvalidated address, per byte received.
	amplificationFactor = 3
	// maxSessionCallCount bounds the server's replay bitmap to 2 KiB per session.
	maxSessionCallCount = 1 << 14
	// tick is the unit of timestamps.
	tick = 100 * time.Microsecond
)

// identityProof binds a session to the caller's id.
type identityProof struct {
	id        identity.PeerID
	signature identity.Signature
}

// requestBody is the plaintext of a packet from client to server.
type requestBody struct {
	isAuthenticated bool
	// isReplayable lets an authenticated call run without a valid token.
	isReplayable bool
	// isPoll marks the last packet of a flight, which the server answers with
	// the state of the call unless it has just reached the handler.
	isPoll bool
	token  addressToken
	proof  *identityProof
	// timestamp is the number of ticks since the call's first flight. It rises
	// with each flight.
	timestamp uint32
	// timeout is the number of milliseconds that the caller will still wait, rounded up.
	timeout uint32
	// receivedFragments are the reply fragments that the client holds.
	receivedFragments fragmentSet
	// finishedCall is 0, or 1 + the sequence number of a call that the server may evict.
	finishedCall uint16
	// payloadSize excludes padding. Above maxDatagramRequestSize, the payload
	// is uploaded over QUIC.
	payloadSize int
	// fragment has a count of 0 if the packet carries none.
	fragment fragment
}

// Code implements codec.Value.
func (b *requestBody) Code(c *codec.Codec) {
	hasToken, hasProof, hasFragment := b.token != addressToken{}, b.proof != nil, b.fragment.count > 0
	c.Flags(&b.isAuthenticated, &b.isReplayable, &b.isPoll, &hasToken, &hasProof, &hasFragment)
	if hasToken {
		c.Fixed(b.token[:])
	}
	if hasProof {
		if b.proof == nil {
			b.proof = &identityProof{}
		}
		b.proof.id.Code(c)
		c.Fixed(b.proof.signature[:])
	}
	codec.Uint(c, &b.timestamp)
	codec.Uint(c, &b.timeout)
	codec.Uint(c, &b.receivedFragments)
	codec.Uint(c, &b.finishedCall)
	codec.Uint(c, &b.payloadSize)
	if hasFragment {
		b.fragment.code(c, requestFragmentSize)
	}
	if b.payloadSize > MaxPayloadSize {
		c.Fail("payload size %d is out of range", b.payloadSize)
	}
}

type responseKind uint8

const (
	// kindFragment carries a fragment of the reply.
	kindFragment responseKind = iota
	// kindRetry asks for another flight, with the token and the missing fragments.
	kindRetry
	// kindPending reports that the handler has not replied yet.
	kindPending
	// kindUpload asks for the request over QUIC.
	kindUpload
	// kindDownload offers the reply over QUIC.
	kindDownload
	// kindEvicted reports that the handler ran and its reply is lost.
	kindEvicted
)

// responseBody is the plaintext of a packet from server to client.
type responseBody struct {
	kind responseKind
	// timestamp echoes a poll that arrived delay ticks ago.
	timestamp, delay uint32

	fragment          fragment      // kindFragment
	receivedFragments fragmentSet   // kindRetry: the request fragments that the server holds
	offer             transferOffer // kindUpload, kindDownload
}

// Code implements codec.Value.
func (b *responseBody) Code(c *codec.Codec) {
	codec.Uint(c, &b.kind)
	codec.Uint(c, &b.timestamp)
	codec.Uint(c, &b.delay)
	switch b.kind {
	case kindFragment:
		b.fragment.code(c, replyFragmentSize)
	case kindRetry:
		codec.Uint(c, &b.receivedFragments)
	case kindUpload, kindDownload:
		b.offer.Code(c)
	case kindPending, kindEvicted:
	default:
		c.Fail("unknown response kind %d", b.kind)
	}
}

// ticket is a random secret that authorizes one transfer over QUIC.
type ticket [32]byte

// maxOfferSize bounds the encoding of a transferOffer.
const maxOfferSize = len(ticket{}) + binary.MaxVarintLen64 + binary.MaxVarintLen32

// transferOffer invites the client to move a payload over QUIC.
type transferOffer struct {
	ticket ticket
	// bootID changes when the server restarts, which invalidates its QUIC connections.
	bootID      uint64
	payloadSize int
}

// Code implements codec.Value.
func (o *transferOffer) Code(c *codec.Codec) {
	c.Fixed(o.ticket[:])
	codec.Uint(c, &o.bootID)
	codec.Uint(c, &o.payloadSize)
	if o.payloadSize > MaxPayloadSize {
		c.Fail("payload size %d is out of range", o.payloadSize)
	}
}
