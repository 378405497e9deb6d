package sketch

import (
	"math/bits"
	"math/rand/v2"
)

// slotMultiplier keeps a peer from choosing symbols that share a slot. It changes no result.
var slotMultiplier = rand.Uint64() | 1

// Set is a set of symbols. A scan probes one for every entry, which takes a quarter of the time of a map.
// The zero value is empty.
type Set struct {
	// slots has open addressing and is at most half full. An empty slot is 0.
	slots   []uint64
	shift   uint8
	count   int
	hasZero bool
}

// findSlot returns the slot that has symbol, or else the empty one in which it belongs.
func (s *Set) findSlot(symbol uint64) *uint64 {
	index := symbol * slotMultiplier >> (s.shift & 63)
	for s.slots[index] != symbol && s.slots[index] != 0 {
		index = (index + 1) & uint64(len(s.slots)-1)
	}
	return &s.slots[index]
}

// Contains reports whether symbol has been added.
func (s *Set) Contains(symbol uint64) bool {
	if symbol == 0 {
		return s.hasZero
	}
	return s.count > 0 && *s.findSlot(symbol) == symbol
}

// Add includes symbol, and reports whether it is new.
func (s *Set) Add(symbol uint64) (isNew bool) {
	if symbol == 0 {
		isNew, s.hasZero = !s.hasZero, true
		return isNew
	}
	if 2*s.count >= len(s.slots) {
		s.Reserve(s.count + 1)
	}
	slot := s.findSlot(symbol)
	if isNew = *slot == 0; isNew {
		*slot = symbol
		s.count++
	}
	return isNew
}

// AddAll includes symbols.
func (s *Set) AddAll(symbols []uint64) {
	s.Reserve(s.count + len(symbols))
	for _, symbol := range symbols {
		s.Add(symbol)
	}
}

// Reserve makes room for count symbols in all.
func (s *Set) Reserve(count int) {
	const minCount = 8
	if 2*count <= len(s.slots) {
		return
	}
	previous, bitCount := s.slots, bits.Len(uint(2*max(count, minCount)))
	s.slots, s.shift = make([]uint64, 1<<bitCount), uint8(64-bitCount)
	for _, symbol := range previous {
		if symbol != 0 {
			*s.findSlot(symbol) = symbol
		}
	}
}

// Clear removes all symbols. It keeps the memory if they used much of it, so its time follows their number.
func (s *Set) Clear() {
	const maxSlotsPerSymbol = 32
	if len(s.slots) > maxSlotsPerSymbol*(s.count+1) {
		s.slots = nil
	}
	clear(s.slots)
	s.count, s.hasZero = 0, false
}
