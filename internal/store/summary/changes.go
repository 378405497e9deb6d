package summary

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// A writer applies the log once it has this many changes or added entries.
const (
	maxChangeCount   = 256
	maxAdditionCount = 4096
)

// Change is what one write may alter.
type Change struct {
	// Keys is where entries are removed.
	Keys keyspace.Set
	// ExpiredCutoff removes the entries that expire at or before it.
	ExpiredCutoff int64

	renewals []*record.Lease
	// additions is the new entries in ascending order. isScanned has an element
	// for each, which is set once a leaf was built from a scan that had the entry.
	additions []record.ID
	isScanned []bool
	// isUncertain means that additions invalidate their leaves, because the index
	// cannot tell which of the entries the store has.
	isUncertain bool
	isFinished  bool
}

func (c *Change) isRemoval() bool { return !c.Keys.IsEmpty() || c.ExpiredCutoff > 0 }

// changeLog has the changes that the tree does not reflect for certain.
type changeLog struct {
	mutex         sync.Mutex
	changes       []*Change
	additionCount int
}

func (l *changeLog) beginChange(change *Change) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.changes = append(l.changes, change)
}

func (l *changeLog) finishChange(change *Change, hasFailed bool) (isFull bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change.isFinished, change.isUncertain = true, change.isUncertain || hasFailed
	return len(l.changes) >= maxChangeCount || l.additionCount >= maxAdditionCount
}

func (l *changeLog) addRenewal(change *Change, lease *record.Lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change.renewals = append(change.renewals, lease)
}

func (l *changeLog) setAdditions(change *Change, ids []record.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change.additions, change.isScanned = ids, make([]bool, len(ids))
	l.additionCount += len(ids)
}

func (l *changeLog) hasRemoval() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.changes, (*Change).isRemoval)
}

// takeChanges returns copies of all changes, and removes the finished ones.
func (l *changeLog) takeChanges() (changes []Change) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A removal may have taken a new entry, which a later lease or write then covers again.
	hasRemoval := slices.ContainsFunc(l.changes, (*Change).isRemoval)
	l.additionCount = 0
	for _, change := range l.changes {
		if change.isUncertain = change.isUncertain || hasRemoval; !change.isFinished {
			l.additionCount += len(change.additions)
		}
		changes = append(changes, *change)
	}
	l.changes = slices.DeleteFunc(l.changes, func(change *Change) bool { return change.isFinished })
	return changes
}

// markScanned keeps the logged additions among items, which are all entries under
// prefix, from being added to the tree a second time.
func (l *changeLog) markScanned(prefix span, items []record.Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bounds := prefix.getRange()
	for _, change := range l.changes {
		ids := change.additions
		first := sort.Search(len(ids), func(i int) bool { return bytes.Compare(ids[i][:], bounds.Lower) >= 0 })
		for i := first; i < len(ids) && bounds.Contains(ids[i]); i++ {
			added := record.NewItem(&ids[i], 0)
			for j := findItem(items, added.Position); j < len(items) && items[j].Position == added.Position; j++ {
				change.isScanned[i] = change.isScanned[i] || items[j].Hash == added.Hash
			}
		}
	}
}
