package keyspace

import (
	"encoding/binary"
	"sync"
)

// A diagram is a list of decision nodes of 8 bytes each. References count the
// two leaves first, so reference n+2 is the nth node. Nodes are distinct, never
// have equal children, and are in post-order with the zero child first. That
// makes the diagram of a set unique, and its root the last node.
const (
	emptyReference = 0
	fullReference  = 1
	leafCount      = 2
	nodeSize       = 8
	referenceBits  = 28
	// fullDiagram stands for the full set. The empty string is the empty set.
	fullDiagram = "*"
)

type node struct {
	bitIndex  int // BitCount for a leaf
	zero, one int
}

// split returns the children for a bit that is not after the node's own.
// reference is that of the node.
func (n node) split(reference, bitIndex int) (zero, one int) {
	if n.bitIndex != bitIndex {
		return reference, reference
	}
	return n.zero, n.one
}

func (s Set) getRoot() int {
	if len(s.diagram) < nodeSize {
		return len(s.diagram)
	}
	return len(s.diagram)/nodeSize + leafCount - 1
}

func (s Set) getNode(reference int) node {
	if reference < leafCount {
		return node{bitIndex: BitCount}
	}
	offset := (reference - leafCount) * nodeSize
	packed := binary.LittleEndian.Uint64([]byte(s.diagram[offset : offset+nodeSize]))
	const mask = 1<<referenceBits - 1
	return node{int(packed >> (2 * referenceBits)), int(packed >> referenceBits & mask), int(packed & mask)}
}

func (n node) pack() uint64 {
	return uint64(n.bitIndex)<<(2*referenceBits) | uint64(n.zero)<<referenceBits | uint64(n.one)
}

// builder makes one diagram. Its user must add the nodes in post-order, zero
// child first, and only those that the root reaches.
type builder struct {
	diagram    []byte
	references referenceTable
	// memo is for the user's subproblems.
	memo referenceTable
}

var builders = sync.Pool{New: func() any { return &builder{} }}

// maxPooledNodeCount keeps one large set from spreading the later ones over more memory than a cache has.
const maxPooledNodeCount = 1024

// buildSet returns the set whose root addRoot adds.
func buildSet(addRoot func(*builder) int) (set Set) {
	b, _ := builders.Get().(*builder)
	if addRoot(b) == fullReference {
		set.diagram = fullDiagram
	} else {
		set.diagram = string(b.diagram)
	}
	if b.memo.count+b.references.count <= maxPooledNodeCount {
		b.diagram = b.diagram[:0]
		b.references.clear()
		b.memo.clear()
		builders.Put(b)
	}
	return set
}

func (b *builder) addNode(bitIndex, zero, one int) int {
	if zero == one {
		return zero
	}
	packed := node{bitIndex, zero, one}.pack()
	reference, exists := b.references.get(packed)
	if !exists {
		reference, b.diagram = b.references.count+leafCount, binary.LittleEndian.AppendUint64(b.diagram, packed)
		b.references.add(packed, reference)
	}
	return reference
}

// operator is a truth table: bit 2a+b is the result for the operands a and b.
type operator uint8

const (
	opAnd    operator = 0b1000
	opOr     operator = 0b1110
	opAndNot operator = 0b0100
)

func (op operator) evaluate(a, b int) int { return int(op >> (2*a + b) & 1) }

// combine applies op to two sets. They need not be in canonical form.
func combine(op operator, left, right Set) Set {
	return buildSet(func(b *builder) int { return b.addCombination(op, left, right, left.getRoot(), right.getRoot()) })
}

func (b *builder) addCombination(op operator, left, right Set, x, y int) int {
	switch {
	case x < leafCount && y < leafCount:
		return op.evaluate(x, y)
	case x < leafCount && op.evaluate(x, 0) == op.evaluate(x, 1):
		return op.evaluate(x, 0)
	case y < leafCount && op.evaluate(0, y) == op.evaluate(1, y):
		return op.evaluate(0, y)
	}
	key := uint64(x)<<referenceBits | uint64(y)
	reference, isKnown := b.memo.get(key)
	if !isKnown {
		leftNode, rightNode := left.getNode(x), right.getNode(y)
		bitIndex := min(leftNode.bitIndex, rightNode.bitIndex)
		x0, x1 := leftNode.split(x, bitIndex)
		y0, y1 := rightNode.split(y, bitIndex)
		zero := b.addCombination(op, left, right, x0, y0)
		reference = b.addNode(bitIndex, zero, b.addCombination(op, left, right, x1, y1))
		b.memo.add(key, reference)
	}
	return reference
}
