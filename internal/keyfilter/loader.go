package keyfilter

import "slices"

const (
	// loaderBatchSize takes 16 MB. A batch must have many entries for each block, so that packing the block again pays.
	loaderBatchSize = 512 << 10
	// radixBitCount divides BitCount, and keeps the write positions of a pass in the processor's caches.
	radixBitCount = 11
)

// Loader adds many entries, in any order, to a Table. It is several times as fast as Table.Add, but the
// table has them only after Flush.
type Loader struct {
	Table          *Table
	pending, spare []loadedEntry
}

// loadedEntry is an Entry with its times in seconds.
type loadedEntry struct {
	fingerprint      Fingerprint
	expiry, deadline uint32
}

// Add takes entries, and does not retain the slice.
func (l *Loader) Add(entries []Entry) {
	if len(l.pending)+len(entries) > loaderBatchSize {
		l.Flush()
	}
	if length := len(l.pending) + len(entries); length > cap(l.pending) { // append would copy four times as much
		l.pending = slices.Grow(l.pending, min(8*length, loaderBatchSize)-len(l.pending))
	}
	for _, entry := range entries {
		l.pending = append(l.pending, loadedEntry{entry.Fingerprint, roundToSeconds(entry.Expiry), roundToSeconds(entry.Deadline)})
	}
}

// Flush merges the pending entries into the table, in ascending order.
func (l *Loader) Flush() {
	l.sortPending()
	chunk := make([]Entry, 0, min(len(l.pending), batchSize))
	for rest := l.pending; len(rest) > 0; {
		merged := rest[0]
		for rest = rest[1:]; len(rest) > 0 && rest[0].fingerprint == merged.fingerprint; rest = rest[1:] {
			merged.expiry, merged.deadline = max(merged.expiry, rest[0].expiry), max(merged.deadline, rest[0].deadline)
		}
		if chunk = append(chunk, newEntry(merged.fingerprint, merged.expiry, merged.deadline)); len(chunk) == batchSize || len(rest) == 0 {
			l.Table.Add(chunk...)
			chunk = chunk[:0]
		}
	}
	l.pending = l.pending[:0]
}

// sortPending is a radix sort by fingerprint.
func (l *Loader) sortPending() {
	const digitMask = 1<<radixBitCount - 1
	l.spare = slices.Grow(l.spare[:0], len(l.pending))[:len(l.pending)]
	for shift := 0; shift < BitCount && len(l.pending) > 1; shift += radixBitCount {
		var starts [digitMask + 2]uint32
		for i := range l.pending {
			starts[l.pending[i].fingerprint>>shift&digitMask+1]++
		}
		for i := 1; i < len(starts); i++ {
			starts[i] += starts[i-1]
		}
		for _, entry := range l.pending {
			start := &starts[entry.fingerprint>>shift&digitMask]
			l.spare[*start], *start = entry, *start+1
		}
		l.pending, l.spare = l.spare, l.pending
	}
}
