package routing

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// sampleCount lets the median ignore up to 4 faulty servers.
const sampleCount = 9

type sample[T cmp.Ordered] struct {
	// server is the first bytes of a peer id.
	server uint64
	value  T
}

// samples is the latest value of each of the servers that reported most recently.
type samples[T cmp.Ordered] []sample[T]

func (s *samples[T]) add(id identity.PeerID, value T) {
	added := sample[T]{binary.LittleEndian.Uint64(id[:]), value}
	if index := slices.IndexFunc(*s, func(old sample[T]) bool { return old.server == added.server }); index >= 0 {
		*s = slices.Delete(*s, index, index+1)
	} else if len(*s) == sampleCount {
		*s = slices.Delete(*s, 0, 1)
	}
	*s = append(*s, added)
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
