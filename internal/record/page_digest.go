package record

import (
	"crypto/rand"
	"crypto/sha256"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// PageLabel tells apart the positions under one prefix. A collision costs the
// reader a read of the groups.
type PageLabel [2]byte

// GetPageLabel returns bits 28 to 43 of position, which follow a prefix of production length.
// A server has them in memory, for its entries and for its key filter.
func GetPageLabel(position keyspace.Position) PageLabel {
	bits := GetOffset(position) >> 20
	return PageLabel{byte(bits >> 8), byte(bits)}
}

// Code implements codec.Value.
func (label *PageLabel) Code(c *codec.Codec) { c.Fixed(label[:]) }

// PageSalt is a secret between a reader and one server. Another server therefore
// cannot forge a page with the PageHash of that server's page.
type PageSalt [4]byte

// NewPageSalt returns an unpredictable salt.
func NewPageSalt() (salt PageSalt) {
	rand.Read(salt[:])
	return salt
}

// Code implements codec.Value.
func (salt *PageSalt) Code(c *codec.Codec) { c.Fixed(salt[:]) }

// PageHash identifies an encoded Page under one salt, in any keyspace.
type PageHash [4]byte

// PageDigest stands for a Group in a reply. A reader that has the page with this
// hash, or whose key has another label, needs no more.
type PageDigest struct {
	Label PageLabel
	Hash  PageHash
}

// Code implements codec.Value.
func (digest *PageDigest) Code(c *codec.Codec) {
	digest.Label.Code(c)
	c.Fixed(digest.Hash[:])
}

// PageHasher computes the hashes of one salt.
type PageHasher struct {
	// prefix is the preimage without the page.
	prefix []byte
}

// NewPageHasher returns a hasher for network and salt.
func NewPageHasher(network identity.NetworkID, salt PageSalt) PageHasher {
	return PageHasher{network.NewPreimage("page", &salt)}
}

// ComputeHash returns the hash of an encoded Page.
func (h *PageHasher) ComputeHash(page []byte) PageHash {
	hash := sha256.New()
	hash.Write(h.prefix)
	hash.Write(page)
	return PageHash(hash.Sum(make([]byte, 0, sha256.Size)))
}
