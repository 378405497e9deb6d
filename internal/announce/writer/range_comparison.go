package writer

import (
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// comparedRangeCount is the ranges of positions into which compareRanges divides its records.
	comparedRangeCount = 16
	// minSavingFactor is the bytes that compareRanges must be able to save for each byte of its leases.
	minSavingFactor = 16
)

// countStoredRecords returns how many records of cells a server with digests can have.
func countStoredRecords(cells []*cell, digests []wire.CellDigest) (count int) {
	for _, c := range cells {
		if index := slices.IndexFunc(digests, func(d wire.CellDigest) bool { return d.Cell == c.digest.Cell }); index >= 0 {
			count += min(digests[index].Count, len(c.indexes))
		}
	}
	return count
}

// shouldCompareRanges takes the records that a server may get again. A write with a
// transferDeadline has no time for more round trips, and leaves what it cannot send to a retry.
func (w *Write) shouldCompareRanges(storedCount int) bool {
	leaseSize := 0
	for _, lease := range w.Leases {
		leaseSize += getLeaseSize(lease)
	}
	return w.TransferDeadline == 0 && storedCount*TypicalEntrySize > minSavingFactor*comparedRangeCount*leaseSize
}

// compareRanges confirms those of the records at indexes whose ranges have equal digests. A fill
// ascends by position, so an interrupted one leaves most ranges of a cell whole or empty.
func (w *Write) compareRanges(indexes []int, done func()) {
	ranges := slices.Collect(slices.Chunk(indexes, max(len(indexes)/comparedRangeCount+1, minPartSize)))
	host.ForEach(len(ranges), RegionConcurrency, func(index int, finish func()) {
		comparison := *w // shares the placements, and makes one attempt
		comparison.Mode, comparison.Timeout, comparison.deadline, comparison.Spread = ModeCompare, 0, 0, 0
		comparison.sweep(ranges[index], &regionAttempt{}, finish)
	}, done)
}
