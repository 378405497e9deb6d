package keyspace

import "math/bits"

// Overlay bounds the cost of combining sets that other peers have sent. A union of
// n sets of 2 nodes can have 2^n nodes, so a limit on each set bounds nothing.
//
// It is one decision diagram, with a leaf for each class of positions that the added
// sets do not tell apart. No set that Union, Intersect and Subtract make of the added
// ones has more nodes, and no such operation takes more steps.
type Overlay struct {
	maxNodeCount int
	// nodes includes the leaves. References are indexes, and the root is the last node.
	nodes []node
	// deferred has the sets that nodes omits, because all added sets together test too few bits to exceed the limit.
	deferred []Set
	// testedBits has those bits, of which there are testedCount.
	testedBits  Position
	testedCount int
}

// NewOverlay returns an overlay of no set that will not grow beyond maxNodeCount nodes.
func NewOverlay(maxNodeCount int) *Overlay {
	return &Overlay{maxNodeCount: maxNodeCount, nodes: []node{{bitIndex: BitCount}}}
}

// TryAdd adds sets and returns true, or returns false and adds none if they exceed
// the limit. It takes at most maxNodeCount steps for each set.
func (o *Overlay) TryAdd(sets ...Set) bool {
	for _, set := range sets {
		for reference := leafCount; reference <= set.getRoot(); reference++ {
			if bitIndex := set.getNode(reference).bitIndex; o.testedBits.Bit(bitIndex) == 0 {
				o.testedBits, o.testedCount = o.testedBits.FlipBit(bitIndex), o.testedCount+1
			}
		}
	}
	// A complete tree of n bits has fewer than 2^(n+1) nodes. The sets of one region seldom test over 12.
	if o.testedCount+1 < bits.Len(uint(o.maxNodeCount)) {
		o.deferred = append(o.deferred, sets...)
		return true
	}
	o.refine(o.deferred)
	o.deferred = nil
	return o.refine(sets)
}

func (o *Overlay) refine(sets []Set) bool {
	nodes := o.nodes
	var references referenceTable
	for _, set := range sets {
		if set.getRoot() < leafCount {
			continue
		}
		refined := make([]node, 0, len(nodes)+len(nodes)/8)
		references.clear()
		var addNode func(x, y int) int
		addNode = func(x, y int) int {
			key := uint64(x)<<referenceBits | uint64(y)
			reference, isKnown := references.get(key)
			if isKnown || len(refined) > o.maxNodeCount {
				return reference
			}
			left, right := nodes[x], set.getNode(y)
			added := node{bitIndex: min(left.bitIndex, right.bitIndex)}
			if added.bitIndex < BitCount {
				x0, x1 := left.split(x, added.bitIndex)
				y0, y1 := right.split(y, added.bitIndex)
				added.zero, added.one = addNode(x0, y0), addNode(x1, y1)
			}
			references.add(key, len(refined))
			refined = append(refined, added)
			return len(refined) - 1
		}
		if addNode(len(nodes)-1, set.getRoot()); len(refined) > o.maxNodeCount {
			return false
		}
		nodes = refined
	}
	o.nodes = nodes
	return true
}
