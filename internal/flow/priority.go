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

// Band is the priorities of one kind of work, from Lowest to Highest.
type Band struct{ Lowest, Highest Priority }

// A rising threshold sheds the work of lookups in this order. In a lasting overload,
// the bands begin at delays of 60, 140 and 270 ms.
var (
	// ListBand is for the reads that complete a list of providers.
	ListBand = Band{2, 67}
	// ProofBand is for those that prove absence.
	ProofBand = Band{68, 179}
	// FirstBand is for those that find a first provider.
	FirstBand = Band{180, math.MaxUint8}
)

func (b Band) getWidth() int { return int(b.Highest-b.Lowest) + 1 }

// GetPriority returns the priority of b at the quantile that first has in FirstBand.
func (b Band) GetPriority(first Priority) Priority {
	return b.Lowest + Priority(max(int(first)-int(FirstBand.Lowest), 0)*b.getWidth()/FirstBand.getWidth())
}

// GetMedian returns the priority in the middle of b.
func (b Band) GetMedian() Priority { return b.Lowest + (b.Highest-b.Lowest)/2 }

// DrawPriority returns the priority of a new operation, which is in FirstBand.
func DrawPriority(random *rand.Rand) Priority {
	return FirstBand.Lowest + Priority(random.IntN(FirstBand.getWidth()))
}

// Refuses reports whether a server with this threshold refuses priority.
func (t Threshold) Refuses(priority Priority) bool {
	return priority != 0 && uint8(priority) <= uint8(t)
}

// RefusesFirstReads reports whether t refuses some priority of FirstBand.
func (t Threshold) RefusesFirstReads() bool { return t.Refuses(FirstBand.Lowest) }

// IsLasting reports whether the server has been overloaded for OverloadDelay, which it marks by an odd threshold.
func (t Threshold) IsLasting() bool { return t > Saturated && t%2 == 1 }

// MarkLasting returns t, or its neighbor, with that result of IsLasting. It does not change 0 and Saturated.
func (t Threshold) MarkLasting(isLasting bool) Threshold {
	switch {
	case t <= Saturated:
		return t
	case isLasting:
		return t | 1
	}
	return t &^ 1
}
