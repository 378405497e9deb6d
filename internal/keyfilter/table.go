package keyfilter

import (
	"math"
	"slices"
	"sync"
)

// batchSize is the entries that a long operation handles under one lock, and digestBatchSize those of a digest.
const batchSize, digestBatchSize = 1024, 4096

// Table is a filter in memory, at 5 to 6 bytes an entry. The zero value is empty. It is safe for
// concurrent use, and no method holds its lock for longer than batchSize entries take to copy.
type Table struct {
	mutex     sync.RWMutex
	deadlines timeMap
	// intents has the expiry of an entry only while that is after its deadline.
	intents   timeMap
	fullUntil int64
}

// Get returns the entry of fingerprint, whose times are 0 if there is none. It may have expired.
func (t *Table) Get(fingerprint Fingerprint) Entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return newEntry(fingerprint, t.intents.get(fingerprint), t.deadlines.get(fingerprint))
}

// GetDeadline is the Deadline of Get, in half the time.
func (t *Table) GetDeadline(fingerprint Fingerprint) int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return convertSeconds(t.deadlines.get(fingerprint))
}

// GetAll replaces each of entries by the result of Get for its fingerprint, in less time.
func (t *Table) GetAll(entries []Entry) {
	for chunk := range slices.Chunk(entries, prefetchCount) {
		t.mutex.RLock()
		t.prefetch(chunk)
		for i, entry := range chunk {
			chunk[i] = newEntry(entry.Fingerprint, t.intents.get(entry.Fingerprint), t.deadlines.get(entry.Fingerprint))
		}
		t.mutex.RUnlock()
	}
}

func (t *Table) prefetch(entries []Entry) {
	t.deadlines.prefetch(entries)
	t.intents.prefetch(entries)
}

func newEntry(fingerprint Fingerprint, intent, deadline uint32) Entry {
	return Entry{fingerprint, convertSeconds(max(intent, deadline)), convertSeconds(deadline)}
}

// GetCounts returns the entries with a deadline, and those whose expiry is after their deadline.
func (t *Table) GetCounts() (deadlineCount, intentCount int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.deadlines.count, t.intents.count
}

// GetFullUntil returns the latest expiry of an entry that a full filter has left out, or 0.
// Until then every key counts as present.
func (t *Table) GetFullUntil() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.fullUntil
}

// RaiseFullUntil makes GetFullUntil return at least expiry.
func (t *Table) RaiseFullUntil(expiry int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fullUntil = max(t.fullUntil, expiry)
}

// batch is the items of both maps in one range, each in ascending order.
type batch struct{ deadlines, intents []item }

var batchPool = sync.Pool{New: func() any { return &batch{} }}

func acquireBatch() *batch {
	b, _ := batchPool.Get().(*batch)
	return b
}

// Add merges entries into the table. It is fastest if they ascend.
func (t *Table) Add(entries ...Entry) {
	b := acquireBatch()
	defer batchPool.Put(b)
	for chunk := range slices.Chunk(entries, batchSize) {
		t.addBatch(b, chunk)
	}
}

func (t *Table) addBatch(b *batch, entries []Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for chunk := range slices.Chunk(entries, prefetchCount) {
		t.prefetch(chunk)
	}
	b.deadlines, b.intents = b.deadlines[:0], b.intents[:0]
	for _, entry := range entries {
		if deadline := roundToSeconds(entry.Deadline); deadline > 0 {
			b.deadlines = append(b.deadlines, item{entry.Fingerprint, deadline})
			t.intents.removeThrough(entry.Fingerprint, deadline)
		}
	}
	t.deadlines.raise(b.deadlines)
	for _, entry := range entries {
		if expiry := roundToSeconds(entry.Expiry); entry.Expiry > entry.Deadline && expiry > t.deadlines.get(entry.Fingerprint) {
			b.intents = append(b.intents, item{entry.Fingerprint, expiry})
		}
	}
	t.intents.raise(b.intents)
}

// convertCutoff returns the latest time in seconds that is not after cutoff.
func convertCutoff(cutoff int64) uint32 {
	return uint32(min(max(cutoff, 0)/millisecondsPerSecond, math.MaxUint32))
}

// takeBatchRange removes from bounds, and returns, a range with at most maxCount items of each map. The caller has the lock.
// One lock must cover a range in both maps, since a deadline replaces an intent.
func (t *Table) takeBatchRange(bounds *Range, maxCount int) Range {
	taken := Range{bounds.First, min(t.deadlines.findBatchEnd(*bounds, maxCount), t.intents.findBatchEnd(*bounds, maxCount))}
	bounds.First = taken.Last + 1
	t.deadlines.touchBlocks(taken)
	return taken
}

// RemoveExpired deletes the entries that expire at or before cutoff, and reports whether there were any.
func (t *Table) RemoveExpired(cutoff int64) (hasRemoved bool) {
	cutoffSeconds := convertCutoff(cutoff)
	for bounds := (Range{0, MaxFingerprint}); bounds.First <= bounds.Last; {
		t.mutex.Lock()
		taken, count := t.takeBatchRange(&bounds, batchSize), t.intents.count+t.deadlines.count
		t.intents.removeFunc(taken, func(intent item) bool { return intent.seconds <= cutoffSeconds })
		t.deadlines.removeFunc(taken, func(deadline item) bool {
			return deadline.seconds <= cutoffSeconds && t.intents.get(deadline.fingerprint) == 0
		})
		hasRemoved = hasRemoved || t.intents.count+t.deadlines.count < count
		t.mutex.Unlock()
	}
	return hasRemoved
}

// scanBatches visits the items in bounds, without the lock, until visit returns false.
func (t *Table) scanBatches(bounds Range, visit func(*batch) bool) {
	b := acquireBatch()
	defer batchPool.Put(b)
	for bounds.Last = min(bounds.Last, MaxFingerprint); bounds.First <= bounds.Last; {
		t.mutex.RLock()
		taken := t.takeBatchRange(&bounds, batchSize)
		b.deadlines, b.intents = t.deadlines.appendItems(b.deadlines[:0], taken), t.intents.appendItems(b.intents[:0], taken)
		if t.mutex.RUnlock(); !visit(b) {
			return
		}
	}
}

// Scan visits, in ascending order, the entries from first to last that expire after cutoff, until
// visit returns false. It sees every entry that was added before it began. visit may call the table.
func (t *Table) Scan(first, last Fingerprint, cutoff int64, visit func(Entry) bool) {
	t.scanBatches(Range{first, last}, func(b *batch) bool {
		for deadlines, intents := b.deadlines, b.intents; len(deadlines)+len(intents) > 0; {
			var deadline, intent item
			hasDeadline := len(intents) == 0 || len(deadlines) > 0 && deadlines[0].fingerprint <= intents[0].fingerprint
			if hasDeadline {
				deadline, deadlines = deadlines[0], deadlines[1:]
			}
			if !hasDeadline || len(intents) > 0 && intents[0].fingerprint == deadline.fingerprint {
				intent, intents = intents[0], intents[1:]
			}
			if entry := newEntry(deadline.fingerprint|intent.fingerprint, intent.seconds, deadline.seconds); entry.Expiry > cutoff && !visit(entry) {
				return false
			}
		}
		return true
	})
}
