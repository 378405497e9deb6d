package keyfilter

import (
	"math"
	"sync"
)

// batchSize is the entries that a long operation handles under one lock.
const batchSize = 1024

// Table is a filter in memory, at 8 bytes an entry. The zero value is empty. It is safe for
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

// Add merges entry into the table.
func (t *Table) Add(entry Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deadline := t.deadlines.raise(entry.Fingerprint, roundToSeconds(entry.Deadline))
	if expiry := roundToSeconds(entry.Expiry); expiry > deadline {
		t.intents.raise(entry.Fingerprint, expiry)
	} else {
		t.intents.removeThrough(entry.Fingerprint, deadline)
	}
}

// Remove deletes the entry of fingerprint if it expires at or before cutoff, and reports whether it did.
func (t *Table) Remove(fingerprint Fingerprint, cutoff int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expiry := max(t.intents.get(fingerprint), t.deadlines.get(fingerprint))
	if expiry == 0 || convertSeconds(expiry) > cutoff {
		return false
	}
	t.intents.removeThrough(fingerprint, expiry)
	t.deadlines.removeThrough(fingerprint, expiry)
	return true
}

// Scan visits, in ascending order, the entries from first to last that expire after cutoff, until
// visit returns false. It sees every entry that was added before it began. visit may call the table.
func (t *Table) Scan(first, last Fingerprint, cutoff int64, visit func(Entry) bool) {
	var initial [32]Entry // enough for a read
	for batch := initial[:0]; first <= last; first = batch[len(batch)-1].Fingerprint + 1 {
		batch = t.appendBatch(batch[:0], first, last)
		for _, entry := range batch {
			if entry.Expiry > cutoff && !visit(entry) {
				return
			}
		}
		if len(batch) < batchSize {
			return
		}
	}
}

// appendBatch appends the entries from first to last until batch has batchSize.
func (t *Table) appendBatch(batch []Entry, first, last Fingerprint) []Entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	deadlines, intents := t.deadlines.seek(first), t.intents.seek(first)
	for len(batch) < batchSize {
		fingerprint := min(deadlines.fingerprint, intents.fingerprint)
		if fingerprint > min(last, MaxFingerprint) {
			break
		}
		batch = append(batch, newEntry(fingerprint, intents.take(fingerprint), deadlines.take(fingerprint)))
	}
	return batch
}

// ComputePart returns the digest of the entries in bounds, at about a nanosecond each. It
// includes the times of every entry that was added before it began, or later ones.
func (t *Table) ComputePart(bounds Range, cutoff int64, salt uint64) Part {
	part, cutoffSeconds := Part{Range: bounds}, uint32(min(max(cutoff, 0)/millisecondsPerSecond, math.MaxUint32))
	for first, last := bounds.First, min(bounds.Last, MaxFingerprint); first <= last; {
		// One lock covers a range in both maps, since a deadline replaces an intent.
		t.mutex.RLock()
		end := min(t.deadlines.findBatchEnd(first, last), t.intents.findBatchEnd(first, last))
		t.deadlines.addWords(&part, Range{first, end}, cutoffSeconds, salt, false)
		t.intents.addWords(&part, Range{first, end}, cutoffSeconds, salt, true)
		t.mutex.RUnlock()
		first = end + 1
	}
	return part
}
