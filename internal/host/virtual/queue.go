package virtual

import (
	"slices"
	"time"
)

// event is a scheduled callback.
type event struct {
	// owner is nil for an event of the network, which no crash or pause affects.
	owner *Host
	// callback is nil once the event is cancelled.
	callback func()
}

func (e *event) cancel() { e.callback = nil }

func (e *event) isObsolete() bool { return e.callback == nil || e.owner != nil && e.owner.isCrashed }

// slot keeps the sort key beside the pointer, so that comparisons stay in the
// heap's own memory.
type slot struct {
	deadline time.Duration
	sequence uint64
	event    *event
}

func (s *slot) isBefore(other *slot) bool {
	return s.deadline < other.deadline || s.deadline == other.deadline && s.sequence < other.sequence
}

// eventQueue is a binary min-heap. A cancelled event stays until its deadline or removeObsolete.
type eventQueue []slot

func (q *eventQueue) push(added slot) {
	*q = append(*q, added)
	slots, index := *q, len(*q)-1
	for index > 0 && added.isBefore(&slots[(index-1)/2]) {
		slots[index] = slots[(index-1)/2]
		index = (index - 1) / 2
	}
	slots[index] = added
}

// removeObsolete frees the timers of crashed hosts, whose callbacks keep all their state alive.
func (q *eventQueue) removeObsolete() {
	kept := slices.DeleteFunc(*q, func(s slot) bool { return s.event.isObsolete() })
	*q = kept[:0]
	for _, s := range kept {
		q.push(s) // writes no slot after that of s
	}
}

func (q *eventQueue) pop() slot {
	slots, count := *q, len(*q)-1
	first, moved := slots[0], slots[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && slots[child+1].isBefore(&slots[child]) {
			child++
		}
		if !slots[child].isBefore(&moved) {
			break
		}
		slots[index], index = slots[child], child
	}
	slots[index], slots[count] = moved, slot{}
	*q = slots[:count]
	return first
}
