package identity

import (
	"io"
	"time"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// PrekeyInterval is the age at which a server replaces the prekey that it hands out.
	PrekeyInterval = 30 * time.Minute
	// PrekeyLifetime is the age at which it erases one.
	PrekeyLifetime = 2 * time.Hour
	// MaxPrekeyCount is the prekeys that a server holds at a time.
	MaxPrekeyCount = int(PrekeyLifetime / PrekeyInterval)
)

// Prekey is a short-lived X25519 key of a server, signed with its identity key. The zero value is none.
type Prekey struct {
	// Expiry is in Unix seconds.
	Expiry    int64
	PublicKey [32]byte
	Signature Signature
}

// Code implements codec.Value.
func (p *Prekey) Code(c *codec.Codec) {
	if codec.Uint(c, &p.Expiry); p.Expiry != 0 {
		c.Fixed(p.PublicKey[:])
		c.Fixed(p.Signature[:])
	}
}

// NewPrekeyExpiry returns the Expiry of a prekey that is generated at now.
func NewPrekeyExpiry(now time.Time) int64 { return now.Add(PrekeyLifetime).Unix() }

// IsValidAt reports whether p lasts beyond now. It is false for an expiry that no
// server with about the same clock can have chosen.
func (p *Prekey) IsValidAt(now time.Time) bool {
	return p.Expiry > now.Unix() && p.Expiry <= NewPrekeyExpiry(now.Add(PrekeyInterval))
}

// IsCurrentAt reports whether the owner of p still hands it out at now.
func (p *Prekey) IsCurrentAt(now time.Time) bool {
	return p.IsValidAt(now) && p.Expiry > NewPrekeyExpiry(now.Add(-PrekeyInterval))
}

func (p *Prekey) newPreimage(network NetworkID) []byte {
	return network.NewPreimage("prekey", codec.Func(func(c *codec.Codec) {
		codec.Uint(c, &p.Expiry)
		c.Fixed(p.PublicKey[:])
	}))
}

// Verify reports whether owner has signed p.
func (p *Prekey) Verify(network NetworkID, owner PeerID) bool {
	return p.NewSignedMessage(network, owner).Verify()
}

// NewSignedMessage returns what Verify checks, for VerifyBatch.
func (p *Prekey) NewSignedMessage(network NetworkID, owner PeerID) SignedMessage {
	return SignedMessage{owner, p.newPreimage(network), p.Signature}
}

// PrekeyPair is a Prekey and its private key.
type PrekeyPair struct {
	Prekey
	PrivateKey [32]byte
}

// GeneratePrekey draws a prekey from random, which must be secret and must not fail.
func (k Key) GeneratePrekey(network NetworkID, expiry int64, random io.Reader) (pair PrekeyPair) {
	_, _ = io.ReadFull(random, pair.PrivateKey[:])
	x25519.KeyGen((*x25519.Key)(&pair.PublicKey), (*x25519.Key)(&pair.PrivateKey))
	pair.Expiry = expiry
	pair.Signature = k.Sign(pair.newPreimage(network))
	return pair
}
