package index

import (
	"math"

	"github.com/wayfern/wayfern/internal/store"
)

// Peek appends to the empty buffer all entries with an offset from first to last, in ascending
// order. It returns false if they exceed its capacity, or if it would have to wait for a change.
func (x *Index) Peek(first, last uint64, buffer []store.IndexEntry) (entries []store.IndexEntry, isComplete bool) {
	if !x.mutex.TryRLock() {
		return nil, false
	}
	defer x.mutex.RUnlock()
	all := Query{MinExpiry: math.MinInt64, MaxExpiry: math.MaxInt64}
	for offsets, chunk := range x.entries.ScanChunks(x.entries.Seek(first), last) {
		if len(buffer)+len(chunk) > cap(buffer) {
			return nil, false
		}
		buffer = x.appendSelected(buffer, &all, offsets, chunk)
	}
	return buffer, true
}
