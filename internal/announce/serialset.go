package announce

import (
	"math"
	"math/bits"

	"github.com/wayfern/wayfern/internal/store"
)

const serialsPerBlock = 4096

type serialBlock [serialsPerBlock / 64]uint64

// fullBlock stands for every block that has all its serials. It never changes.
var fullBlock = func() (block serialBlock) {
	for i := range block {
		block[i] = math.MaxUint64
	}
	return block
}()

// serialSet takes about a bit for each serial, and next to nothing for long runs.
type serialSet map[uint64]*serialBlock

// add reports whether serial is new.
func (s serialSet) add(serial uint64) bool {
	if s.contains(serial) {
		return false
	}
	number := serial / serialsPerBlock
	if s[number] == nil {
		s[number] = new(serialBlock)
	}
	word := &s[number][serial%serialsPerBlock/64]
	if *word |= 1 << (serial % 64); *word == math.MaxUint64 && *s[number] == fullBlock {
		s[number] = &fullBlock
	}
	return true
}

func (s serialSet) addItems(items []store.Provided) {
	for _, item := range items {
		s.add(item.Serial)
	}
}

func (s serialSet) contains(serial uint64) bool {
	block := s[serial/serialsPerBlock]
	return block != nil && block[serial%serialsPerBlock/64]>>(serial%64)&1 == 1
}

// countUnion returns the number of serials that are in any of sets.
func countUnion(sets []serialSet) (count int) {
	for index, set := range sets {
		for number, block := range set {
			added := *block
			for _, earlier := range sets[:index] {
				for i := 0; earlier[number] != nil && i < len(added); i++ {
					added[i] &^= earlier[number][i]
				}
			}
			for _, word := range added {
				count += bits.OnesCount64(word)
			}
		}
	}
	return count
}
