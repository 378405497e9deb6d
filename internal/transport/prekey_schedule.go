package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"hash"
	"sync"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/identity"
)

// prekeyProtocolName is the first handshake hash and the first chaining key, with zeros up to their size.
const prekeyProtocolName = "Noise_N_25519_AESGCM_SHA256"

// prekeySchedule derives the keys of the one message of prekeyProtocolName, with an empty payload. The
// general state machine of package noise gives the same, but its garbage was 40% of a server's under reads.
type prekeySchedule struct {
	// digests serve one HMAC at a time, for which newDigest returns them in turn.
	digests     [2]hash.Hash
	digestCount int
	newDigest   func() hash.Hash
	// These fields keep the arguments of interface calls off the heap.
	chainingKey, handshakeHash [sha256.Size]byte
	agreement                  x25519.Key
	nonce                      [12]byte
	tag                        [tagSize]byte
}

var prekeySchedulePool = sync.Pool{New: func() any {
	s := &prekeySchedule{digests: [2]hash.Hash{sha256.New(), sha256.New()}}
	s.newDigest = func() hash.Hash {
		s.digestCount++
		digest := s.digests[s.digestCount&1]
		digest.Reset()
		return digest
	}
	return s
}}

// prekeyResult is what both sides of a prekey session derive.
type prekeyResult struct {
	// tag ends the Noise message.
	tag                          [tagSize]byte
	binding, firstKey, secondKey [32]byte
}

// derivePrekeyResult takes the public keys of the message, and their X25519 result.
func derivePrekeyResult(network identity.NetworkID, server identity.PeerID, prekey, ephemeral, agreement *x25519.Key) prekeyResult {
	s, _ := prekeySchedulePool.Get().(*prekeySchedule)
	defer s.release()
	s.agreement, s.chainingKey = *agreement, [sha256.Size]byte{}
	copy(s.chainingKey[:], prekeyProtocolName)
	s.handshakeHash = s.chainingKey
	s.mixHash(appendPrologue(make([]byte, 0, maxPreimageSize), network, server))
	s.mixHash(prekey[:])
	s.mixHash(ephemeral[:])
	var messageKey [32]byte
	s.chainingKey, messageKey = s.deriveKeys(s.agreement[:])
	newAEAD(messageKey[:]).Seal(s.tag[:0], s.nonce[:], nil, s.handshakeHash[:])
	s.mixHash(s.tag[:])
	firstKey, secondKey := s.deriveKeys(nil)
	return prekeyResult{s.tag, s.handshakeHash, firstKey, secondKey}
}

// mixHash is Noise's MixHash.
func (s *prekeySchedule) mixHash(data []byte) {
	s.handshakeHash = sha256.Sum256(append(append(make([]byte, 0, sha256.Size+maxPreimageSize), s.handshakeHash[:]...), data...))
}

// deriveKeys is Noise's HKDF of chainingKey and input, with two outputs.
func (s *prekeySchedule) deriveKeys(input []byte) (first, second [32]byte) {
	keys, err := hkdf.Key(s.newDigest, input, s.chainingKey[:], "", len(first)+len(second))
	if err != nil {
		panic(err) // the length is valid
	}
	defer clear(keys)
	return [32]byte(keys), [32]byte(keys[len(first):])
}

// release erases the secrets of s, and ends its use.
func (s *prekeySchedule) release() {
	s.chainingKey, s.agreement = [sha256.Size]byte{}, x25519.Key{}
	for range s.digests { // Reset leaves the last input in the buffer
		_, _ = s.newDigest().Write(s.agreement[:]) // never fails
	}
	prekeySchedulePool.Put(s)
}

// newAEAD returns AES-GCM for a key of 16 or 32 bytes.
func newAEAD(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // the key size is valid
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // block is AES
	}
	return aead
}
