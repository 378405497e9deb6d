package routing

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// sampleCount lets the median ignore up to 4 faulty servers.
const sampleCount = 9

type sample[T cmp.Ordered] struct {
	server identity.PeerID
	value  T
}

// samples is the latest value of each of the servers that reported most recently.
type samples[T cmp.Ordered] []sample[T]

func (s *samples[T]) add(server identity.PeerID, value T) {
	others := slices.DeleteFunc(*s, func(old sample[T]) bool { return old.server == server })
	*s = append(slices.Delete(others, 0, max(len(others)+1-sampleCount, 0)), sample[T]{server, value})
}

// getMedian returns the lower median of samples that are not empty.
func (s samples[T]) getMedian() T {
	values := make([]T, 0, sampleCount)
	for i := range s {
		values = append(values, s[i].value)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
