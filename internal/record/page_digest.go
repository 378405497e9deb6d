package record

import (
	"crypto/sha256"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// PageLabel tells apart the positions under one prefix without revealing them.
type PageLabel [4]byte

// PageHash identifies an encoded Page, in any keyspace. It is long enough that a
// server cannot forge a page with the hash of another.
type PageHash [12]byte

// PageDigest stands for a Group in a reply. A reader that has the page with this
// hash, or whose key has another label, needs no more.
type PageDigest struct {
	Label PageLabel
	Hash  PageHash
}

// PageDigester computes labels and hashes without allocating. It is not safe for concurrent use.
type PageDigester struct {
	// label and hash are preimages that lack their value.
	label, hash []byte
}

// NewPageDigester returns a digester for network.
func NewPageDigester(network identity.NetworkID) *PageDigester {
	empty := codec.Func(func(*codec.Codec) {})
	return &PageDigester{network.NewPreimage("page-label", empty), network.NewPreimage("page", empty)}
}

// hashAfter hashes prefix and value, and keeps the capacity that they need in prefix.
func hashAfter(prefix *[]byte, value []byte) [sha256.Size]byte {
	preimage := append(*prefix, value...)
	*prefix = preimage[:len(*prefix)]
	return sha256.Sum256(preimage)
}

// ComputeLabel returns the label of position.
func (d *PageDigester) ComputeLabel(position keyspace.Position) PageLabel {
	hash := hashAfter(&d.label, position[:])
	return PageLabel(hash[:])
}

// ComputeHash returns the hash of an encoded Page.
func (d *PageDigester) ComputeHash(page []byte) PageHash {
	hash := hashAfter(&d.hash, page)
	return PageHash(hash[:])
}

// Code implements codec.Value.
func (digest *PageDigest) Code(c *codec.Codec) {
	c.Fixed(digest.Label[:])
	c.Fixed(digest.Hash[:])
}
