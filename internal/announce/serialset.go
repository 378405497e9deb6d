package announce

import "math/bits"

const serialsPerBlock = 4096

// serialSet takes about a bit for each of many consecutive serials.
type serialSet map[uint64]*[serialsPerBlock / 64]uint64

// add reports whether serial is new.
func (s serialSet) add(serial uint64) bool {
	if s.contains(serial) {
		return false
	}
	block := s[serial/serialsPerBlock]
	if block == nil {
		block = new([serialsPerBlock / 64]uint64)
		s[serial/serialsPerBlock] = block
	}
	block[serial%serialsPerBlock/64] |= 1 << (serial % 64)
	return true
}

func (s serialSet) contains(serial uint64) bool {
	block := s[serial/serialsPerBlock]
	return block != nil && block[serial%serialsPerBlock/64]>>(serial%64)&1 == 1
}

// countCommon returns the number of serials that are in all sets, of which there is at least one.
func countCommon(sets []serialSet) (count int) {
	for number, block := range sets[0] {
		common := *block
		for _, set := range sets[1:] {
			other := set[number]
			if other == nil {
				clear(common[:])
				break
			}
			for i := range common {
				common[i] &= other[i]
			}
		}
		for _, word := range common {
			count += bits.OnesCount64(word)
		}
	}
	return count
}
