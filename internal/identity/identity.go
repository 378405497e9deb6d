// Package identity implements libp2p Ed25519 peer ids, domain-separated
// signatures and contacts.
package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// peerIDHeader is an identity multihash of 36 bytes around libp2p's
	// protobuf encoding of an Ed25519 public key.
	peerIDHeader = "\x00\x24\x08\x01\x12\x20"
	// privateKeyHeader starts libp2p's protobuf encoding of an Ed25519 private key.
	privateKeyHeader = "\x08\x01\x12\x40"
)

// PeerID is a peer's Ed25519 public key. Its text form is the libp2p peer id.
type PeerID [ed25519.PublicKeySize]byte

// ParsePeerID parses a base58 libp2p peer id.
func ParsePeerID(text string) (PeerID, error) {
	decoded, err := multihash.FromB58String(text)
	publicKey, isEd25519 := bytes.CutPrefix(decoded, []byte(peerIDHeader))
	if err != nil || !isEd25519 {
		return PeerID{}, fmt.Errorf("peer id %q is not a base58 libp2p Ed25519 id (12D3KooW...)", text)
	}
	return PeerID(publicKey), nil
}

// Position returns the node id, which is the same in every keyspace.
func (id PeerID) Position() keyspace.Position {
	var encoded [len(peerIDHeader) + len(id)]byte
	copy(encoded[copy(encoded[:], peerIDHeader):], id[:])
	return sha256.Sum256(encoded[:])
}

// Compare orders peer ids by their public keys.
func (id PeerID) Compare(other PeerID) int { return bytes.Compare(id[:], other[:]) }

// Multihash returns the binary form of the libp2p peer id.
func (id PeerID) Multihash() multihash.Multihash { return append([]byte(peerIDHeader), id[:]...) }

func (id PeerID) String() string { return id.Multihash().B58String() }

// MarshalText implements encoding.TextMarshaler.
func (id PeerID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PeerID) UnmarshalText(text []byte) (err error) {
	*id, err = ParsePeerID(string(text))
	return err
}

// Code implements codec.Value.
func (id *PeerID) Code(c *codec.Codec) { c.Fixed(id[:]) }

// NetworkID separates the hashes and signatures of one network from all others.
type NetworkID [16]byte

// NewNetworkID returns a random network id.
func NewNetworkID() (id NetworkID) {
	_, _ = rand.Read(id[:]) // never fails
	return id
}

func (id NetworkID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id NetworkID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NetworkID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("network id %q must be %d hexadecimal digits", text, 2*len(id))
	}
	*id = NetworkID(decoded)
	return nil
}

// NewPreimage returns "wayfern/", domain, a zero byte, the network id and the
// encoding of value: the input of every signature and network-specific hash.
func (id NetworkID) NewPreimage(domain string, value codec.Value) []byte {
	return codec.Append(id.AppendDomain(make([]byte, 0, 160), domain), value)
}

// ComputeHash is SHA-256 of the preimage of value. It allocates only for a long value.
func (id NetworkID) ComputeHash(domain string, value []byte) [sha256.Size]byte {
	return sha256.Sum256(append(id.AppendDomain(make([]byte, 0, 128), domain), value...))
}

// AppendDomain appends the start of every preimage of domain.
func (id NetworkID) AppendDomain(buffer []byte, domain string) []byte {
	return append(append(append(append(buffer, "wayfern/"...), domain...), 0), id[:]...)
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Verify reports whether signature is id's signature of preimage.
func (id PeerID) Verify(preimage []byte, signature Signature) bool {
	return verify(id, preimage, signature)
}

// Key is a peer's private key.
type Key struct {
	private ed25519.PrivateKey
}

// GenerateKey returns a random key.
func GenerateKey() Key {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // never fails
	return NewKey(seed)
}

// NewKey derives a key from seed.
func NewKey(seed [ed25519.SeedSize]byte) Key { return Key{ed25519.NewKeyFromSeed(seed[:])} }

// DecodeKey parses libp2p's protobuf encoding of an Ed25519 private key.
func DecodeKey(data []byte) (Key, error) {
	private, isEd25519 := bytes.CutPrefix(data, []byte(privateKeyHeader))
	if isEd25519 && len(private) == ed25519.PrivateKeySize {
		if key := NewKey([ed25519.SeedSize]byte(private)); bytes.Equal(key.private, private) {
			return key, nil
		}
	}
	return Key{}, fmt.Errorf("the %d bytes are not a libp2p Ed25519 private key", len(data))
}

// Encode returns libp2p's protobuf encoding of the key.
func (k Key) Encode() []byte { return append([]byte(privateKeyHeader), k.private...) }

// ID returns the peer id of the key.
func (k Key) ID() PeerID { return PeerID(k.private[ed25519.SeedSize:]) }

// Private returns the key for use in TLS and key agreement.
func (k Key) Private() ed25519.PrivateKey { return k.private }

// Sign signs a preimage from NetworkID.NewPreimage.
func (k Key) Sign(preimage []byte) Signature { return Signature(ed25519.Sign(k.private, preimage)) }

// String names the key without revealing it, so that it cannot leak into a log.
func (k Key) String() string { return "private key" }
