// Package summary keeps the counts and hashes of a store's records by prefix,
// so that reconciliation reads only what has changed.
package summary

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// maxChangeCount is the length of the log at which a writer applies it.
	maxChangeCount = 256
	// maxCachedItemCount bounds the cached items of one store to 2 MiB.
	maxCachedItemCount = 1 << 16
)

// Source reads a store. A call sees every write that has returned. The ID that
// visit gets is valid only during that visit.
type Source interface {
	// ScanExpiries visits, in ascending order, the entries in bounds that have a
	// lease, with their latest expiry, until visit returns false.
	ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error
	// ScanProviderIDs is as in store.Records.
	ScanProviderIDs(provider identity.PeerID, bounds record.Range, visit func(*record.ID) bool) error
}

// Change is what one write may alter.
type Change struct {
	// Positions and Keys are where entries are added or removed.
	Positions []keyspace.Position
	Keys      keyspace.Set
	// ExpiredCutoff removes the entries that expire at or before it.
	ExpiredCutoff int64

	renewals   []*record.Lease
	isFinished bool
}

// Index is a tree of summaries by prefix. Writers log their changes, so they
// never wait for a reader. A change is applied by every reader from before its
// write becomes visible until after it has ended, because a second writer of the
// same entry can be acknowledged before the first has returned.
type Index struct {
	source Source

	treeMutex sync.Mutex
	tree      tree

	changeMutex sync.Mutex
	changes     []*Change
}

// NewIndex returns an empty index, which its readers fill from source.
func NewIndex(source Source) *Index { return &Index{source: source} }

// BeginChange logs change before its write starts. The caller runs finish after
// the write has ended, outside any transaction, since finish may read the source.
func (x *Index) BeginChange(change *Change) (finish func()) {
	x.changeMutex.Lock()
	defer x.changeMutex.Unlock()
	x.changes = append(x.changes, change)
	return func() {
		x.changeMutex.Lock()
		change.isFinished = true
		isLogFull := len(x.changes) >= maxChangeCount
		x.changeMutex.Unlock()
		if isLogFull && x.treeMutex.TryLock() {
			defer x.treeMutex.Unlock()
			x.applyChanges()
		}
	}
}

// AddRenewal notes that the write of change stores a lease that may cover
// entries which were stored before. It must run before the write is visible.
func (x *Index) AddRenewal(change *Change, lease *record.Lease) {
	x.changeMutex.Lock()
	defer x.changeMutex.Unlock()
	change.renewals = append(change.renewals, lease)
}

// AddPositions notes that the write of change adds entries at positions. It must
// run before the write is visible.
func (x *Index) AddPositions(change *Change, positions []keyspace.Position) {
	x.changeMutex.Lock()
	defer x.changeMutex.Unlock()
	change.Positions = append(change.Positions, positions...)
}

func (x *Index) takeChanges() (changes []Change) {
	x.changeMutex.Lock()
	defer x.changeMutex.Unlock()
	for _, change := range x.changes {
		changes = append(changes, *change)
	}
	x.changes = slices.DeleteFunc(x.changes, func(change *Change) bool { return change.isFinished })
	return changes
}

// applyChanges invalidates the tree. The caller holds treeMutex.
func (x *Index) applyChanges() {
	changes, t := x.takeChanges(), &x.tree
	if t.root == (node{}) {
		return
	}
	renewals := map[identity.PeerID][]*record.Lease{}
	for _, change := range changes {
		t.invalidateKeys(&t.root, span{}, change.Keys)
		if change.ExpiredCutoff > 0 {
			t.invalidateExpired(&t.root, change.ExpiredCutoff)
		}
		for i := range change.Positions {
			t.invalidatePosition(getWord(change.Positions[i][:]))
		}
		for _, lease := range change.renewals {
			renewals[lease.Provider] = append(renewals[lease.Provider], lease)
		}
	}
	for provider, leases := range renewals {
		err := x.source.ScanProviderIDs(provider, record.Range{}, func(id *record.ID) bool {
			// Beyond a few leases, the search costs more than it saves.
			if len(leases) > maxLeafSize || record.FindLease(leases, record.ClaimID{Provider: provider, Serial: getWord(id[len(id)-8:])}) != nil {
				t.invalidatePosition(getWord(id[:]))
			}
			return true
		})
		if err != nil { // the next read reports it
			x.tree = tree{}
			return
		}
	}
}

// Reader reads the records in some keys that expire after a cutoff. It sees at
// least the writes that were visible when its first call started. It may block,
// and is not safe for concurrent use.
type Reader struct {
	index  *Index
	keys   keyspace.Set
	cutoff int64
	// isCurrent saves later calls from scanning again what unfinished writes touch.
	isCurrent bool
}

// NewReader implements store.Records.
func (x *Index) NewReader(keys keyspace.Set, cutoff int64) *Reader {
	return &Reader{index: x, keys: keys, cutoff: cutoff}
}

func (r *Reader) run(q *query) error {
	x := r.index
	x.treeMutex.Lock()
	defer x.treeMutex.Unlock()
	if !r.isCurrent {
		x.applyChanges()
		r.isCurrent = true
	}
	if x.tree.itemCount >= maxCachedItemCount {
		x.tree.dropItems(&x.tree.root)
	}
	q.source, q.tree, q.keys, q.cutoff = x.source, &x.tree, r.keys, r.cutoff
	q.lower, q.upper = getWord(q.bounds.Lower), getWord(q.bounds.Upper)
	if q.visit(&x.tree.root, span{}); q.err != nil {
		x.tree = tree{}
	}
	return q.err
}

// Summarize returns the summary of the records in bounds.
func (r *Reader) Summarize(bounds record.Range) (record.Summary, error) {
	q := query{bounds: bounds}
	err := r.run(&q)
	return q.total, err
}

// ListItems returns the first maxCount records in bounds, in ascending order of ID.
func (r *Reader) ListItems(bounds record.Range, maxCount int) ([]record.Item, error) {
	q := query{bounds: bounds, isListing: true, maxItemCount: maxCount}
	err := r.run(&q)
	return q.items, err
}
