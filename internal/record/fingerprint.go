package record

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// ProviderKey stands for a provider in a store, and sorts as its id does. Leases have
// the whole id. It is the first 15 bytes of the Ed25519 key and the last one, whose
// sign bit is all that tells a key from its negation. Any other collision takes
// about 2^60 generated keys.
type ProviderKey [16]byte

// NewProviderKey returns the key of provider.
func NewProviderKey(provider identity.PeerID) ProviderKey {
	key := ProviderKey(provider[:])
	key[len(key)-1] = provider[len(provider)-1]
	return key
}

// ComputeFingerprint returns the first 8 bytes of SHA-256 of an entry. The entry's key follows from
// its position. Another entry with the same offset and fingerprint takes about 2^64 hashes to find.
func ComputeFingerprint(position keyspace.Position, provider ProviderKey, serial uint64, signature, tag []byte) uint64 {
	var buffer [len(position) + len(provider) + 8 + len(identity.Signature{}) + len(Tag{})]byte
	preimage := binary.BigEndian.AppendUint64(append(append(buffer[:0], position[:]...), provider[:]...), serial)
	hash := sha256.Sum256(append(append(preimage, signature...), tag...))
	return binary.BigEndian.Uint64(hash[:])
}

// ComputeFingerprint returns the fingerprint of the record's entry, which omits its lease.
func (r *Record) ComputeFingerprint() uint64 {
	claim := &r.Entry.Claim
	return ComputeFingerprint(r.Position, NewProviderKey(claim.Provider), claim.Serial, claim.Signature[:], r.Entry.Tag)
}

// LeaseDigest identifies a lease by its content.
type LeaseDigest = [16]byte

// ComputeLeaseDigest returns the first 16 bytes of SHA-256 of an encoded lease.
func ComputeLeaseDigest(encoded []byte) LeaseDigest {
	hash := sha256.Sum256(encoded)
	return LeaseDigest(hash[:])
}

// ComputeDigest returns the digest of the lease's encoding.
func (lease *Lease) ComputeDigest() LeaseDigest { return ComputeLeaseDigest(codec.Encode(lease)) }
