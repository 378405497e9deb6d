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

// ScanWordRanges yields, in ascending order, the parts of the range from first to last that have positions
// of s. It resolves s to bitCount bits, at most 64, so only a range of a prefix of that length is partial.
func (s Set) ScanWordRanges(first, last uint64, bitCount int) iter.Seq[WordRange] {
	return func(yield func(WordRange) bool) {
		s.visitWordRanges(0, 0, WordRange{First: first, Last: last}, bitCount, yield)
	}
}

// visitWordRanges handles the prefix of the highest length bits of word.
func (s Set) visitWordRanges(word uint64, length int, bounds WordRange, bitCount int, yield func(WordRange) bool) (isContinued bool) {
	first, last := max(word, bounds.First), min(word|math.MaxUint64>>length, bounds.Last)
	if first > last {
		return true
	}
	switch hasAny, hasAll := s.ClassifyWord(word, length); {
	case !hasAny:
		return true
	case hasAll || length == bitCount:
		return yield(WordRange{first, last, !hasAll})
	}
	return s.visitWordRanges(word, length+1, bounds, bitCount, yield) && s.visitWordRanges(word|1<<(63-length), length+1, bounds, bitCount, yield)
}
