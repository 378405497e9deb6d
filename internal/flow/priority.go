package flow

import (
	"math"
	"math/rand/v2"
)

// Priority decides which operations an overloaded network refuses. Every request of
// an operation carries the same one, so all servers refuse the same operations. The
// zero value is never refused.
type Priority uint8

// Threshold is the highest priority that a server refuses. The zero value refuses none.
type Threshold uint8

// Saturated is the threshold of a server whose reads queue, but which refuses none yet.
const Saturated Threshold = 1

// DrawPriority returns the priority of a new operation, which is above Saturated.
func DrawPriority(random *rand.Rand) Priority { return Priority(2 + random.IntN(math.MaxUint8-1)) }

// Refuses reports whether a server with this threshold refuses priority.
func (t Threshold) Refuses(priority Priority) bool {
	return priority != 0 && uint8(priority) <= uint8(t)
}
