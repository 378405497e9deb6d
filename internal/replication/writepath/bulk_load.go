package writepath

import (
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

const (
	// A bulk load has at least minLoadEntryCount entries of providers, about two of the store's memtables,
	// and one for every maxMergeFactor entries of the store, all of which its end may rewrite.
	minLoadEntryCount, maxMergeFactor = 16 << 10, 4
	// It has ended after an interval with fewer than maxQuietEntryCount. The interval is from one to three
	// minQuietInterval, by the server's id, so that the stores of a machine do not all merge at once.
	maxQuietEntryCount, minQuietInterval = 128, 2 * time.Second
)

// bulkLoad counts the entries that providers have written since the last load ended, and in the present interval.
type bulkLoad struct{ entryCount, recentCount int }

func (h *WriteHandler) addToBulkLoad(entryCount int) {
	load := &h.bulkLoad
	if load.entryCount, load.recentCount = load.entryCount+entryCount, load.recentCount+entryCount; load.entryCount >= max(minLoadEntryCount, h.Records.GetCount()/maxMergeFactor) {
		h.scheduleLoadCheck()
	}
}

func (h *WriteHandler) scheduleLoadCheck() {
	h.loadTimer.Schedule(minQuietInterval + time.Duration(record.GetOffset(h.Self.Position())%uint64(2*minQuietInterval)))
}

// checkBulkLoad tells the store about the end of a load, once reads are prompt too.
func (h *WriteHandler) checkBulkLoad() {
	if h.bulkLoad.recentCount >= maxQuietEntryCount || h.Budget.HasLateReads() {
		h.bulkLoad.recentCount = 0
		h.scheduleLoadCheck()
		return
	}
	h.bulkLoad = bulkLoad{}
	h.Router.Offload(h.Records.EndBulkLoad, func() {})
}
