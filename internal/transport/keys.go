package transport

import (
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"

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

// sessionID names a session or a handshake. That of a handshake is a
// hash of the network, the server and the ephemeral key. It lets a server reject a
// misdirected packet without public-key work.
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
	aead := newAEAD(k.secret[:])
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

// maxPreimageSize is the capacity with which appendPreimage does not allocate.
const maxPreimageSize = 128

func (s *sessionContext) appendPreimage(buffer []byte, domain string, version byte) []byte {
	buffer = binary.AppendUvarint(s.network.AppendDomain(buffer, domain), uint64(version))
	return append(append(buffer, s.server[:]...), s.ephemeral[:]...)
}

// appendPrologue appends that of every Noise pattern.
func appendPrologue(buffer []byte, network identity.NetworkID, server identity.PeerID) []byte {
	return (&sessionContext{network: network, server: server}).appendPreimage(buffer, "transport/handshake", formatVersion)
}

func (s *sessionContext) computeID() sessionID { return s.computeVersionID(formatVersion) }

func (s *sessionContext) computeVersionID(version byte) sessionID {
	digest := sha256.Sum256(s.appendPreimage(make([]byte, 0, maxPreimageSize), "transport/id", version))
	return sessionID(digest[:])
}

// convertPublicKey returns the X25519 form of id (RFC 7748, section 4.1).
func convertPublicKey(id identity.PeerID) (x25519.Key, error) {
	point, err := new(edwards25519.Point).SetBytes(id[:])
	if err != nil {
		return x25519.Key{}, err
	}
	if new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return x25519.Key{}, errLowOrderPoint
	}
	return x25519.Key(point.BytesMontgomery()), nil
}

// convertPrivateKey returns the X25519 form of key (RFC 8032, section 5.1.5).
func convertPrivateKey(key identity.Key) x25519.Key {
	digest := sha512.Sum512(key.Private().Seed())
	return x25519.Key(digest[:])
}

// sessionSecrets is the result of a key agreement, which is constant and equal on both sides.
type sessionSecrets struct {
	id  sessionID
	key sessionKey
	// binding is the handshake hash.
	binding [32]byte
	// transferKey binds the session's QUIC transfers to their connection.
	transferKey [16]byte
}

// newProofPreimage returns what a caller signs. The handshake hash covers the server's
// id and both ephemeral keys, so the proof is valid in no other session.
func (s *sessionSecrets) newProofPreimage(network identity.NetworkID) []byte {
	return (&sessionContext{network: network, ephemeral: s.binding}).appendPreimage(make([]byte, 0, maxPreimageSize), "transport/proof", formatVersion)
}
