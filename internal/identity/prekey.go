package identity

import (
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"io"
	"slices"
	"time"

	"filippo.io/edwards25519"

	"github.com/wayfern/wayfern/internal/codec"
)

// A prekey is implicitly certified, as in ECQV. For the identity key A = a*B, its owner
// draws r and publishes R = r*B. With the challenge h, a hash of A, R and the expiry,
// the public key is R + h*A and the private key is r + h*a: the second half of a Schnorr
// signature, which stays secret. So only the owner can open what is encrypted to any
// Prekey under its id, and a alone opens nothing once r is erased. A forged Prekey is
// not detectable, but yields a key that nobody has.

const (
	// PrekeyInterval is the age at which a server replaces the prekey that it hands out.
	PrekeyInterval = 30 * time.Minute
	// PrekeyLifetime is the age at which it erases one.
	PrekeyLifetime = 2 * time.Hour
	// MaxPrekeyCount is the prekeys that a server holds at a time.
	MaxPrekeyCount = int(PrekeyLifetime / PrekeyInterval)
	// windowBitCount is the digit size of multiplyByWeight.
	windowBitCount = 4
)

var errInvalidPrekey = errors.New("the prekey or the peer id is not a valid point")

// Prekey names a short-lived X25519 key of a server. The zero value is none.
type Prekey struct {
	// Expiry is in Unix seconds.
	Expiry int64
	// Commitment is R.
	Commitment [32]byte
}

// Code implements codec.Value.
func (p *Prekey) Code(c *codec.Codec) {
	if codec.Uint(c, &p.Expiry); p.Expiry != 0 {
		c.Fixed(p.Commitment[:])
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

func (p *Prekey) computeChallenge(network NetworkID, owner PeerID) (challenge weight) {
	digest := sha256.Sum256(network.NewPreimage("prekey", codec.Func(func(c *codec.Codec) {
		owner.Code(c)
		p.Code(c)
	})))
	copy(challenge[:], digest[:weightBitCount/8])
	return challenge
}

// DerivePublicKey returns the X25519 key that p names if it is a prekey of owner.
func (p *Prekey) DerivePublicKey(network NetworkID, owner PeerID) (publicKey [32]byte, err error) {
	key := owner.decodePoint()
	commitment, err := new(edwards25519.Point).SetBytes(p.Commitment[:])
	if key == nil || err != nil {
		return publicKey, errInvalidPrekey
	}
	challenge := p.computeChallenge(network, owner)
	return [32]byte(commitment.Add(commitment, multiplyByWeight(key, &challenge)).BytesMontgomery()), nil
}

// multiplyByWeight replaces point by its multiple, in variable time. The library's
// multiplications take twice the doublings, whatever the length of the scalar.
func multiplyByWeight(point *edwards25519.Point, factor *weight) *edwards25519.Point {
	var oddMultiples [1 << (windowBitCount - 1)]edwards25519.Point
	oddMultiples[0].Set(point)
	point.Double(point)
	for index := 1; index < len(oddMultiples); index++ {
		oddMultiples[index].Add(&oddMultiples[index-1], point)
	}
	var digits [weightBitCount]uint16
	for shift := 0; shift < weightBitCount; shift++ {
		if digit := factor.getDigit(shift, windowBitCount); digit%2 == 1 {
			digits[shift] = digit
			shift += windowBitCount - 1
		}
	}
	point.Set(edwards25519.NewIdentityPoint())
	for _, digit := range slices.Backward(digits[:]) {
		if point.Double(point); digit != 0 {
			point.Add(point, &oddMultiples[digit/2])
		}
	}
	return point
}

// PrekeyPair is a Prekey and its X25519 keys.
type PrekeyPair struct {
	Prekey
	PublicKey, PrivateKey [32]byte
}

// GeneratePrekey draws a prekey from random, which must be secret and must not fail.
func (k Key) GeneratePrekey(network NetworkID, expiry int64, random io.Reader) PrekeyPair {
	digest := sha512.Sum512(k.private.Seed())
	identityScalar, _ := edwards25519.NewScalar().SetBytesWithClamping(digest[:32]) // the length is valid
	for {
		var seed [64]byte
		_, _ = io.ReadFull(random, seed[:])
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(seed[:]) // the length is valid
		pair := PrekeyPair{Prekey: Prekey{expiry, [32]byte(new(edwards25519.Point).ScalarBaseMult(scalar).Bytes())}}
		challenge := pair.computeChallenge(network, k.ID())
		scalar.MultiplyAdd(challenge.setScalar(edwards25519.NewScalar()), identityScalar, scalar)
		if privateKey, exists := findClampedForm(scalar); exists {
			pair.PublicKey, pair.PrivateKey = [32]byte(new(edwards25519.Point).ScalarBaseMult(scalar).BytesMontgomery()), privateKey
			return pair
		}
	}
}

// findClampedForm returns the X25519 private key 2^254 + 8*n, with n below 2^251, that
// is congruent to scalar. One exists for about half of all scalars.
func findClampedForm(scalar *edwards25519.Scalar) (privateKey [32]byte, exists bool) {
	offset, _ := edwards25519.NewScalar().SetBytesWithClamping(make([]byte, 32))                   // 2^254
	eight, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{8}, make([]byte, 31)...)) // it is below the group order
	quotient := edwards25519.NewScalar().Subtract(scalar, offset)
	digits, carry := quotient.Multiply(quotient, eight.Invert(eight)).Bytes(), byte(0)
	for index, digit := range digits {
		privateKey[index], carry = digit<<3|carry, digit>>5
	}
	privateKey[31] |= 0x40
	return privateKey, digits[31] < 8
}
