package summary

import (
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// maxScanSize is the most entries from which one scan builds a subtree.
const maxScanSize = 4096

// query is one read of the tree, which refreshes the nodes that it needs.
type query struct {
	source Source
	tree   *tree
	keys   keyspace.Set
	bounds record.Range
	cutoff int64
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

// visit adds the selected records under prefix to the result.
func (q *query) visit(n *node, prefix keyspace.Prefix) {
	hasAnyKey, hasAllKeys := q.keys.Classify(prefix)
	if !hasAnyKey || q.isDone() {
		return
	}
	overlaps, isWithin := q.bounds.Classify(record.NewPrefixRange(prefix))
	if !overlaps {
		return
	}
	isWhole := hasAllKeys && isWithin
	if prefix.Len() == maxDepth && !isWhole {
		q.scanSelected(prefix)
		return
	}
	isSummaryEnough := func() bool { return n.isValid(q.cutoff) && (n.summary.Count == 0 || isWhole && !q.isListing) }
	if n.children == nil && !isSummaryEnough() {
		q.refreshLeaf(n, prefix)
	}
	switch {
	case isSummaryEnough():
		q.total.Merge(n.summary)
	case n.children != nil:
		for i := range n.children {
			q.visit(&n.children[i], getChildPrefix(prefix, i))
		}
		if n.mergeChildren(); n.isValid(0) && n.summary.Count <= maxLeafSize/childCount {
			q.tree.dropItems(n)
			n.children = nil
		}
	case n.items == nil || !q.addCached(*n.items, isWhole):
		q.scanSelected(prefix)
	}
}

// refreshLeaf makes n valid, or gives it children.
func (q *query) refreshLeaf(n *node, prefix keyspace.Prefix) {
	if n.items != nil {
		if !n.isValid(q.cutoff) {
			n.summarizeItems(*n.items, q.cutoff)
		}
		return
	}
	var items []record.Item
	isTooLarge := false
	q.err = q.source.ScanExpiries(record.NewPrefixRange(prefix), func(id *record.ID, expiry int64) bool {
		items = append(items, record.NewItem(id, expiry))
		isTooLarge = len(items) > maxScanSize && prefix.Len() < maxDepth
		return !isTooLarge
	})
	if isTooLarge {
		*n = node{children: new([childCount]node)}
	} else {
		q.tree.build(n, prefix.Len(), items, q.cutoff)
	}
}

// addCached adds the selected ones of items. It adds nothing and returns false
// if the 64 bits of some item's position do not decide whether it is selected.
func (q *query) addCached(items []record.Item, isWhole bool) bool {
	selected := items
	if !isWhole {
		selected = make([]record.Item, 0, maxLeafSize)
		lower, upper := getWord(q.bounds.Lower), getWord(q.bounds.Upper)
		hasUpper := len(q.bounds.Upper) > 0
		for _, item := range items {
			if item.Position == lower && len(q.bounds.Lower) > 8 || item.Position == upper && len(q.bounds.Upper) > 8 {
				return false
			}
			if item.Position < lower || hasUpper && item.Position >= upper {
				continue
			}
			var position keyspace.Position
			binary.BigEndian.PutUint64(position[:], item.Position)
			if hasAny, hasAll := q.keys.Classify(keyspace.NewPrefix(position, maxDepth)); hasAll {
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
func (q *query) scanSelected(prefix keyspace.Prefix) {
	if q.isDone() {
		return
	}
	q.err = q.source.ScanExpiries(q.bounds.Intersect(record.NewPrefixRange(prefix)), func(id *record.ID, expiry int64) bool {
		if q.keys.Contains(keyspace.Position(id[:])) {
			q.add(record.NewItem(id, expiry))
		}
		return !q.isDone()
	})
}
