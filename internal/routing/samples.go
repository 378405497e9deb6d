package routing

import (
	"cmp"
	"slices"
)

// sampleCount lets the median ignore up to 4 faulty replies.
const sampleCount = 9

// samples is the latest values that servers have reported.
type samples[T cmp.Ordered] []T

func (s *samples[T]) add(value T) {
	*s = append(slices.Delete(*s, 0, max(len(*s)+1-sampleCount, 0)), value)
}

// getMedian returns the lower median of samples that are not empty.
func (s samples[T]) getMedian() T {
	var buffer [sampleCount]T
	sorted := buffer[:copy(buffer[:], s)]
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}
