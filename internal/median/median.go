// Package median combines the values that servers report, so that a few faulty ones have no effect.
package median

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxSampleCount lets the median ignore up to 4 faulty servers.
const maxSampleCount = 9

type sample[T cmp.Ordered] struct {
	// server is the first bytes of a peer id.
	server uint64
	value  T
}

// Samples is the latest value of each of the servers that reported most recently, oldest first.
type Samples[T cmp.Ordered] []sample[T]

// Add replaces the earlier value of the server id, or else the oldest if there is no room.
func (s *Samples[T]) Add(id identity.PeerID, value T) {
	added := sample[T]{binary.LittleEndian.Uint64(id[:]), value}
	if index := slices.IndexFunc(*s, func(old sample[T]) bool { return old.server == added.server }); index >= 0 {
		*s = slices.Delete(*s, index, index+1)
	} else if len(*s) == maxSampleCount {
		*s = slices.Delete(*s, 0, 1)
	}
	*s = append(*s, added)
}

// GetMedian returns the lower median of samples that are not empty.
func (s Samples[T]) GetMedian() T {
	values := make([]T, 0, maxSampleCount)
	for i := range s {
		values = append(values, s[i].value)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// GetLatest returns the last value added to samples that are not empty.
func (s Samples[T]) GetLatest() T { return s[len(s)-1].value }

// CountMissing returns how many further servers must report at least minValue to raise the median to it.
func (s Samples[T]) CountMissing(minValue T) (count int) {
	for ; ; count++ {
		kept, lowCount := s[max(len(s)+count-maxSampleCount, 0):], 0
		for i := range kept {
			if kept[i].value < minValue {
				lowCount++
			}
		}
		if 2*lowCount < len(kept)+count {
			return count
		}
	}
}
