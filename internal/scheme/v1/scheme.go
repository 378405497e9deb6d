// Package v1 is the plain key scheme: servers see the multihash.
package v1

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// labelOffset selects the last 8 bytes of a position, which tell apart the
// groups of one prefix.
const labelOffset = len(keyspace.Position{}) - 8

// Scheme implements record.Scheme.
type Scheme struct{}

// Version returns 1.
func (Scheme) Version() keyspace.Version { return 1 }

// Locate returns SHA-256 of the multihash.
func (Scheme) Locate(multihash []byte) keyspace.Position { return sha256.Sum256(multihash) }

// NewEntry returns the multihash and the claim.
func (Scheme) NewEntry(_ identity.NetworkID, multihash []byte, claim record.Claim) record.Entry {
	return record.Entry{Key: multihash, Claim: claim}
}

// ParseEntry implements record.Scheme.
func (s Scheme) ParseEntry(network identity.NetworkID, entry *record.Entry) (keyspace.Position, record.Tag, error) {
	if _, err := multihash.Decode(entry.Key); err != nil || len(entry.Tag) != 0 {
		return keyspace.Position{}, record.Tag{}, fmt.Errorf("%w: a v1 entry has a multihash and no tag", record.ErrCrossScheme)
	}
	return s.Locate(entry.Key), entry.Claim.ComputeTag(network, entry.Key), nil
}

// Seal returns a label and the page in plain text.
func (Scheme) Seal(_ identity.NetworkID, position keyspace.Position, page []byte) record.Group {
	return slices.Concat(position[labelOffset:], page)
}

// Open implements record.Scheme.
func (Scheme) Open(_ identity.NetworkID, position keyspace.Position, group record.Group) ([]byte, bool) {
	return bytes.CutPrefix(group, position[labelOffset:])
}
