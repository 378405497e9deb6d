package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/ladder"
)

// hotSessionExpansionCount is the number of expansions after which a session keeps its
// expanded key, which takes 1.3 kB and 0.4 µs to compute.
const hotSessionExpansionCount = 64

// recentKeys is a ring of the process's other keys that are expanded, so that a request
// and its reply need one expansion. recentKeyCount counts the insertions.
var (
	recentKeys     [512]atomic.Pointer[sessionKey]
	recentKeyCount atomic.Uint32
)

var errLowOrderPoint = errors.New("the public key has low order")

// sessionID is a hash of the network, the server and the ephemeral key. It lets
// a server reject a misdirected packet without public-key work.
type sessionID [8]byte

// sessionKey is the AES-128-GCM key of both directions, whose nonces are disjoint.
type sessionKey struct {
	secret         [16]byte
	expansionCount atomic.Uint32
	expanded       atomic.Pointer[cipher.AEAD]
}

func (k *sessionKey) getAEAD() cipher.AEAD {
	if expanded := k.expanded.Load(); expanded != nil {
		return *expanded
	}
	block, err := aes.NewCipher(k.secret[:])
	if err != nil {
		panic(err) // the key size is valid
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // block is AES
	}
	if k.expanded.Store(new(aead)); k.expansionCount.Add(1) < hotSessionExpansionCount {
		if evicted := recentKeys[recentKeyCount.Add(1)%uint32(len(recentKeys))].Swap(k); evicted != nil {
			evicted.expanded.Store(nil)
		}
	}
	return aead
}

// sessionContext is the public input of a key agreement.
type sessionContext struct {
	network   identity.NetworkID
	server    identity.PeerID
	ephemeral x25519.Key
}

func (s *sessionContext) newPreimage(domain string) []byte {
	return s.newVersionPreimage(domain, formatVersion)
}

func (s *sessionContext) newVersionPreimage(domain string, version byte) []byte {
	return s.network.NewPreimage(domain, codec.Func(func(c *codec.Codec) {
		c.FormatVersion("transport", uint64(version))
		s.server.Code(c)
		c.Fixed(s.ephemeral[:])
	}))
}

func (s *sessionContext) computeID() sessionID { return s.computeVersionID(formatVersion) }

func (s *sessionContext) computeVersionID(version byte) sessionID {
	digest := sha256.Sum256(s.newVersionPreimage("transport/id", version))
	return sessionID(digest[:])
}

// deriveKey does one X25519 operation, with either side's private key and the
// other side's public key.
func (s *sessionContext) deriveKey(key *sessionKey, private *x25519.Key, public ladder.Point) error {
	shared, isValid := public.ComputeSecret(private)
	if !isValid {
		return errLowOrderPoint
	}
	// This is HKDF with no salt and one block of output.
	pseudorandomKey := computeHMAC([sha256.Size]byte{}, shared[:])
	output := computeHMAC(pseudorandomKey, append(s.newPreimage("transport/key"), 1))
	copy(key.secret[:], output[:])
	return nil
}

// computeHMAC is HMAC-SHA256 without the 7 allocations of crypto/hmac.
func computeHMAC(key [sha256.Size]byte, message []byte) [sha256.Size]byte {
	hashWithPad := func(pad byte, data []byte) [sha256.Size]byte {
		block := make([]byte, sha256.BlockSize, 4*sha256.BlockSize)
		copy(block, key[:])
		for index := range block {
			block[index] ^= pad
		}
		return sha256.Sum256(append(block, data...))
	}
	inner := hashWithPad(0x36, message)
	return hashWithPad(0x5c, inner[:])
}

func (s *sessionContext) deriveClientKey(key *sessionKey, private *x25519.Key) error {
	public, err := ladder.DecodeEdwards(s.server)
	if err != nil {
		return err
	}
	return s.deriveKey(key, private, public)
}

func (s *sessionContext) deriveServerKey(key *sessionKey, private *x25519.Key) error {
	return s.deriveKey(key, private, ladder.DecodeMontgomery(s.ephemeral))
}

// convertPrivateKey returns the X25519 form of key (RFC 8032, section 5.1.5).
func convertPrivateKey(key identity.Key) x25519.Key {
	digest := sha512.Sum512(key.Private().Seed())
	return x25519.Key(digest[:])
}

// ephemeralKey is a client's key pair for at most one session with each server.
type ephemeralKey struct {
	private, public x25519.Key
	signing         sync.Once
	proof           *identityProof
}

func newEphemeralKey() *ephemeralKey {
	k := &ephemeralKey{}
	_, _ = rand.Read(k.private[:]) // never fails
	x25519.KeyGen(&k.public, &k.private)
	return k
}

// getProof signs on its first call. The proof names no server: a server that
// receives it cannot use it elsewhere, because it lacks the private key.
func (k *ephemeralKey) getProof(network identity.NetworkID, key identity.Key) *identityProof {
	k.signing.Do(func() { k.proof = &identityProof{key.ID(), key.Sign(newProofPreimage(network, &k.public))} })
	return k.proof
}

func newProofPreimage(network identity.NetworkID, ephemeral *x25519.Key) []byte {
	return (&sessionContext{network: network, ephemeral: *ephemeral}).newPreimage("transport/proof")
}
