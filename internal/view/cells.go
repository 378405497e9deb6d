package view

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// Cell is the keys of a region that have one replica set.
type Cell struct {
	// ID is the same for every peer that has the view.
	ID [4]byte
	// Replicas is indexes of the view's members.
	Replicas []int
}

// CellFinder divides the keys of one view into cells. It is fastest for
// ascending positions.
type CellFinder struct {
	// Cells is in order of discovery.
	Cells []Cell

	positions []keyspace.Position
	indexes   map[string]int
	members   []byte
	// Keys that share depth bits with previous are in the cell at previousIndex.
	previous             keyspace.Position
	depth, previousIndex int
}

// NewCellFinder returns a finder for v.
func NewCellFinder(v *View) *CellFinder {
	positions := v.GetPositions()
	return &CellFinder{positions: positions, indexes: map[string]int{}, members: make([]byte, len(positions)), depth: keyspace.BitCount + 1}
}

// Find returns the index in Cells of the cell of position.
func (f *CellFinder) Find(position *keyspace.Position) int {
	if f.previous.CountCommonBits(position) >= f.depth {
		return f.previousIndex
	}
	f.previous, f.depth = *position, f.markReplicas(position)
	index, isKnown := f.indexes[string(f.members)]
	if !isKnown {
		var cell Cell
		var preimage []byte
		for i, isReplica := range f.members {
			if isReplica == 1 {
				cell.Replicas, preimage = append(cell.Replicas, i), binary.AppendUvarint(preimage, uint64(i))
			}
		}
		hash := sha256.Sum256(preimage)
		cell.ID, index = [4]byte(hash[:]), len(f.Cells)
		f.Cells, f.indexes[string(f.members)] = append(f.Cells, cell), index
	}
	f.previousIndex = index
	return index
}

// markReplicas descends the trie of the members, sets f.members to 1 for the
// replicas of position, and returns how many leading bits decided that.
func (f *CellFinder) markReplicas(position *keyspace.Position) (depth int) {
	clear(f.members)
	mark := func(first, end int) {
		for i := first; i < end; i++ {
			f.members[i] = 1
		}
	}
	first, end := 0, len(f.positions)
	for missingCount := keyspace.ReplicaCount; end-first > missingCount; {
		bit := f.positions[first].CountCommonBits(&f.positions[end-1])
		middle := first + sort.Search(end-first, func(i int) bool { return f.positions[first+i].Bit(bit) == 1 })
		halves, near := [2][2]int{{first, middle}, {middle, end}}, position.Bit(bit)
		first, end, depth = halves[near][0], halves[near][1], bit+1
		if end-first < missingCount {
			mark(first, end)
			missingCount -= end - first
			first, end = halves[1-near][0], halves[1-near][1]
		}
	}
	mark(first, end)
	return depth
}
