package keyspace

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
)

// maxSetNodeCount bounds a decoded set. The keys of one server need about 20 nodes.
const maxSetNodeCount = 8192

// Set is an immutable set of positions, stored as a reduced ordered binary
// decision diagram. Equal sets compare equal with ==. The zero value is empty.
//
// A list of prefixes cannot replace it: when two node ids share n more bits
// than their neighbours do, the keys closer to one of them form 2^n prefixes.
type Set struct{ diagram string }

// FullSet returns the set of all positions.
func FullSet() Set { return Set{fullDiagram} }

// Set returns the positions under p.
func (p Prefix) Set() Set {
	return buildSet(func(b *builder) int {
		reference := fullReference
		for i := p.length - 1; i >= 0; i-- {
			bit := p.first.Bit(i)
			reference = b.addNode(i, reference*(1-bit), reference*bit)
		}
		return reference
	})
}

// NewReplicaKeys returns the positions for which id is one of the ReplicaCount
// closest of ids. ids may include id.
func NewReplicaKeys(id Position, ids []Position) Set {
	// A key that differs from id at bit i is closer to each of the
	// siblingCounts[i] ids that first differ from id at that bit.
	var siblingCounts [BitCount + 1]int
	for i := range ids {
		siblingCounts[id.CountCommonBits(&ids[i])]++
	}
	return buildSet(func(b *builder) int {
		// add returns the answer for the bits from bitIndex on, given closerCount
		// closer ids so far and undecidedCount that those bits decide.
		var add func(bitIndex, closerCount, undecidedCount int) int
		add = func(bitIndex, closerCount, undecidedCount int) int {
			if closerCount >= ReplicaCount {
				return emptyReference
			}
			if closerCount+undecidedCount < ReplicaCount {
				return fullReference
			}
			for siblingCounts[bitIndex] == 0 {
				bitIndex++
			}
			key := uint64(bitIndex*ReplicaCount + closerCount)
			reference, isKnown := b.memo.get(key)
			if !isKnown {
				count, bit := siblingCounts[bitIndex], id.Bit(bitIndex)
				zero := add(bitIndex+1, closerCount+count*bit, undecidedCount-count)
				reference = b.addNode(bitIndex, zero, add(bitIndex+1, closerCount+count*(1-bit), undecidedCount-count))
				b.memo.add(key, reference)
			}
			return reference
		}
		return add(0, 0, len(ids)-siblingCounts[BitCount])
	})
}

// IsEmpty reports whether s has no position.
func (s Set) IsEmpty() bool { return s == Set{} }

// Contains reports whether position is in s.
func (s Set) Contains(position Position) bool {
	isMember, _ := s.Classify(Prefix{position, BitCount})
	return isMember
}

// Classify reports whether s has any, and whether it has all, of the positions under prefix.
func (s Set) Classify(prefix Prefix) (hasAny, hasAll bool) {
	reference := s.getRoot()
	for n := s.getNode(reference); n.bitIndex < prefix.length; n = s.getNode(reference) {
		if reference = n.zero; prefix.first.Bit(n.bitIndex) == 1 {
			reference = n.one
		}
	}
	return reference != emptyReference, reference == fullReference
}

// First returns the lowest position of a non-empty set.
func (s Set) First() Position { return s.findFirst(s.getRoot(), Position{}) }

// findFirst sets the bits of position that the lowest path from reference needs.
func (s Set) findFirst(reference int, position Position) Position {
	for reference >= leafCount {
		n := s.getNode(reference)
		if reference = n.zero; reference == emptyReference {
			reference, position = n.one, position.FlipBit(n.bitIndex)
		}
	}
	return position
}

// FindNext returns the lowest position of s from start onwards, if there is one.
func (s Set) FindNext(start Position) (Position, bool) {
	// above is the part of s above start that shares the most bits with it.
	reference, above, aboveBitIndex := s.getRoot(), emptyReference, 0
	for i := 0; reference >= leafCount; i++ {
		zero, one := s.getNode(reference).split(reference, i)
		if reference = one; start.Bit(i) == 0 {
			if reference = zero; one != emptyReference {
				above, aboveBitIndex = one, i
			}
		}
	}
	if reference == fullReference {
		return start, true
	}
	return s.findFirst(above, NewPrefix(start, aboveBitIndex).Child(1).first), above != emptyReference
}

// GetEnclosingPrefix returns the longest prefix that contains a non-empty set.
func (s Set) GetEnclosingPrefix() Prefix {
	var prefix Prefix
	for reference := s.getRoot(); reference >= leafCount; {
		switch zero, one := s.getNode(reference).split(reference, prefix.length); {
		case one == emptyReference:
			reference, prefix = zero, prefix.Child(0)
		case zero == emptyReference:
			reference, prefix = one, prefix.Child(1)
		default:
			return prefix
		}
	}
	return prefix
}

// Union returns the positions in s or other.
func (s Set) Union(other Set) Set {
	switch {
	case s == other || other.IsEmpty():
		return s
	case s.IsEmpty():
		return other
	}
	return combine(opOr, s, other)
}

// Intersect returns the positions in both s and other.
func (s Set) Intersect(other Set) Set {
	switch {
	case s == other || other == FullSet() || s.IsEmpty():
		return s
	case s == FullSet() || other.IsEmpty():
		return other
	}
	return combine(opAnd, s, other)
}

// Subtract returns the positions in s and not in other.
func (s Set) Subtract(other Set) Set {
	switch {
	case s == other || s.IsEmpty():
		return Set{}
	case other.IsEmpty():
		return s
	}
	return combine(opAndNot, s, other)
}

// SelectAtLeast returns the positions that are in at least minCount of sets.
func SelectAtLeast(minCount int, sets []Set) Set {
	atLeast := make([]Set, minCount+1)
	atLeast[0] = FullSet()
	for i, set := range sets {
		// Lower counts cannot reach minCount with the sets that remain.
		for count := min(minCount, i+1); count >= max(1, minCount-(len(sets)-1-i)); count-- {
			atLeast[count] = atLeast[count].Union(atLeast[count-1].Intersect(set))
		}
	}
	return atLeast[minCount]
}

// Code implements codec.Value: the nodes in post-order, then the root's reference.
func (s *Set) Code(c *codec.Codec) {
	root := s.getRoot()
	nodes := make([]node, 0, len(s.diagram)/nodeSize)
	for reference := leafCount; reference <= root; reference++ {
		nodes = append(nodes, s.getNode(reference))
	}
	codec.SliceFunc(c, &nodes, maxSetNodeCount, func(n *node) {
		codec.Uint(c, &n.bitIndex)
		codec.Uint(c, &n.zero)
		codec.Uint(c, &n.one)
	})
	if codec.Uint(c, &root); c.IsDecoding() {
		*s = decodeSet(c, nodes, root)
	}
}

func decodeSet(c *codec.Codec, nodes []node, root int) Set {
	getBitIndex := func(reference int) int {
		if reference < leafCount {
			return BitCount
		}
		return nodes[reference-leafCount].bitIndex
	}
	diagram := make([]byte, 0, len(nodes)*nodeSize)
	for i, n := range nodes {
		if max(n.zero, n.one) >= i+leafCount || n.bitIndex >= min(getBitIndex(n.zero), getBitIndex(n.one)) {
			c.Fail("set node %d is out of order", i)
			return Set{}
		}
		diagram = binary.LittleEndian.AppendUint64(diagram, n.pack())
	}
	switch {
	case root >= len(nodes)+leafCount:
		c.Fail("set root %d does not exist", root)
		return Set{}
	case root < leafCount:
		return Set{fullDiagram[:root]}
	}
	// The sender may not have reduced or ordered the nodes.
	return combine(opAnd, Set{string(diagram[:(root-leafCount+1)*nodeSize])}, FullSet())
}
