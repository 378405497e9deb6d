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

// NewPageLabel returns the label of position.
func NewPageLabel(network identity.NetworkID, position keyspace.Position) PageLabel {
	hash := sha256.Sum256(network.NewPreimage("page-label", codec.Func(func(c *codec.Codec) { c.Fixed(position[:]) })))
	return PageLabel(hash[:])
}

// HashPage returns the hash of an encoded Page.
func HashPage(network identity.NetworkID, page []byte) PageHash {
	hash := sha256.Sum256(network.NewPreimage("page", codec.Func(func(c *codec.Codec) { c.Fixed(page) })))
	return PageHash(hash[:])
}

// Code implements codec.Value.
func (digest *PageDigest) Code(c *codec.Codec) {
	c.Fixed(digest.Label[:])
	c.Fixed(digest.Hash[:])
}
