// Package v2 is the double-hashed key scheme: servers never see the multihash.
package v2

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// salt is the zero-padded prefix that IPIP-373 and IPNI hash before the multihash.
var salt = [64]byte([]byte("CR_DOUBLEHASH" + string(make([]byte, 64))))

// Scheme implements record.Scheme.
type Scheme struct{}

// Version returns 2.
func (Scheme) Version() keyspace.Version { return 2 }

// Locate returns HASH2.
func (Scheme) Locate(multihash []byte) keyspace.Position {
	return sha256.Sum256(append(salt[:], multihash...))
}

// NewEntry returns HASH2, the tag and the claim.
func (s Scheme) NewEntry(network identity.NetworkID, multihash []byte, claim record.Claim) record.Entry {
	position, tag := s.Locate(multihash), claim.ComputeTag(network, multihash)
	return record.Entry{Key: position[:], Tag: tag[:], Claim: claim}
}

// ParseEntry implements record.Scheme.
func (Scheme) ParseEntry(_ identity.NetworkID, entry *record.Entry) (keyspace.Position, record.Tag, error) {
	if len(entry.Key) != len(keyspace.Position{}) || len(entry.Tag) != len(record.Tag{}) {
		return keyspace.Position{}, record.Tag{}, fmt.Errorf("%w: a v2 entry has a 32-byte key and a 16-byte tag", record.ErrCrossScheme)
	}
	return keyspace.Position(entry.Key), record.Tag(entry.Tag), nil
}

// newCipher derives the cipher that only a peer with the whole HASH2 can use. Each
// key seals one page of a reply, so the cipher is one without a key schedule.
func newCipher(network identity.NetworkID, position keyspace.Position) cipher.AEAD {
	key := network.ComputeHash("page-key", position[:])
	aead, _ := chacha20poly1305.New(key[:]) // a 32-byte key is always valid
	return aead
}

// Seal encrypts the page under a random nonce.
func (Scheme) Seal(network identity.NetworkID, position keyspace.Position, page []byte) record.Group {
	nonce := make([]byte, chacha20poly1305.NonceSize, chacha20poly1305.NonceSize+len(page)+chacha20poly1305.Overhead)
	rand.Read(nonce)
	return newCipher(network, position).Seal(nonce, nonce, page, nil)
}

// Open decrypts the page.
func (Scheme) Open(network identity.NetworkID, position keyspace.Position, group record.Group) ([]byte, bool) {
	if len(group) < chacha20poly1305.NonceSize {
		return nil, false
	}
	page, err := newCipher(network, position).Open(nil, group[:chacha20poly1305.NonceSize], group[chacha20poly1305.NonceSize:], nil)
	return page, err == nil
}
