package summary

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// MaxScanSize is the most entries from which one scan builds a subtree.
const MaxScanSize = 4096

// query is one read of the tree, which refreshes the nodes that it needs.
type query struct {
	source Source
	log    *changeLog
	tree   *tree
	keys   keyspace.Set
	bounds record.Range
	// lower and upper are the first 64 bits of the bounds.
	lower, upper uint64
	cutoff       int64
	// isListing collects up to maxItemCount items instead of total.
	isListing    bool
	maxItemCount int

	total record.Summary
	items []record.Item
	err   error
}

func (q *query) isDone() bool { return q.err != nil || q.isListing && len(q.items) >= q.maxItemCount }

func (q *query) add(item record.Item) {
	switch {
	case item.Expiry <= q.cutoff || q.isDone():
	case q.isListing:
		q.items = append(q.items, item)
	default:
		q.total.Add(item)
	}
}

// classifyBounds reports whether the bounds may have an ID whose first 64 bits
// are from first to last, and whether they certainly have all.
func (q *query) classifyBounds(first, last uint64) (overlaps, isWithin bool) {
	const wordSize = 8
	isUnbounded := len(q.bounds.Upper) == 0
	return last >= q.lower && (isUnbounded || first < q.upper || first == q.upper && len(q.bounds.Upper) > wordSize),
		(first > q.lower || first == q.lower && len(q.bounds.Lower) <= wordSize) && (isUnbounded || last < q.upper)
}

// visit adds the selected records under prefix to the result.
func (q *query) visit(n *node, prefix span) {
	hasAnyKey, hasAllKeys := q.keys.ClassifyWord(prefix.first, prefix.depth)
	if !hasAnyKey || q.isDone() {
		return
	}
	overlaps, isWithin := q.classifyBounds(prefix.first, prefix.getLast())
	if !overlaps {
		return
	}
	isWhole := hasAllKeys && isWithin
	if prefix.depth == maxDepth && !isWhole {
		q.scanSelected(prefix)
		return
	}
	isSummaryEnough := func() bool { return n.isValid(q.cutoff) && (n.summary.Count == 0 || isWhole && !q.isListing) }
	if n.children == nil && !isSummaryEnough() {
		// A leaf that has changed is likely to change again soon.
		q.refreshLeaf(n, prefix, q.isListing || !isWhole || n.summary.Count > 0)
	}
	switch {
	case isSummaryEnough():
		q.total.Merge(n.summary)
	case n.children != nil:
		for i := range n.children {
			q.visit(&n.children[i], prefix.getChild(i))
		}
		if n.mergeChildren(); n.isValid(0) && n.summary.Count <= maxLeafSize/childCount {
			q.tree.dropItems(n)
			n.children = nil
		}
	case n.items == nil || !q.addCached(*n.items, isWhole):
		q.scanSelected(prefix)
	default:
		n.isUsed = true
	}
}

// refreshLeaf makes n valid, or gives it children. With needsItems, it caches its
// items if there is room.
func (q *query) refreshLeaf(n *node, prefix span, needsItems bool) {
	if n.items != nil {
		if !n.isValid(q.cutoff) {
			n.summarizeItems(*n.items, q.cutoff)
		}
		return
	}
	var items []record.Item
	isTooLarge := false
	q.err = q.source.ScanExpiries(prefix.getRange(), func(id *record.ID, expiry int64) bool {
		items = append(items, record.NewItem(id, expiry))
		isTooLarge = len(items) > MaxScanSize && prefix.depth < maxDepth
		return !isTooLarge
	})
	if isTooLarge {
		*n = node{children: new([childCount]node)}
	} else {
		q.log.markScanned(prefix, items)
		q.tree.build(n, prefix.depth, items, q.cutoff, needsItems && q.tree.itemCount < maxCachedItemCount)
	}
}

// addCached adds the selected ones of items. It adds nothing and returns false
// if the 64 bits of some item's position do not decide whether it is selected.
func (q *query) addCached(items []record.Item, isWhole bool) bool {
	selected := items
	if !isWhole {
		var buffer [maxLeafSize]record.Item
		selected = buffer[:0]
		for _, item := range items {
			overlaps, isWithin := q.classifyBounds(item.Position, item.Position)
			if !overlaps {
				continue
			}
			if hasAny, hasAll := q.keys.ClassifyWord(item.Position, maxDepth); hasAll && isWithin {
				selected = append(selected, item)
			} else if hasAny {
				return false
			}
		}
	}
	for _, item := range selected {
		q.add(item)
	}
	return true
}

// scanSelected adds the selected records under prefix from the source.
func (q *query) scanSelected(prefix span) {
	if q.isDone() {
		return
	}
	q.err = q.source.ScanExpiries(q.bounds.Intersect(prefix.getRange()), func(id *record.ID, expiry int64) bool {
		if q.keys.Contains(keyspace.Position(id[:])) {
			q.add(record.NewItem(id, expiry))
		}
		return !q.isDone()
	})
}
