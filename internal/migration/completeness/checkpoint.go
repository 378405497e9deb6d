package completeness

import (
	"math/bits"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// A pass has one range for each serversPerRange servers, and works on one page of each range.
	serversPerRange = 4
	minRangeCount   = 4
	maxRangeCount   = 4096
	// progressBitCount is the precision of a range's progress. A new leader repeats what is finer.
	progressBitCount = 16
	finishedProgress = 1 << progressBitCount
)

// Purpose is what a pass decides.
type Purpose uint8

// The values of Purpose.
const (
	// PurposeNone runs no pass.
	PurposeNone Purpose = iota
	// PurposeStop lets v1 writes stop before v2 is complete, once it is on schedule.
	PurposeStop
	// PurposeMark lets a keyspace be marked complete.
	PurposeMark
	// PurposeRefresh decides nothing, so it repeats, and skips what it cannot convert.
	PurposeRefresh
)

// Goal identifies a pass. Work for one goal counts for no other.
type Goal struct {
	Purpose Purpose
	// Deadline is that of the keyspace's timer, so a restart of the timer discards the pass.
	Deadline view.Epoch
}

// Checkpoint is the progress of a pass, which coordinators replicate. It is immutable once shared.
type Checkpoint struct {
	Goal Goal
	// progress has, for each of the equal ranges of the keyspace, its part that is done, up to finishedProgress.
	progress                     []uint32
	checkedCount, convertedCount int
	// startEpoch is when the pass began.
	startEpoch view.Epoch
}

func newCheckpoint(goal Goal, serverCount int, now view.Epoch) *Checkpoint {
	rangeCount := 1 << (bits.Len(uint(min(max(serverCount/serversPerRange, minRangeCount), maxRangeCount))) - 1)
	return &Checkpoint{Goal: goal, progress: make([]uint32, rangeCount), startEpoch: now}
}

// Code implements codec.Value.
func (checkpoint *Checkpoint) Code(c *codec.Codec) {
	codec.Uint(c, &checkpoint.Goal.Purpose)
	codec.Uint(c, &checkpoint.Goal.Deadline)
	codec.SliceFunc(c, &checkpoint.progress, maxRangeCount, func(progress *uint32) { codec.Uint(c, progress) })
	codec.Uint(c, &checkpoint.checkedCount)
	codec.Uint(c, &checkpoint.convertedCount)
	codec.Uint(c, &checkpoint.startEpoch)
	if count := len(checkpoint.progress); count < minRangeCount || bits.OnesCount(uint(count)) != 1 || slices.Max(checkpoint.progress) > finishedProgress {
		c.Fail("a pass has %d ranges, expected a power of two from %d, each with a progress up to %d", count, minRangeCount, finishedProgress)
	}
}

// getShift returns the bits of an offset that are finer than a unit of progress.
func (checkpoint *Checkpoint) getShift() int {
	return 64 - progressBitCount - bits.TrailingZeros(uint(len(checkpoint.progress)))
}

// getOffset returns the offset that the range with index has reached at progress. The end of the keyspace is 0.
func (checkpoint *Checkpoint) getOffset(index int, progress uint32) uint64 {
	return (uint64(index)<<progressBitCount + uint64(progress)) << checkpoint.getShift()
}

// getProgress reverses getOffset for an offset within a range, and rounds down.
func (checkpoint *Checkpoint) getProgress(offset uint64) uint32 {
	return uint32(offset >> checkpoint.getShift() % finishedProgress)
}

func (checkpoint *Checkpoint) isFinished() bool {
	return slices.Min(checkpoint.progress) == finishedProgress
}
