package openloop

import (
	"math"
	"math/rand/v2"
)

// FirstAbsentContent and all higher content numbers are never announced.
const FirstAbsentContent = 1 << 31

// Zipf is a distribution of popularity. Its zero value is uniform.
type Zipf struct {
	Exponent float64
	// Offset flattens the head of the distribution.
	Offset int
}

// Draw returns an index below count, with a probability proportional to the
// integral of x^-Exponent from Offset+index+1 to Offset+index+2.
func (z Zipf) Draw(random *rand.Rand, count int) int {
	first, power := float64(z.Offset+1), 1-z.Exponent
	limit := float64(z.Offset+count+1) / first
	var rank float64
	if math.Abs(power) < 1e-6 {
		rank = math.Pow(limit, random.Float64())
	} else {
		rank = math.Pow(1+random.Float64()*(math.Pow(limit, power)-1), 1/power)
	}
	return min(int(first*rank)-z.Offset, count) - 1
}

// Mix is what lookups ask for.
type Mix struct {
	AbsentShare float64
	Popularity  Zipf
}

// Draw returns an index below announcedCount, or false for absent content.
func (m Mix) Draw(random *rand.Rand, announcedCount int) (index int, isAnnounced bool) {
	if announcedCount == 0 || random.Float64() < m.AbsentShare {
		return 0, false
	}
	return m.Popularity.Draw(random, announcedCount), true
}
