// Package coverage records, for each key, the epochs whose confirmed writes a
// server accounts for.
package coverage

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// maxCellCount and maxIntervalCount bound a decoded map. A server that has
// caught up has one cell with one interval.
const (
	maxCellCount     = 4096
	maxIntervalCount = 4096
)

// Cell is keys that have the same covered epochs.
type Cell struct {
	Keys   keyspace.Set
	Epochs Epochs
}

// Map is an immutable list of cells with disjoint keys and distinct epochs.
type Map []Cell

func (m Map) appendCell(keys keyspace.Set, epochs Epochs) Map {
	if keys.IsEmpty() || len(epochs) == 0 {
		return m
	}
	for i := range m {
		if slices.Equal(m[i].Epochs, epochs) {
			m[i].Keys = m[i].Keys.Union(keys)
			return m
		}
	}
	return append(m, Cell{keys, epochs})
}

// Add returns m with interval covered for keys. An inverted interval is empty.
func (m Map) Add(keys keyspace.Set, interval Interval) Map {
	if keys.IsEmpty() || interval.First > interval.Last {
		return m
	}
	var result Map
	for _, cell := range m {
		result = result.appendCell(cell.Keys.Subtract(keys), cell.Epochs)
		result = result.appendCell(cell.Keys.Intersect(keys), cell.Epochs.add(interval))
		keys = keys.Subtract(cell.Keys)
	}
	return result.appendCell(keys, Epochs{interval})
}

// Merge returns what m or other covers.
func (m Map) Merge(other Map) Map {
	if len(m) == 0 {
		return other
	}
	for _, cell := range other {
		for _, interval := range cell.Epochs {
			m = m.Add(cell.Keys, interval)
		}
	}
	return m
}

// Restrict returns the part of m that is about keys.
func (m Map) Restrict(keys keyspace.Set) (result Map) {
	for _, cell := range m {
		result = result.appendCell(cell.Keys.Intersect(keys), cell.Epochs)
	}
	return result
}

// Trim returns m without the intervals that end before epoch.
func (m Map) Trim(epoch view.Epoch) (result Map) {
	for _, cell := range m {
		epochs := cell.Epochs
		for len(epochs) > 0 && epochs[0].Last < epoch {
			epochs = epochs[1:]
		}
		result = result.appendCell(cell.Keys, epochs)
	}
	return result
}

// Truncate returns m without the epochs from first on, for keys.
func (m Map) Truncate(keys keyspace.Set, first view.Epoch) (result Map) {
	for _, cell := range m {
		var kept Epochs
		for _, interval := range cell.Epochs {
			if interval.First < first {
				kept = append(kept, Interval{interval.First, min(interval.Last, first-1)})
			}
		}
		result = result.appendCell(cell.Keys.Subtract(keys), cell.Epochs).appendCell(cell.Keys.Intersect(keys), kept)
	}
	return result
}

// GetKeys returns the keys for which all of interval is covered.
func (m Map) GetKeys(interval Interval) (keys keyspace.Set) {
	for _, cell := range m {
		if found, exists := cell.Epochs.find(interval.Last); exists && found.First <= interval.First {
			keys = keys.Union(cell.Keys)
		}
	}
	return keys
}

// FindEpochs returns the covered epochs of position.
func (m Map) FindEpochs(position keyspace.Position) Epochs {
	for _, cell := range m {
		if cell.Keys.Contains(position) {
			return cell.Epochs
		}
	}
	return nil
}

// Gap is the keys for which Epoch is not covered and the next one is.
type Gap struct {
	Keys  keyspace.Set
	Epoch view.Epoch
}

// ListGaps returns the gaps of m, newest first.
func (m Map) ListGaps() (gaps []Gap) {
	for _, cell := range m {
		for _, interval := range cell.Epochs {
			if interval.First == 0 {
				continue
			}
			index, exists := slices.BinarySearchFunc(gaps, interval.First-1, func(gap Gap, epoch view.Epoch) int { return cmp.Compare(epoch, gap.Epoch) })
			if !exists {
				gaps = slices.Insert(gaps, index, Gap{Epoch: interval.First - 1})
			}
			gaps[index].Keys = gaps[index].Keys.Union(cell.Keys)
		}
	}
	return gaps
}

// FindNewestGap returns the highest epoch, up to last, that is not covered for
// some of keys, and those keys. They are empty if there is no gap.
func (m Map) FindNewestGap(keys keyspace.Set, last view.Epoch) (view.Epoch, keyspace.Set) {
	if uncovered := keys.Subtract(m.GetKeys(Interval{last, last})); !uncovered.IsEmpty() {
		return last, uncovered
	}
	var gapEnd view.Epoch // one above the gap
	for _, cell := range m.Restrict(keys) {
		interval, _ := cell.Epochs.find(last)
		gapEnd = max(gapEnd, interval.First)
	}
	if gapEnd == 0 {
		return 0, keyspace.Set{}
	}
	return m.FindNewestGap(keys, gapEnd-1)
}

// SelectQuorum returns, for each of keys, the longest interval that ends at
// last, that at least minCount of sources cover, and for which getBlocked omits the key.
func SelectQuorum(sources []Map, minCount int, keys keyspace.Set, last view.Epoch, getBlocked func(Interval) keyspace.Set) (result Map) {
	var starts []view.Epoch
	for _, source := range sources {
		for _, cell := range source {
			if interval, exists := cell.Epochs.find(last); exists {
				starts = append(starts, interval.First)
			}
		}
	}
	slices.Sort(starts)
	sets := make([]keyspace.Set, len(sources))
	selectCovered := func(first view.Epoch) keyspace.Set {
		for i, source := range sources {
			sets[i] = source.GetKeys(Interval{first, last}).Intersect(keys)
		}
		return keyspace.SelectAtLeast(minCount, sets)
	}
	if starts = slices.Compact(starts); len(starts) > 2 { // a key without a quorum would be tried with every start
		keys = selectCovered(last)
	}
	for _, first := range starts {
		if keys.IsEmpty() {
			break
		}
		covered := selectCovered(first)
		if !covered.IsEmpty() {
			covered = covered.Subtract(getBlocked(Interval{first, last}))
		}
		result = result.appendCell(covered, Epochs{{first, last}})
		keys = keys.Subtract(covered)
	}
	return result
}

// Code implements codec.Value.
func (m *Map) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Cell)(m), maxCellCount, func(cell *Cell) {
		cell.Keys.Code(c)
		codec.SliceFunc(c, (*[]Interval)(&cell.Epochs), maxIntervalCount, func(interval *Interval) {
			codec.Uint(c, &interval.First)
			codec.Uint(c, &interval.Last)
		})
	})
}
