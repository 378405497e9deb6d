// Package summary keeps the counts and hashes of a store's records by prefix,
// so that reconciliation reads only what has changed.
package summary

import (
	"cmp"
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// maxCachedItemCount bounds the cached items of one store to about 40 MB. Only
// comparisons of stores that differ everywhere come near it, and TrimItems frees it.
const maxCachedItemCount = 1 << 20

// maxRenewedCount bounds the IDs that one provider's renewal holds in memory.
const maxRenewedCount = 1 << 16

// Source reads a store. A call sees every write that has returned. The ID that
// visit gets is valid only during that visit.
type Source interface {
	// ScanExpiries visits, in ascending order, the entries in bounds that have a
	// lease, with their latest expiry, until visit returns false.
	ScanExpiries(bounds record.Range, visit func(id *record.ID, expiry int64) bool) error
	// ReadExpiries visits those of the stored entries ids that have a lease, with
	// their index in ids and their latest expiry.
	ReadExpiries(ids []record.ID, visit func(index int, expiry int64)) error
	// ScanProviderIDs is as in store.Records.
	ScanProviderIDs(provider identity.PeerID, bounds record.Range, visit func(*record.ID) bool) error
}

// Index is a tree of summaries by prefix. Writers log their changes, so they
// never wait for a reader. The new entries of a finished write are added in place.
// Any other change invalidates its leaves or renews their items, for every reader from before its write
// becomes visible until after it has ended, because a second writer of the same
// entry can be acknowledged before the first has returned.
type Index struct {
	source Source
	log    changeLog

	treeMutex sync.Mutex
	tree      tree
}

// NewIndex returns an empty index, which its readers fill from source.
func NewIndex(source Source) *Index { return &Index{source: source} }

// BeginChange logs change before its write starts.
func (x *Index) BeginChange(change *Change) { x.log.beginChange(change) }

// FinishChange must follow BeginChange once the write has ended with err, outside
// any transaction, since it may read the source.
func (x *Index) FinishChange(change *Change, err error) {
	if x.log.finishChange(change, err != nil) && x.treeMutex.TryLock() {
		defer x.treeMutex.Unlock()
		x.applyChanges()
	}
}

// AddRenewal notes that the write of change stores a lease that may cover
// entries which were stored before. It must run before the write is visible.
func (x *Index) AddRenewal(change *Change, lease *record.Lease) { x.log.addRenewal(change, lease) }

// SetAdditions notes the entries, in ascending order, that the write of change adds
// atomically and the store did not have. It must run before the write is visible.
func (x *Index) SetAdditions(change *Change, ids []record.ID) { x.log.setAdditions(change, ids) }

// TrimItems frees the cached items that no reader has used since the previous
// call, and reports whether any remain. It may block.
func (x *Index) TrimItems() (hasItems bool) {
	x.treeMutex.Lock()
	defer x.treeMutex.Unlock()
	x.tree.trimItems(&x.tree.root)
	return x.tree.itemCount > 0
}

// applyChanges updates the tree. The caller holds treeMutex.
func (x *Index) applyChanges() {
	changes, t := x.log.takeChanges(), &x.tree
	if t.root == (node{}) {
		return
	}
	var err error
	renewals := map[identity.PeerID][]*record.Lease{}
	for i := range changes {
		err = cmp.Or(err, x.applyAdditions(&changes[i]))
	}
	for _, change := range changes {
		t.invalidateKeys(&t.root, span{}, change.Keys)
		if change.ExpiredCutoff > 0 {
			t.invalidateExpired(&t.root, change.ExpiredCutoff)
		}
		for _, lease := range change.renewals {
			renewals[lease.Provider] = append(renewals[lease.Provider], lease)
		}
	}
	for provider, leases := range renewals {
		err = cmp.Or(err, x.applyRenewals(provider, leases))
	}
	if err != nil { // the next read reports it
		x.tree = tree{}
	}
}

// applyRenewals gives the cached items that leases cover their present expiry, and
// invalidates the leaves that have no items.
func (x *Index) applyRenewals(provider identity.PeerID, leases []*record.Lease) error {
	var cached []record.ID
	err := x.source.ScanProviderIDs(provider, record.Range{}, func(id *record.ID) bool {
		// Beyond a few leases, the search costs more than it saves.
		if len(leases) <= maxLeafSize && record.FindLease(leases, id.GetClaimID()) == nil {
			return true
		}
		if position := getWord(id[:]); x.tree.findLeaf(position).items != nil && len(cached) < maxRenewedCount {
			cached = append(cached, *id)
		} else {
			x.tree.invalidatePosition(position)
		}
		return true
	})
	return cmp.Or(err, x.readExpiries(cached, func(index int, expiry int64) {
		x.tree.replaceItem(record.NewItem(&cached[index], expiry))
	}))
}

// readExpiries is Source.ReadExpiries, which reads only leases. If a removal has
// begun, the entries may be gone, so it invalidates their leaves afterwards.
func (x *Index) readExpiries(ids []record.ID, visit func(index int, expiry int64)) error {
	err := x.source.ReadExpiries(ids, visit)
	if x.log.hasRemoval() {
		x.tree.invalidateIDs(ids)
	}
	return err
}

func (x *Index) applyAdditions(change *Change) (err error) {
	ids, needsScan := change.additions, change.isUncertain
	switch {
	case len(ids) == 0 || needsScan:
	case change.isFinished:
		return x.readExpiries(ids, func(index int, expiry int64) {
			if !change.isScanned[index] {
				x.tree.addItem(record.NewItem(&ids[index], expiry))
			}
		})
	default: // a write that is not visible yet changes nothing
		bounds := record.Range{Lower: ids[0][:], Upper: slices.Concat(ids[0][:], []byte{0})}
		err = x.source.ScanExpiries(bounds, func(*record.ID, int64) bool {
			needsScan = true
			return false
		})
	}
	if needsScan {
		x.tree.invalidateIDs(ids)
	}
	return err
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
	q.source, q.log, q.tree, q.keys, q.cutoff = x.source, &x.log, &x.tree, r.keys, r.cutoff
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
