package schema

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

const (
	// summaryBitCount is the bits of a position that select a node's child.
	summaryBitCount = 4
	// maxSummaryLeafSize is the most records that one change makes a reader scan
	// again. The nodes take about 2 B per record.
	maxSummaryLeafSize = 256
	// maxMixedLeafSize applies at the edge of a reader's keys, where every call scans.
	maxMixedLeafSize = 16
	// maxSummaryDepth ends the splitting of a key that has many providers.
	maxSummaryDepth = 64
	// maxCachedStateCount bounds the providers whose leases stay at hand between calls.
	maxCachedStateCount = 4096
	// maxChangeCount bounds the changes that wait for a reader.
	maxChangeCount = 1024
)

// summaryNode caches the summary of a prefix.
type summaryNode struct {
	summary record.Summary
	// The summary is right for cutoffs from minCutoff to below maxCutoff, and so
	// for none in the zero value.
	minCutoff, maxCutoff int64
	children             *[1 << summaryBitCount]summaryNode
}

// change is what one write may alter.
type change struct {
	positions []keyspace.Position
	// providers have a new lease for entries that were stored before.
	providers []identity.PeerID
	// leased is all providers whose leases the write may change.
	leased []identity.PeerID
	keys   keyspace.Set
	// hasAllLeases stands for every provider in leased.
	hasAllLeases bool
	isFinished   bool
}

// summaryCache is a tree of summaries by prefix. Writers only log their changes,
// so they never wait for a reader's scan. A change is applied by every reader
// from before its write becomes visible until after it has ended.
type summaryCache struct {
	treeMutex sync.Mutex
	root      summaryNode
	// states saves each call a lookup per provider. Changes invalidate it too.
	states map[identity.PeerID]providerState
	// expiredCutoff is the highest cutoff of any Expire.
	expiredCutoff atomic.Int64

	changeMutex sync.Mutex
	changes     []*change
}

// beginChange logs c, and returns the function to call when its write has ended.
func (cache *summaryCache) beginChange(c *change) (finish func()) {
	cache.changeMutex.Lock()
	defer cache.changeMutex.Unlock()
	if len(cache.changes) >= maxChangeCount {
		cache.removeFinishedChanges()
		cache.changes = append(cache.changes, &change{keys: keyspace.FullSet(), hasAllLeases: true, isFinished: true})
	}
	cache.changes = append(cache.changes, c)
	return func() { cache.editChange(func() { c.isFinished = true }) }
}

func (cache *summaryCache) editChange(edit func()) {
	cache.changeMutex.Lock()
	defer cache.changeMutex.Unlock()
	edit()
}

func (cache *summaryCache) removeFinishedChanges() {
	cache.changes = slices.DeleteFunc(cache.changes, func(c *change) bool { return c.isFinished })
}

func (cache *summaryCache) takeChanges() (changes []change) {
	cache.editChange(func() {
		for _, c := range cache.changes {
			changes = append(changes, *c)
		}
		cache.removeFinishedChanges()
	})
	return changes
}

func getChildPrefix(prefix keyspace.Prefix, index int) keyspace.Prefix {
	for shift := summaryBitCount - 1; shift >= 0; shift-- {
		prefix = prefix.Child(index >> shift & 1)
	}
	return prefix
}

func (n *summaryNode) invalidatePosition(position keyspace.Position) {
	for depth := 0; ; depth += summaryBitCount {
		if n.maxCutoff = 0; n.children == nil {
			return
		}
		n = &n.children[position[depth/8]>>(8-summaryBitCount-depth%8)%byte(len(n.children))]
	}
}

func (n *summaryNode) invalidateKeys(prefix keyspace.Prefix, keys keyspace.Set) {
	if hasAny, _ := keys.Classify(prefix); !hasAny {
		return
	}
	if n.maxCutoff = 0; n.children != nil {
		for i := range n.children {
			n.children[i].invalidateKeys(getChildPrefix(prefix, i), keys)
		}
	}
}

// Summarize implements store.Records.
func (r *Records) Summarize(keys keyspace.Set, bounds record.Range, cutoff int64) (summary record.Summary, err error) {
	cache := &r.summaries
	cache.treeMutex.Lock()
	defer cache.treeMutex.Unlock()
	changes := cache.takeChanges()
	err = r.database.View(func(reader kv.Reader) {
		for _, c := range changes {
			if cache.root.invalidateKeys(keyspace.Prefix{}, c.keys); c.hasAllLeases {
				cache.states = nil
			}
			for _, provider := range c.leased {
				delete(cache.states, provider)
			}
			for _, position := range c.positions {
				cache.root.invalidatePosition(position)
			}
			for _, provider := range c.providers {
				for key := range kv.ScanPrefix(reader, providerIndexTable.newKey(provider[:])) {
					cache.root.invalidatePosition(getPosition(new(parseIndexKey(key))))
				}
			}
		}
		s := summarizer{reader: reader, leases: r.newLeaseReader(reader), keys: keys, bounds: bounds, cutoff: cutoff, expiredCutoff: cache.expiredCutoff.Load()}
		if cache.states != nil && len(cache.states) < maxCachedStateCount {
			s.leases.states = cache.states
		}
		cache.states = s.leases.states
		s.visit(&cache.root, keyspace.Prefix{})
		summary = s.total
	})
	if err != nil {
		cache.root, cache.states = summaryNode{}, nil
	}
	return summary, err
}

// summarizer is one call of Summarize.
type summarizer struct {
	reader                kv.Reader
	leases                *leaseReader
	keys                  keyspace.Set
	bounds                record.Range
	cutoff, expiredCutoff int64
	total                 record.Summary
}

func (s *summarizer) isValid(n *summaryNode) bool {
	return n.minCutoff <= s.cutoff && max(s.cutoff, s.expiredCutoff) < n.maxCutoff
}

// visit adds the selected records under prefix to the total.
func (s *summarizer) visit(n *summaryNode, prefix keyspace.Prefix) {
	hasAnyKey, hasAllKeys := s.keys.Classify(prefix)
	overlaps, isWithin := s.bounds.Classify(record.NewPrefixRange(prefix))
	switch {
	case !hasAnyKey || !overlaps:
		return
	case s.isValid(n) && (hasAllKeys && isWithin || n.summary.Count == 0):
		s.total.Merge(n.summary)
		return
	case n.children == nil && s.visitLeaf(n, prefix, hasAllKeys):
		return
	case n.children == nil:
		n.children = new([1 << summaryBitCount]summaryNode)
	}
	merged := summaryNode{maxCutoff: math.MaxInt64, children: n.children}
	for i := range n.children {
		child := &n.children[i]
		s.visit(child, getChildPrefix(prefix, i))
		merged.summary.Merge(child.summary)
		merged.minCutoff, merged.maxCutoff = max(merged.minCutoff, child.minCutoff), min(merged.maxCutoff, child.maxCutoff)
	}
	if *n = merged; s.isValid(n) && n.summary.Count <= maxMixedLeafSize/2 {
		n.children = nil
	}
}

// visitLeaf scans prefix and refreshes n, unless it has too many entries.
func (s *summarizer) visitLeaf(n *summaryNode, prefix keyspace.Prefix, hasAllKeys bool) bool {
	maxEntryCount := maxSummaryLeafSize
	if !hasAllKeys {
		maxEntryCount = maxMixedLeafSize
	}
	var selected record.Summary
	leaf, entryCount := summaryNode{maxCutoff: math.MaxInt64}, 0
	for key := range scanEntries(s.reader, record.NewPrefixRange(prefix)) {
		if entryCount++; entryCount > maxEntryCount && prefix.Len() < maxSummaryDepth {
			return false
		}
		id := parseEntryKey(key)
		switch lease := s.leases.findLease(getClaimID(&id)); {
		case lease == nil:
		case lease.Expiry <= s.cutoff:
			leaf.minCutoff = max(leaf.minCutoff, lease.Expiry)
		default:
			var single record.Summary
			single.Add(id, lease.Expiry)
			leaf.summary.Merge(single)
			if leaf.maxCutoff = min(leaf.maxCutoff, lease.Expiry); s.keys.Contains(getPosition(&id)) && s.bounds.Contains(id) {
				selected.Merge(single)
			}
		}
	}
	*n = leaf
	s.total.Merge(selected)
	return true
}
