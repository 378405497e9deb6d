package transport

import (
	"encoding/binary"
	"hash/maphash"
)

const (
	// The levels of a replayFilter have from 1 KiB to 4 MiB, and 5.4 MiB together.
	minFilterWordCount  = 1 << 7
	maxFilterWordCount  = 1 << 19
	filterGrowthFactor  = 4
	filterEntryBitCount = 6
	// filterEntriesPerWord keeps the false positives of a full level near 0.02%.
	filterEntriesPerWord = 2
)

// filterSeed keeps a caller from choosing the bits of its entries.
var filterSeed = maphash.MakeSeed()

// replayFilter is a Bloom filter of the sessions that a prekey has opened. It never
// forgets one, and a false positive only costs a handshake. Beyond 1.4 million
// entries it stops growing, and false positives rise. The zero value is empty.
type replayFilter struct {
	// All bits of an entry are in one word of one level.
	levels [][]uint64
	// lastCount is the entries in the last level.
	lastCount int
}

// locateEntry returns the index of a word, before its reduction to a level, and the bits in it.
func locateEntry(id sessionID) (index, mask uint64) {
	index = maphash.Comparable(filterSeed, binary.LittleEndian.Uint64(id[:]))
	for range filterEntryBitCount {
		mask |= 1 << (index % 64)
		index /= 64
	}
	return index, mask
}

func (f *replayFilter) contains(id sessionID) bool {
	index, mask := locateEntry(id)
	for _, words := range f.levels {
		if words[index%uint64(len(words))]&mask == mask {
			return true
		}
	}
	return false
}

func (f *replayFilter) add(id sessionID) {
	if len(f.levels) == 0 {
		f.levels = [][]uint64{make([]uint64, minFilterWordCount)}
	}
	words := f.levels[len(f.levels)-1]
	if f.lastCount >= filterEntriesPerWord*len(words) && len(words) < maxFilterWordCount {
		words = make([]uint64, filterGrowthFactor*len(words))
		f.levels, f.lastCount = append(f.levels, words), 0
	}
	index, mask := locateEntry(id)
	words[index%uint64(len(words))] |= mask
	f.lastCount++
}
