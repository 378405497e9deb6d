package scenario

import (
	"math"
	"time"
)

// Curve is a share over time: linear between its points, which are in order of
// time, and constant beyond them. Two points with equal times make a step.
type Curve []Point

// Point is one point of a Curve.
type Point struct {
	At    Duration `json:"at"`
	Share float64  `json:"share"`
}

// GetShare returns the value at elapsed, or 0 for an empty curve.
func (c Curve) GetShare(elapsed time.Duration) (share float64) {
	for i, point := range c {
		if point.At.Get() > elapsed {
			if i == 0 {
				return point.Share
			}
			return share + (point.Share-share)*float64(elapsed-c[i-1].At.Get())/float64(point.At-c[i-1].At)
		}
		share = point.Share
	}
	return share
}

// CountShare returns share of count, rounded to the nearest integer.
func CountShare(share float64, count int) int { return int(math.Round(share * float64(count))) }
