// Package sketch finds the difference between two sets of symbols, which are salted 64-bit hashes,
// from a description of one set whose size follows that difference. It has no I/O.
package sketch

import (
	"math"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// MaxCellCount keeps a sketch under 50 kB.
	MaxCellCount = 4096
	// MinCellCount decodes about 16 differences, and estimates the number of more to within 27%.
	MinCellCount = 32
	// cellSize and symbolSize are the encoded bytes of each.
	cellSize, symbolSize = 12, 8
	// partitionCount is the cells that have each symbol, one in each equal part of the table.
	partitionCount = 4
	// countBitCount is the low bits of a cell's tally that count its symbols.
	countBitCount = 16
)

// Cell is the sums over some symbols of a set.
type Cell struct {
	Sum uint64
	// Tally adds up, for each symbol, 1 and a checksum above countBitCount bits.
	Tally uint32
}

// Code implements codec.Value.
func (cell *Cell) Code(c *codec.Codec) {
	codec.Word(c, &cell.Sum)
	codec.Word(c, &cell.Tally)
}

// Sketch is an invertible Bloom lookup table of a set or, if it has no Cells, the set itself.
type Sketch struct {
	Cells   []Cell
	Symbols []uint64
}

// Code implements codec.Value.
func (s *Sketch) Code(c *codec.Codec) {
	if codec.Slice(c, &s.Cells, MaxCellCount); len(s.Cells) == 0 {
		codec.Words(c, &s.Symbols, MaxCellCount*cellSize/symbolSize)
	} else if len(s.Cells)%partitionCount != 0 {
		c.Fail("a sketch has %d cells, expected a multiple of %d", len(s.Cells), partitionCount)
	}
}

// GetCellCount returns the size of a sketch of symbolCount symbols that decodes differenceCount
// differences at least 98 times in 100. It may exceed MaxCellCount.
func GetCellCount(symbolCount, differenceCount int) int {
	return max(min(differenceCount*7/5+MinCellCount, (symbolCount*symbolSize+cellSize-1)/cellSize), 1)
}

// New returns the sketch of symbols that fits in about cellCount cells, which is at most MaxCellCount.
// It does not retain symbols.
func New(symbols []uint64, cellCount int) *Sketch {
	if isListShorter(len(symbols), cellCount) {
		return &Sketch{Symbols: append([]uint64(nil), symbols...)}
	}
	cells := make(table, (max(cellCount, 1)+partitionCount-1)/partitionCount*partitionCount)
	cells.addAll(symbols, 1)
	return &Sketch{Cells: cells}
}

// Difference is the symbols that only one of two sets has.
type Difference struct{ RemoteOnly, LocalOnly []uint64 }

// Subtract compares the sketched, remote set with local. If the sketch is too small, it returns nil and an
// estimate of the number of differences. Its time is linear in the two sizes, whatever the cells contain.
func (s *Sketch) Subtract(local []uint64) (difference *Difference, estimatedCount int) {
	if len(s.Cells) == 0 {
		return &Difference{RemoteOnly: SubtractList(s.Symbols, local), LocalOnly: SubtractList(local, s.Symbols)}, 0
	}
	cells := append(table(nil), s.Cells...)
	cells.addAll(local, -1)
	return cells.decode()
}

// decode is Subtract for the difference of two tables, which it changes.
func (t table) decode() (difference *Difference, estimatedCount int) {
	estimatedCount = t.estimateCount()
	if difference = t.peel(); difference != nil {
		return difference, 0
	}
	return nil, estimatedCount
}

// SubtractList returns the distinct symbols of minuend that subtrahend lacks. Its memory follows the shorter one.
func SubtractList(minuend, subtrahend []uint64) (remainder []uint64) {
	var excluded Set
	if len(subtrahend) <= len(minuend) {
		excluded.AddAll(subtrahend)
	} else {
		var candidates Set
		candidates.AddAll(minuend)
		for _, symbol := range subtrahend {
			if candidates.Contains(symbol) {
				excluded.Add(symbol)
			}
		}
	}
	for _, symbol := range minuend {
		if excluded.Add(symbol) {
			remainder = append(remainder, symbol)
		}
	}
	return remainder
}

// table has a multiple of partitionCount cells.
type table []Cell

// locate returns the indexes of the cells of symbol, and what it adds to their tallies.
func (t table) locate(symbol uint64) (indexes [partitionCount]uint64, tally uint32) {
	hash, width := mix(symbol, goldenRatio), uint64(len(t))/partitionCount
	indexes = [...]uint64{hash & 0xffff * width >> 16, width + hash>>16&0xffff*width>>16, 2*width + hash>>32&0xffff*width>>16, 3*width + hash>>48*width>>16}
	return indexes, getTally(hash)
}

// add includes symbol if sign is 1, and removes it if sign is -1.
func (t table) add(symbol uint64, sign int64) {
	indexes, tally := t.locate(symbol)
	for _, index := range indexes {
		t[index].add(Cell{symbol * uint64(sign), tally * uint32(sign)})
	}
}

// addAll is add for each of symbols, in half the time.
func (t table) addAll(symbols []uint64, sign int64) {
	width := uint64(len(t)) / partitionCount
	first, second, third, fourth := t[:width], t[width:], t[2*width:], t[3*width:]
	for _, symbol := range symbols {
		hash := mix(symbol, goldenRatio)
		added := Cell{symbol * uint64(sign), getTally(hash) * uint32(sign)}
		first[hash&0xffff*width>>16].add(added)
		second[hash>>16&0xffff*width>>16].add(added)
		third[hash>>32&0xffff*width>>16].add(added)
		fourth[hash>>48*width>>16].add(added)
	}
}

func (cell *Cell) add(other Cell) { cell.Sum, cell.Tally = cell.Sum+other.Sum, cell.Tally+other.Tally }

func getTally(hash uint64) uint32 { return uint32(hash*goldenRatio>>48)<<countBitCount + 1 }

// estimateCount uses the variance of the counts in a partition, to which a symbol of either sign adds the same.
func (t table) estimateCount() int {
	width, squareSum := len(t)/partitionCount, 0.0
	for first := 0; first < len(t); first += width {
		sum := 0.0
		for _, cell := range t[first : first+width] {
			count := float64(int16(cell.Tally - t[first].Tally)) // the counts themselves may have overflowed
			sum, squareSum = sum+count, squareSum+float64(count*count)
		}
		squareSum -= sum * sum / float64(width)
	}
	return int(math.Ceil(squareSum * float64(width) / float64(max(width-1, 1)) / partitionCount))
}

// peel removes the symbols that are alone in a cell, for as long as there are any. It returns nil unless that empties t.
func (t table) peel() *Difference {
	difference, candidates := &Difference{}, make([]uint64, len(t))
	for index := range candidates {
		candidates[index] = uint64(index)
	}
	// Each true symbol empties a cell for good, but forged cells can form a cycle.
	for peeledCount := 0; len(candidates) > 0 && peeledCount <= len(t); {
		index := candidates[len(candidates)-1]
		candidates = candidates[:len(candidates)-1]
		sign := int64(int16(t[index].Tally))
		if sign != 1 && sign != -1 {
			continue
		}
		symbol := t[index].Sum * uint64(sign)
		indexes, tally := t.locate(symbol)
		if t[index].Tally != tally*uint32(sign) || indexes[index*partitionCount/uint64(len(t))] != index {
			continue
		}
		if t.add(symbol, -sign); sign == 1 {
			difference.RemoteOnly = append(difference.RemoteOnly, symbol)
		} else {
			difference.LocalOnly = append(difference.LocalOnly, symbol)
		}
		candidates, peeledCount = append(candidates, indexes[:]...), peeledCount+1
	}
	for _, cell := range t {
		if cell != (Cell{}) {
			return nil
		}
	}
	return difference
}
