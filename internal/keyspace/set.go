package keyspace

import (
	"unique"

	"github.com/wayfern/wayfern/internal/codec"
)

// maxSetNodeCount bounds a decoded set. The keys of one server need about 20 nodes.
const maxSetNodeCount = 8192

// Set is an immutable set of positions, stored as a reduced ordered binary
// decision diagram. Equal sets compare equal with ==. The zero value is empty.
//
// A list of prefixes cannot replace it: when two node ids share n more bits
// than their neighbours do, the keys closer to one of them form 2^n prefixes.
type Set struct {
	root unique.Handle[setNode]
}

type setNode struct {
	bitIndex  int // BitCount for the full set
	zero, one Set
}

var fullSet = Set{unique.Make(setNode{bitIndex: BitCount})}

// FullSet returns the set of all positions.
func FullSet() Set { return fullSet }

func newBranch(bitIndex int, zero, one Set) Set {
	if zero == one {
		return zero
	}
	return Set{unique.Make(setNode{bitIndex, zero, one})}
}

// newBranchOn is newBranch with the children named relative to a bit of position.
func newBranchOn(position *Position, bitIndex int, same, different Set) Set {
	if position.Bit(bitIndex) == 0 {
		return newBranch(bitIndex, same, different)
	}
	return newBranch(bitIndex, different, same)
}

// Set returns the positions under p.
func (p Prefix) Set() Set {
	set := fullSet
	for i := p.length - 1; i >= 0; i-- {
		set = newBranchOn(&p.first, i, set, Set{})
	}
	return set
}

// NewReplicaKeys returns the positions for which node is one of the
// ReplicaCount closest of nodes. nodes may include node.
func NewReplicaKeys(node Position, nodes []Position) Set {
	// A key that differs from node at bit i is closer to each of the
	// siblingCounts[i] nodes that first differ from node at that bit.
	var siblingCounts [BitCount + 1]int
	for i := range nodes {
		siblingCounts[node.CountCommonBits(&nodes[i])]++
	}
	// sets[n] is the answer for the remaining bits, given n closer nodes so far.
	var sets [ReplicaCount + 1]Set
	for closerCount := range ReplicaCount {
		sets[closerCount] = fullSet
	}
	for i := BitCount - 1; i >= 0; i-- {
		for closerCount := 0; closerCount < ReplicaCount && siblingCounts[i] > 0; closerCount++ {
			sets[closerCount] = newBranchOn(&node, i, sets[closerCount], sets[min(closerCount+siblingCounts[i], ReplicaCount)])
		}
	}
	return sets[0]
}

// IsEmpty reports whether s has no position.
func (s Set) IsEmpty() bool { return s == Set{} }

func (s Set) isLeaf() bool { return s.IsEmpty() || s == fullSet }

// Contains reports whether position is in s.
func (s Set) Contains(position Position) bool {
	for !s.isLeaf() {
		if node := s.root.Value(); position.Bit(node.bitIndex) == 0 {
			s = node.zero
		} else {
			s = node.one
		}
	}
	return s == fullSet
}

// First returns the lowest position of a non-empty set.
func (s Set) First() Position {
	var position Position
	for !s.isLeaf() {
		node := s.root.Value()
		if s = node.zero; s.IsEmpty() {
			s, position = node.one, position.FlipBit(node.bitIndex)
		}
	}
	return position
}

// FindNext returns the lowest position of s from start onwards, if there is one.
func (s Set) FindNext(start Position) (Position, bool) {
	var above Set // the part of s above start that shares the most bits with it
	var aboveBitIndex int
	for i := 0; !s.isLeaf(); i++ {
		zero, one := s.split(i)
		if s = one; start.Bit(i) == 0 {
			if s = zero; !one.IsEmpty() {
				above, aboveBitIndex = one, i
			}
		}
	}
	if s == fullSet {
		return start, true
	}
	return above.Intersect(NewPrefix(start, aboveBitIndex).Child(1).Set()).First(), !above.IsEmpty()
}

// GetEnclosingPrefix returns the longest prefix that contains a non-empty set.
func (s Set) GetEnclosingPrefix() Prefix {
	var prefix Prefix
	for !s.isLeaf() {
		switch zero, one := s.split(prefix.length); {
		case one.IsEmpty():
			s, prefix = zero, prefix.Child(0)
		case zero.IsEmpty():
			s, prefix = one, prefix.Child(1)
		default:
			return prefix
		}
	}
	return prefix
}

// GetFraction returns the share of the keyspace that s contains, from 0 to 1.
func (s Set) GetFraction() float64 {
	fractions := map[Set]float64{{}: 0, fullSet: 1}
	var visit func(Set) float64
	visit = func(s Set) float64 {
		fraction, known := fractions[s]
		if !known {
			node := s.root.Value()
			fraction = (visit(node.zero) + visit(node.one)) / 2
			fractions[s] = fraction
		}
		return fraction
	}
	return visit(s)
}

func (s Set) getBitIndex() int {
	if s.IsEmpty() {
		return BitCount
	}
	return s.root.Value().bitIndex
}

// split returns s for each value of a bit that is not after its first decision.
func (s Set) split(bitIndex int) (zero, one Set) {
	if s.getBitIndex() != bitIndex {
		return s, s
	}
	node := s.root.Value()
	return node.zero, node.one
}

// Union returns the positions in s or other.
func (s Set) Union(other Set) Set { return choose(s, fullSet, other, map[[3]Set]Set{}) }

// Intersect returns the positions in both s and other.
func (s Set) Intersect(other Set) Set { return choose(s, other, Set{}, map[[3]Set]Set{}) }

// Subtract returns the positions in s and not in other.
func (s Set) Subtract(other Set) Set { return choose(other, Set{}, s, map[[3]Set]Set{}) }

// choose returns the set that equals inside within condition, and outside elsewhere.
func choose(condition, inside, outside Set, memo map[[3]Set]Set) Set {
	switch {
	case condition == fullSet || inside == outside:
		return inside
	case condition.IsEmpty():
		return outside
	case inside == fullSet && outside.IsEmpty():
		return condition
	}
	operands := [3]Set{condition, inside, outside}
	result, known := memo[operands]
	if !known {
		bitIndex := min(condition.getBitIndex(), inside.getBitIndex(), outside.getBitIndex())
		condition0, condition1 := condition.split(bitIndex)
		inside0, inside1 := inside.split(bitIndex)
		outside0, outside1 := outside.split(bitIndex)
		result = newBranch(bitIndex, choose(condition0, inside0, outside0, memo), choose(condition1, inside1, outside1, memo))
		memo[operands] = result
	}
	return result
}

// SelectAtLeast returns the positions that are in at least minCount of sets.
func SelectAtLeast(minCount int, sets []Set) Set {
	atLeast := make([]Set, minCount+1)
	atLeast[0] = fullSet
	memo := map[[3]Set]Set{}
	for _, set := range sets {
		for count := minCount; count > 0; count-- {
			atLeast[count] = choose(set, atLeast[count-1], atLeast[count], memo)
		}
	}
	return atLeast[minCount]
}

// encodedNode refers to its children by index: 0 is the empty set, 1 the full
// set, and n+2 the nth earlier node.
type encodedNode struct{ bitIndex, zero, one int }

// Code implements codec.Value: the nodes in post-order, then the root's index.
func (s *Set) Code(c *codec.Codec) {
	var nodes []encodedNode
	var rootIndex int
	if c.IsEncoding() {
		rootIndex = s.flatten(&nodes, map[Set]int{{}: 0, fullSet: 1})
	}
	codec.SliceFunc(c, &nodes, maxSetNodeCount, func(node *encodedNode) {
		codec.Uint(c, &node.bitIndex)
		codec.Uint(c, &node.zero)
		codec.Uint(c, &node.one)
	})
	codec.Uint(c, &rootIndex)
	if !c.IsDecoding() {
		return
	}
	sets := []Set{{}, fullSet}
	for i, node := range nodes {
		if max(node.zero, node.one) >= len(sets) || node.bitIndex >= min(sets[node.zero].getBitIndex(), sets[node.one].getBitIndex()) {
			c.Fail("set node %d is out of order", i)
			return
		}
		sets = append(sets, newBranch(node.bitIndex, sets[node.zero], sets[node.one]))
	}
	if rootIndex >= len(sets) {
		c.Fail("set root %d does not exist", rootIndex)
		return
	}
	*s = sets[rootIndex]
}

func (s Set) flatten(nodes *[]encodedNode, indexes map[Set]int) int {
	index, known := indexes[s]
	if !known {
		node := s.root.Value()
		encoded := encodedNode{node.bitIndex, node.zero.flatten(nodes, indexes), node.one.flatten(nodes, indexes)}
		*nodes = append(*nodes, encoded)
		index = len(*nodes) + 1
		indexes[s] = index
	}
	return index
}
