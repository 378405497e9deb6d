package transport

import (
	"crypto/cipher"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	formatVersion = 1
	// The first byte of a datagram is 00vvvvvd: format version and direction.
	requestPacketType  = formatVersion << 1
	responsePacketType = formatVersion<<1 | 1
	// quicHeaderBits has a bit in common with the first byte of every QUIC packet.
	quicHeaderBits = 0xc0

	// maxPacketSize fits the minimum MTU of IPv6 and equals QUIC's minimum.
	maxPacketSize = 1200
	// sealOverhead is a 12-byte nonce and a 16-byte tag.
	sealOverhead       = 28
	requestHeaderSize  = 1 + len(sessionID{}) + len(sessionChecksum{})
	responseHeaderSize = 1 + len(callID{})

	// requestFragmentSize leaves room for an identityProof in every request packet.
	requestFragmentSize = 1000
	replyFragmentSize   = 1120
	// maxResponseOverhead bounds the bytes of a reply fragment that are not payload.
	maxResponseOverhead    = maxPacketSize - replyFragmentSize
	maxDatagramRequestSize = maxFragmentCount * requestFragmentSize
	maxDatagramReplySize   = maxFragmentCount * replyFragmentSize

	// amplificationFactor bounds the bytes sent to an unvalidated address, per byte received.
	amplificationFactor = 3
	// maxSessionCallCount bounds the server's replay bitmap to 2 KiB per session.
	maxSessionCallCount = 1 << 14
)

// callID is the first 8 bytes of a sessionID and a big-endian sequence number.
type callID [10]byte

func newCallID(session *sessionID, sequence uint16) (id callID) {
	binary.BigEndian.PutUint16(id[copy(id[:8], session[:]):], sequence)
	return id
}

// addressToken proves that its sender receives packets at an address. It is
// valid for one instance of a session on the server.
type addressToken [8]byte

// identityProof binds a session instance to the caller's id.
type identityProof struct {
	id        identity.PeerID
	signature identity.Signature
}

// Code implements codec.Value.
func (p *identityProof) Code(c *codec.Codec) {
	p.id.Code(c)
	c.Fixed(p.signature[:])
}

// requestBody is the plaintext of a packet from client to server.
type requestBody struct {
	sequence uint16
	token    addressToken
	// timestamp is the number of microseconds since the call's first
	// transmission. A last fragment with a new, non-zero timestamp is a poll.
	timestamp uint64
	// timeout is the number of milliseconds that the caller will still wait, rounded up.
	timeout         uint32
	isAuthenticated bool
	proof           *identityProof
	// receivedFragments are the reply fragments that the client holds.
	receivedFragments fragmentSet
	// finishedCall is 0, or 1 + the sequence number of a call that the server may evict.
	finishedCall uint16
	// payloadSize excludes padding. Above maxDatagramRequestSize, the payload
	// is uploaded over QUIC.
	payloadSize int
	fragment    fragment
}

// Code implements codec.Value.
func (b *requestBody) Code(c *codec.Codec) {
	codec.Uint(c, &b.sequence)
	c.Fixed(b.token[:])
	codec.Uint(c, &b.timestamp)
	codec.Uint(c, &b.timeout)
	c.Flags(&b.isAuthenticated)
	codec.Optional(c, &b.proof)
	codec.Uint(c, &b.receivedFragments)
	codec.Uint(c, &b.finishedCall)
	codec.Uint(c, &b.payloadSize)
	b.fragment.code(c, requestFragmentSize)
	if b.sequence >= maxSessionCallCount || b.payloadSize > MaxPayloadSize {
		c.Fail("sequence %d or payload size %d is out of range", b.sequence, b.payloadSize)
	}
}

type responseKind uint8

const (
	// kindFragment carries a fragment of the reply.
	kindFragment responseKind = iota
	// kindRetry asks for an immediate poll with the token and the missing fragments.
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
	kind  responseKind
	token addressToken
	// timestamp echoes a request packet that arrived delay microseconds ago.
	timestamp, delay uint64

	fragment          fragment      // kindFragment
	receivedFragments fragmentSet   // kindRetry: the request fragments that the server holds
	offer             transferOffer // kindUpload, kindDownload
}

// Code implements codec.Value.
func (b *responseBody) Code(c *codec.Codec) {
	codec.Uint(c, &b.kind)
	c.Fixed(b.token[:])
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
const maxOfferSize = len(ticket{}) + 2*binary.MaxVarintLen64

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

// sealPacket returns header followed by the encryption of body, which
// authenticates header. dataSize is the size of the body's fragment.
func sealPacket(aead cipher.AEAD, header []byte, body codec.Value, dataSize int) []byte {
	const maxFieldsSize = 136
	packet := append(make([]byte, 0, len(header)+maxFieldsSize+dataSize+sealOverhead), header...)
	plaintext := codec.Append(packet, body)[len(header):]
	return aead.Seal(packet, nil, plaintext, header) //nolint:gosec // the AEAD generates a random nonce
}

// openPacket reverses sealPacket and reports whether the packet is authentic
// and well-formed. body does not alias packet.
func openPacket(key *packetKey, packet []byte, headerSize int, body codec.Value) bool {
	plaintext, err := key.newAEAD().Open(nil, nil, packet[headerSize:], packet[:headerSize])
	return err == nil && codec.Decode(plaintext, body) == nil
}
