package writepath

import (
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

const (
	// A bulk load has at least minLoadEntryCount entries of providers: a smaller store merges so fast that its readers
	// can trigger that. It also has one for every maxMergeFactor entries of the store, all of which its end may rewrite.
	minLoadEntryCount, maxMergeFactor = 256 << 10, 4
	// It has ended after an interval with fewer than maxQuietEntryCount. The interval is from one to three
	// minQuietInterval, by the server's id, so that the stores of a machine do not all merge at once.
	maxQuietEntryCount, minQuietInterval = 128, 2 * time.Second
)

// bulkLoad counts the entries that providers have written since the last load ended, and in the present interval.
type bulkLoad struct{ entryCount, recentCount int }

// addEntries reports whether they are a bulk load by now, in a store with storedCount entries.
func (l *bulkLoad) addEntries(entryCount, storedCount int) bool {
	l.entryCount, l.recentCount = l.entryCount+entryCount, l.recentCount+entryCount
	return l.entryCount >= max(minLoadEntryCount, storedCount/maxMergeFactor)
}

// endInterval reports whether the load has ended, and the machine has time for a merge.
func (l *bulkLoad) endInterval(hasLateReads bool) (hasEnded bool) {
	if hasEnded, l.recentCount = l.recentCount < maxQuietEntryCount && !hasLateReads, 0; hasEnded {
		l.entryCount = 0
	}
	return hasEnded
}

func (h *WriteHandler) addToBulkLoad(entryCount int) {
	if h.bulkLoad.addEntries(entryCount, h.Records.GetCount()) {
		h.scheduleLoadCheck()
	}
}

func (h *WriteHandler) scheduleLoadCheck() {
	h.loadTimer.Schedule(minQuietInterval + time.Duration(record.GetOffset(h.Self.Position())%uint64(2*minQuietInterval)))
}

func (h *WriteHandler) checkBulkLoad() {
	if h.bulkLoad.endInterval(h.Budget.HasLateReads()) {
		h.Router.Offload(h.Records.EndBulkLoad, func() {})
	} else {
		h.scheduleLoadCheck()
	}
}
