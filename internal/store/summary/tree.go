package summary

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// childBitCount is the bits of a position that select a node's child.
	childBitCount = 2
	childCount    = 1 << childBitCount
	// maxLeafSize is the most records that one change makes a reader scan again.
	// The nodes take about 3 B per record.
	maxLeafSize = 64
	// growthItemCount is the room that a full list of items gains.
	growthItemCount = 8
	// maxDepth is the bits of an item's position. It ends the splitting of a key
	// that has many providers.
	maxDepth = 64
)

// node caches the summary of a prefix. The zero value is an invalid leaf.
type node struct {
	summary record.Summary
	// The summary is right for cutoffs from minCutoff to below maxCutoff.
	minCutoff, maxCutoff int64
	children             *[childCount]node
	// items, if not nil, has all entries of a leaf, whatever their expiry.
	items *[]record.Item
	// isUsed means that a reader has used items since the last trim.
	isUsed bool
}

func (n *node) isValid(cutoff int64) bool { return n.minCutoff <= cutoff && cutoff < n.maxCutoff }

// summarizeItems makes the leaf n valid for cutoff.
func (n *node) summarizeItems(items []record.Item, cutoff int64) {
	n.summary, n.minCutoff, n.maxCutoff = record.Summary{}, 0, math.MaxInt64
	for _, item := range items {
		if item.Expiry <= cutoff {
			n.minCutoff = max(n.minCutoff, item.Expiry)
		} else {
			n.summary.Add(item)
			n.maxCutoff = min(n.maxCutoff, item.Expiry)
		}
	}
}

// mergeChildren makes n valid for the cutoffs for which all its children are.
func (n *node) mergeChildren() {
	n.summary, n.minCutoff, n.maxCutoff = record.Summary{}, 0, math.MaxInt64
	for i := range n.children {
		child := &n.children[i]
		n.summary.Merge(child.summary)
		n.minCutoff, n.maxCutoff = max(n.minCutoff, child.minCutoff), min(n.maxCutoff, child.maxCutoff)
	}
}

type tree struct {
	root node
	// itemCount is the number of items in all leaves.
	itemCount int
}

// getWord returns the first 64 bits of data, padded with zeros.
func getWord(data []byte) uint64 {
	var word [8]byte
	copy(word[:], data)
	return binary.BigEndian.Uint64(word[:])
}

func getChildIndex(position uint64, depth int) int {
	return int(position << depth >> (maxDepth - childBitCount))
}

// span is the positions whose highest depth bits are those of first.
type span struct {
	first uint64
	depth int
}

func (s span) getChild(index int) span {
	return span{s.first | uint64(index)<<(maxDepth-childBitCount-s.depth), s.depth + childBitCount}
}

func (s span) getLast() uint64 { return s.first | math.MaxUint64>>s.depth }

func (s span) getRange() record.Range { return record.NewWordRange(s.first, s.getLast()) }

// build makes the subtree of the leaf n, which has no items yet, from all its
// entries. With keepsItems, its leaves keep them.
func (t *tree) build(n *node, depth int, items []record.Item, cutoff int64, keepsItems bool) {
	if len(items) <= maxLeafSize || depth == maxDepth {
		if n.summarizeItems(items, cutoff); keepsItems {
			n.items, n.isUsed = new(slices.Clone(items)), true
			t.itemCount += len(items)
		}
		return
	}
	n.children = new([childCount]node)
	for i := range n.children {
		count := sort.Search(len(items), func(j int) bool { return getChildIndex(items[j].Position, depth) > i })
		t.build(&n.children[i], depth+childBitCount, items[:count], cutoff, keepsItems)
		items = items[count:]
	}
	n.mergeChildren()
}

// findItem returns the index of the first of items that is not below position.
func findItem(items []record.Item, position uint64) int {
	return sort.Search(len(items), func(i int) bool { return items[i].Position >= position })
}

// addItem includes a new entry in the nodes above it. A leaf that overflows is
// split, or else invalidated, so that the next scan splits it.
func (t *tree) addItem(item record.Item) {
	var added record.Summary
	added.Add(item)
	n, depth := &t.root, 0
	for ; ; n, depth = &n.children[getChildIndex(item.Position, depth)], depth+childBitCount {
		if item.Expiry > n.minCutoff {
			n.summary.Merge(added)
			n.maxCutoff = min(n.maxCutoff, item.Expiry)
		}
		if n.children == nil {
			break
		}
	}
	t.insertItem(n, item)
	switch {
	case n.summary.Count <= maxLeafSize || depth == maxDepth:
	case n.items == nil:
		t.invalidate(n)
	default:
		items := *n.items
		t.dropLeafItems(n)
		t.build(n, depth, items, n.minCutoff, true)
	}
}

func (t *tree) insertItem(leaf *node, item record.Item) {
	if leaf.items == nil {
		return
	}
	items := *leaf.items
	index := findItem(items, item.Position)
	// The order within one position is not in the items.
	if index < len(items) && items[index].Position == item.Position || t.itemCount >= maxCachedItemCount {
		t.dropLeafItems(leaf)
		return
	}
	if len(items) == cap(items) { // append would double the size
		items = append(make([]record.Item, 0, len(items)+growthItemCount), items...)
	}
	*leaf.items = slices.Insert(items, index, item)
	t.itemCount++
}

func (t *tree) trimItems(n *node) {
	for i := 0; n.children != nil && i < childCount && t.itemCount > 0; i++ {
		t.trimItems(&n.children[i])
	}
	if !n.isUsed {
		t.dropLeafItems(n)
	}
	n.isUsed = false
}

func (t *tree) dropItems(n *node) {
	if n.children == nil {
		t.dropLeafItems(n)
		return
	}
	for i := range n.children {
		t.dropItems(&n.children[i])
	}
}

func (t *tree) dropLeafItems(n *node) {
	if n.items != nil {
		t.itemCount -= len(*n.items)
		n.items = nil
	}
}

func (t *tree) invalidate(n *node) {
	n.maxCutoff = 0
	t.dropLeafItems(n)
}

func (t *tree) invalidatePosition(position uint64) { t.dropLeafItems(t.invalidateSummaries(position)) }

func (t *tree) invalidateIDs(ids []record.ID) {
	for i := range ids {
		t.invalidatePosition(getWord(ids[i][:]))
	}
}

// invalidateSummaries invalidates the nodes of position, and returns its leaf, which keeps its items.
func (t *tree) invalidateSummaries(position uint64) *node {
	for n, depth := &t.root, 0; ; depth += childBitCount {
		if n.maxCutoff = 0; n.children == nil {
			return n
		}
		n = &n.children[getChildIndex(position, depth)]
	}
}

func (t *tree) findLeaf(position uint64) *node {
	n := &t.root
	for depth := 0; n.children != nil; depth += childBitCount {
		n = &n.children[getChildIndex(position, depth)]
	}
	return n
}

// replaceItem changes the expiry of a cached item, or else invalidates its position.
func (t *tree) replaceItem(item record.Item) {
	var items []record.Item
	if leaf := t.findLeaf(item.Position); leaf.items != nil {
		items, leaf.isUsed = *leaf.items, true
	}
	switch index := slices.IndexFunc(items, func(other record.Item) bool { return other.Hash == item.Hash }); {
	case index < 0:
		t.invalidatePosition(item.Position)
	case items[index] != item:
		items[index] = item
		t.invalidateSummaries(item.Position)
	}
}

func (t *tree) invalidateKeys(n *node, prefix span, keys keyspace.Set) {
	switch hasAny, hasAll := keys.ClassifyWord(prefix.first, prefix.depth); {
	case hasAll:
		t.dropItems(n)
		*n = node{}
	case hasAny:
		t.invalidate(n)
		for i := 0; n.children != nil && i < childCount; i++ {
			t.invalidateKeys(&n.children[i], prefix.getChild(i), keys)
		}
	}
}

// invalidateExpired invalidates the nodes that may have an entry that expires at
// or before cutoff.
func (t *tree) invalidateExpired(n *node, cutoff int64) {
	if n.minCutoff == 0 && cutoff < n.maxCutoff {
		return
	}
	t.invalidate(n)
	for i := 0; n.children != nil && i < childCount; i++ {
		t.invalidateExpired(&n.children[i], cutoff)
	}
}
