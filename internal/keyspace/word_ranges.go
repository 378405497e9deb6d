package keyspace

import (
	"iter"
	"math"
)

// WordRange is the positions whose first 64 bits are from First to Last, inclusive.
type WordRange struct {
	First, Last uint64
	// IsPartial means that a set has only some of the positions of the range.
	IsPartial bool
}

// maxWordSplitCount bounds the work of ScanWordRanges, since a set of n nodes can have 2^n ranges.
const maxWordSplitCount = 1024

// ScanWordRanges yields, in ascending order, the parts of the range from first to last that have positions of s.
// It resolves s to at most bitCount bits, up to 64. A partial range is a prefix of that length, or a wider one if
// s has too many ranges. The caller must then classify its own items in that range.
func (s Set) ScanWordRanges(first, last uint64, bitCount int) iter.Seq[WordRange] {
	return func(yield func(WordRange) bool) {
		scan := wordScan{keys: s, bounds: WordRange{First: first, Last: last}, bitCount: bitCount}
		scan.visitPrefix(0, 0, yield)
	}
}

type wordScan struct {
	keys                 Set
	bounds               WordRange
	bitCount, splitCount int
}

// visitPrefix handles the prefix of the highest length bits of word.
func (w *wordScan) visitPrefix(word uint64, length int, yield func(WordRange) bool) (isContinued bool) {
	first, last := max(word, w.bounds.First), min(word|math.MaxUint64>>length, w.bounds.Last)
	if first > last {
		return true
	}
	switch hasAny, hasAll := w.keys.ClassifyWord(word, length); {
	case !hasAny:
		return true
	case hasAll || length == w.bitCount || w.splitCount == maxWordSplitCount:
		return yield(WordRange{first, last, !hasAll})
	}
	w.splitCount++
	return w.visitPrefix(word, length+1, yield) && w.visitPrefix(word|1<<(63-length), length+1, yield)
}
