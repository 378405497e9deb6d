package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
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
func (s *sessionContext) deriveKey(key *sessionKey, private, public *x25519.Key) error {
	var shared x25519.Key
	if !x25519.Shared(&shared, private, public) {
		return errLowOrderPoint
	}
	secret, err := hkdf.Key(sha256.New, shared[:], nil, string(s.newPreimage("transport/key")), len(key.secret))
	copy(key.secret[:], secret)
	return err
}

func (s *sessionContext) deriveClientKey(key *sessionKey, private *x25519.Key) error {
	point, err := new(edwards25519.Point).SetBytes(s.server[:])
	if err != nil {
		return err
	}
	return s.deriveKey(key, private, (*x25519.Key)(point.BytesMontgomery()))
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
