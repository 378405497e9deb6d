package runner

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/wayfern/wayfern/lab/openloop"
)

// drawWeighted returns an index below count with a probability proportional to
// its weight, or 0 if all weights are zero.
func drawWeighted(random *rand.Rand, count int, getWeight func(index int) float64) (drawn int) {
	total := 0.0
	for index := range count {
		if weight := getWeight(index); weight > 0 {
			if total += weight; random.Float64()*total < weight {
				drawn = index
			}
		}
	}
	return drawn
}

// getZipfShare returns the probability that openloop.Zipf.Draw returns less than index.
func getZipfShare(index, count int, exponent float64) float64 {
	rank, limit, power := float64(index+1), float64(count+1), 1-exponent
	if math.Abs(power) < 1e-6 {
		return math.Log(rank) / math.Log(limit)
	}
	return (math.Pow(rank, power) - 1) / (math.Pow(limit, power) - 1)
}

// drawSession returns a Lomax-distributed session length, or an exponential one
// if shape is 0. With isResidual it returns what is left of a session that is in
// progress, so that the rate of churn is the same from the start of a run.
func drawSession(random *rand.Rand, mean time.Duration, shape float64, isResidual bool) time.Duration {
	if shape == 0 {
		return openloop.ScaleDuration(mean, random.ExpFloat64())
	}
	scale := shape - 1
	if isResidual {
		shape--
	}
	return openloop.ScaleDuration(mean, scale*math.Expm1(random.ExpFloat64()/shape))
}

// drawSubset returns at most count of elements, in random order. It reorders elements.
func drawSubset[T any](random *rand.Rand, elements []T, count int) []T {
	count = min(count, len(elements))
	for i := range count {
		j := i + random.IntN(len(elements)-i)
		elements[i], elements[j] = elements[j], elements[i]
	}
	return elements[:count]
}
