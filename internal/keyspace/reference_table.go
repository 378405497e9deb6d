package keyspace

import (
	"math/bits"
	"math/rand/v2"
)

// minSlotCount suffices for the sets of one region.
const minSlotCount = 256

// hashMultiplier is random, so that no peer can send a set whose nodes collide. No result depends on it.
var hashMultiplier = rand.Uint64() | 1

// referenceTable maps keys to the references of a diagram's nodes. Unlike a map, it is cleared in
// constant time. The zero value is empty.
type referenceTable struct {
	// slots is a power of two long, and at most half full.
	slots []tableSlot
	count int
	// clearCount is one less than the generation of the slots in use.
	clearCount uint32
}

type tableSlot struct {
	key                   uint64
	reference, generation uint32
}

// findSlot returns the slot of key, or the free one that it would take.
func (t *referenceTable) findSlot(key uint64) *tableSlot {
	index, _ := bits.Mul64((key^key>>referenceBits)*hashMultiplier, uint64(len(t.slots)))
	for ; ; index = (index + 1) & uint64(len(t.slots)-1) {
		if slot := &t.slots[index]; slot.key == key || slot.generation <= t.clearCount {
			return slot
		}
	}
}

func (t *referenceTable) get(key uint64) (reference int, exists bool) {
	if t.count == 0 {
		return 0, false
	}
	slot := t.findSlot(key)
	return int(slot.reference), slot.generation > t.clearCount
}

// add takes a key that the table lacks.
func (t *referenceTable) add(key uint64, reference int) {
	if t.count++; 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]tableSlot, max(2*len(previous), minSlotCount))
		for _, slot := range previous {
			if slot.generation > t.clearCount {
				*t.findSlot(slot.key) = slot
			}
		}
	}
	*t.findSlot(key) = tableSlot{key, uint32(reference), t.clearCount + 1}
}

func (t *referenceTable) clear() {
	if t.count, t.clearCount = 0, t.clearCount+1; t.clearCount+1 == 0 {
		*t = referenceTable{}
	}
}
