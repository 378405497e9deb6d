// Package keyspace implements XOR arithmetic on 256-bit positions, prefixes
// and sets of positions.
package keyspace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"math/rand/v2"
)

const (
	// BitCount is the length of a position in bits.
	BitCount = 256
	// ReplicaCount is Kademlia's k: the size of a replica set and of a bucket.
	ReplicaCount = 20
)

// Position is a point of a keyspace. Bit 0 is the most significant.
type Position [BitCount / 8]byte

// Bit returns the bit at index, 0 or 1.
func (p *Position) Bit(index int) int { return int(p[index/8]>>(7-index%8)) & 1 }

// FlipBit returns p with the bit at index inverted.
func (p Position) FlipBit(index int) Position {
	p[index/8] ^= 0x80 >> (index % 8)
	return p
}

// Compare orders positions lexicographically.
func (p Position) Compare(other Position) int { return bytes.Compare(p[:], other[:]) }

// CompareDistance is negative if a is closer to p than b is, and zero if a equals b.
func (p *Position) CompareDistance(a, b *Position) int {
	for i := 0; i < len(p); i += 8 {
		left, right := binary.BigEndian.Uint64(a[i:]), binary.BigEndian.Uint64(b[i:])
		if left != right {
			target := binary.BigEndian.Uint64(p[i:])
			return cmp.Compare(left^target, right^target)
		}
	}
	return 0
}

// CountCommonBits returns the length of the longest common prefix.
func (p *Position) CountCommonBits(other *Position) int {
	for i := 0; i < len(p); i += 8 {
		if difference := binary.BigEndian.Uint64(p[i:]) ^ binary.BigEndian.Uint64(other[i:]); difference != 0 {
			return i*8 + bits.LeadingZeros64(difference)
		}
	}
	return BitCount
}

func (p Position) String() string { return hex.EncodeToString(p[:]) }

// NewRandomPosition returns a uniformly distributed position under prefix.
func NewRandomPosition(random *rand.Rand, prefix Prefix) Position {
	var position Position
	for i := 0; i < len(position); i += 8 {
		binary.BigEndian.PutUint64(position[i:], random.Uint64())
	}
	for i := range position {
		position[i] = prefix.first[i] | position[i]&^prefix.getMask(i)
	}
	return position
}
