package transport

import (
	"crypto/cipher"
	"encoding/binary"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	formatVersion = 3
	// The first byte of a datagram is 00vvvvrl: format version, response and long header.
	// Version 0 has the version refusal, the acceptance and the reset.
	shortRequestType  = formatVersion << 2
	longRequestType   = shortRequestType | 1
	shortResponseType = shortRequestType | 2
	longResponseType  = shortRequestType | 3
	// quicHeaderBits has a bit in common with the first byte of every QUIC packet.
	quicHeaderBits = 0xc0

	// maxPacketSize fits the minimum MTU of IPv6 and equals QUIC's minimum.
	maxPacketSize = 1200
	tagSize       = 16

	shortRequestHeaderSize = 1 + len(callID{}) + 2
	longRequestHeaderSize  = shortRequestHeaderSize + x25519.Size
	// A long request that is longer than an initiation is a prekey request.
	prekeyRequestHeaderSize = longRequestHeaderSize + len(prekeyFields{})
	shortResponseHeaderSize = 1 + len(callID{}) + 4
	longResponseHeaderSize  = shortResponseHeaderSize + len(addressToken{})
)

// callID is a sessionID and a big-endian sequence number.
type callID [10]byte

func newCallID(session sessionID, sequence uint16) (id callID) {
	binary.BigEndian.PutUint16(id[copy(id[:], session[:]):], sequence)
	return id
}

func (id callID) getSequence() uint16 { return binary.BigEndian.Uint16(id[len(sessionID{}):]) }

// addressToken proves that its sender receives packets at an address. It is
// valid for one instance of a session on the server, and never zero.
type addressToken [8]byte

// packetHeader is the associated data of a packet, and determines its nonce.
type packetHeader struct {
	packetType byte
	// isSealed adds sealedBit to the encoded type.
	isSealed bool
	call     callID
	// counter numbers the request packets of a call, or the response packets
	// of a session instance.
	counter uint32
	// ephemeral is in an initiation and a prekey request, and prekey only in the latter.
	ephemeral x25519.Key
	prekey    *prekeyFields
	// token is in a long response. The receiver of a short one must fill it in.
	token addressToken
}

func (h *packetHeader) isRequest() bool { return h.packetType < shortResponseType }

func (h *packetHeader) getSize() int {
	if h.prekey != nil {
		return prekeyRequestHeaderSize
	}
	return [...]int{shortRequestHeaderSize, longRequestHeaderSize, shortResponseHeaderSize, longResponseHeaderSize}[h.packetType&3]
}

func (h *packetHeader) appendTo(buffer []byte) []byte {
	first := h.packetType
	if h.isSealed {
		first |= sealedBit
	}
	buffer = append(append(buffer, first), h.call[:]...)
	if h.isRequest() {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.counter))
	} else {
		buffer = binary.BigEndian.AppendUint32(buffer, h.counter)
	}
	switch h.packetType {
	case longRequestType:
		if buffer = append(buffer, h.ephemeral[:]...); h.prekey != nil {
			return append(buffer, h.prekey[:]...)
		}
	case longResponseType:
		return append(buffer, h.token[:]...)
	}
	return buffer
}

// parseHeader reports whether packet has a known type and room for a tag. The header may alias packet.
func parseHeader(packet []byte) (packetHeader, bool) { return parseHeaderAs(packet, packet[0]) }

func parseHeaderAs(packet []byte, packetType byte) (h packetHeader, isValid bool) {
	if h.packetType = packetType; h.packetType&^3 != shortRequestType || len(packet) < h.getSize()+tagSize {
		return h, false
	}
	rest := packet[1+copy(h.call[:], packet[1:]) : h.getSize()]
	if h.isRequest() {
		h.counter = uint32(binary.BigEndian.Uint16(rest))
		if copy(h.ephemeral[:], rest[2:]); packetType == longRequestType && len(packet) > handshakePacketSize {
			h.prekey = (*prekeyFields)(packet[longRequestHeaderSize:])
		}
	} else {
		h.counter = binary.BigEndian.Uint32(rest)
		copy(h.token[:], rest[4:])
	}
	return h, h.call.getSequence() < maxSessionCallCount && (h.packetType != longResponseType || h.token != addressToken{})
}

// getNonce is unique under the session key. The client never repeats a sequence
// number and counter. The server never repeats a counter.
func (h *packetHeader) getNonce() (nonce [12]byte) {
	if h.isRequest() {
		binary.BigEndian.PutUint32(nonce[8:], uint32(h.call.getSequence())<<16|h.counter)
	} else {
		binary.BigEndian.PutUint32(nonce[copy(nonce[:], h.token[:]):], h.counter)
	}
	return nonce
}

// openPacket decrypts packet in place and reports whether it is authentic and
// well-formed. body does not alias packet.
func openPacket(aead cipher.AEAD, header *packetHeader, packet []byte, body codec.Value) bool {
	scratch, ciphertext := newFlight(), packet[header.getSize():]
	defer scratch.release()
	scratch.nonce = header.getNonce()
	plaintext, err := aead.Open(ciphertext[:0], scratch.nonce[:], ciphertext, packet[:header.getSize()])
	return err == nil && codec.Decode(plaintext, body) == nil
}
