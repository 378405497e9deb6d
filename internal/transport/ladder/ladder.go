// Package ladder computes the X25519 function of RFC 7748, with AVX-512 IFMA where the
// processor has it. The build tag purego selects CIRCL's implementation everywhere.
package ladder

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519"
)

// Point is the u-coordinate x/z of a point of Curve25519 or its twist.
type Point struct{ x, z field.Element }

// DecodeMontgomery returns the point of an X25519 public key.
func DecodeMontgomery(key [32]byte) (p Point) {
	_, _ = p.x.SetBytes(key[:]) // fails only for another length
	p.z.One()
	return p
}

// DecodeEdwards returns the point (1+y)/(1-y) of an Ed25519 public key.
func DecodeEdwards(key [32]byte) (p Point, err error) {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return p, err
	}
	_, y, z, _ := point.ExtendedCoordinates()
	p.x.Add(z, y)
	p.z.Subtract(z, y)
	return p, nil
}

func (p *Point) encode() x25519.Key {
	var u field.Element
	return x25519.Key(u.Multiply(&p.x, u.Invert(&p.z)).Bytes())
}

// ComputeSecret returns X25519(private, p), in time that is independent of private.
// isValid is false if p has low order.
func (p *Point) ComputeSecret(private *x25519.Key) (secret x25519.Key, isValid bool) {
	return computeSecret(private, p)
}

func computePortably(private *x25519.Key, p *Point) (secret x25519.Key, isValid bool) {
	public := x25519.Key(p.x.Bytes())
	if p.z.Equal(new(field.Element).One()) == 0 { // p is public, so the branch reveals nothing
		public = p.encode()
	}
	isValid = x25519.Shared(&secret, private, &public)
	return secret, isValid
}
