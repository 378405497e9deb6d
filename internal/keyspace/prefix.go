package keyspace

import (
	"fmt"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
)

// Prefix is the set of positions that start with given bits. It is comparable.
// The zero value is the whole keyspace.
type Prefix struct {
	first  Position
	length int
}

// NewPrefix returns the first length bits of position.
func NewPrefix(position Position, length int) Prefix {
	prefix := Prefix{length: length}
	if i := copy(prefix.first[:min(max(length, 0)/8, len(position))], position[:]); i < len(position) {
		prefix.first[i] = position[i] & prefix.getMask(i)
	}
	return prefix
}

// ParsePrefix parses a string of binary digits. "*" is the whole keyspace.
func ParsePrefix(text string) (Prefix, error) {
	var prefix Prefix
	digits := strings.TrimSuffix(text, "*")
	if len(digits) > BitCount || strings.Trim(digits, "01") != "" {
		return prefix, fmt.Errorf("prefix %q must be at most %d binary digits", text, BitCount)
	}
	for _, digit := range digits {
		prefix = prefix.Child(int(digit - '0'))
	}
	return prefix, nil
}

func (p Prefix) getMask(byteIndex int) byte {
	return ^byte(0xff >> min(max(p.length-8*byteIndex, 0), 8))
}

// Len returns the number of fixed bits.
func (p Prefix) Len() int { return p.length }

// First returns the lowest position under p.
func (p Prefix) First() Position { return p.first }

// Last returns the highest position under p.
func (p Prefix) Last() Position {
	last := p.first
	for i := range last {
		last[i] |= ^p.getMask(i)
	}
	return last
}

// Successor returns the lowest position above p, or false at the end of the keyspace.
func (p Prefix) Successor() (Position, bool) {
	next := p.Last()
	for i := len(next) - 1; i >= 0; i-- {
		if next[i]++; next[i] != 0 {
			return next, true
		}
	}
	return next, false
}

// Child returns p extended by bit, 0 or 1.
func (p Prefix) Child(bit int) Prefix {
	if bit == 1 {
		p.first = p.first.FlipBit(p.length)
	}
	p.length++
	return p
}

// Contains reports whether position starts with p.
func (p Prefix) Contains(position Position) bool {
	return p.first.CountCommonBits(&position) >= p.length
}

// Overlaps reports whether one prefix contains the other.
func (p Prefix) Overlaps(other Prefix) bool {
	return p.first.CountCommonBits(&other.first) >= min(p.length, other.length)
}

// String returns the binary digits followed by "*".
func (p Prefix) String() string {
	digits := make([]byte, p.length, p.length+1)
	for i := range digits {
		digits[i] = '0' + byte(p.first.Bit(i))
	}
	return string(append(digits, '*'))
}

// Code implements codec.Value: the length, then the bytes that hold the fixed bits.
func (p *Prefix) Code(c *codec.Codec) {
	codec.Uint(c, &p.length)
	if p.length > BitCount {
		c.Fail("prefix length %d exceeds %d", p.length, BitCount)
		p.length = 0
	}
	c.Fixed(p.first[:(p.length+7)/8])
	if c.IsDecoding() && *p != NewPrefix(p.first, p.length) {
		c.Fail("prefix has bits set beyond its length %d", p.length)
	}
}
