package coverage

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/view"
)

// Interval is the epochs from First to Last, inclusive.
type Interval struct{ First, Last view.Epoch }

// Epochs is an immutable list of ascending intervals with gaps between them.
type Epochs []Interval

func (epochs Epochs) add(added Interval) Epochs {
	sorted := append(slices.Clone(epochs), added)
	slices.SortFunc(sorted, func(a, b Interval) int { return cmp.Compare(a.First, b.First) })
	merged := sorted[:1]
	for _, interval := range sorted[1:] {
		if last := &merged[len(merged)-1]; interval.First <= last.Last || interval.First == last.Last+1 {
			last.Last = max(last.Last, interval.Last)
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

func (epochs Epochs) find(epoch view.Epoch) (Interval, bool) {
	for _, interval := range epochs {
		if interval.First <= epoch && epoch <= interval.Last {
			return interval, true
		}
	}
	return Interval{}, false
}

// Contains reports whether epoch is covered.
func (epochs Epochs) Contains(epoch view.Epoch) bool {
	_, exists := epochs.find(epoch)
	return exists
}

// IsCoveredByQuorum reports whether at least minCount of sources, which must be positive, cover each epoch up to last.
func IsCoveredByQuorum(sources []Epochs, minCount int, last view.Epoch) bool {
	var starts []view.Epoch
	for {
		starts = starts[:0]
		for _, source := range sources {
			if interval, exists := source.find(last); exists {
				starts = append(starts, interval.First)
			}
		}
		if len(starts) < minCount {
			return false
		}
		if slices.Sort(starts); starts[minCount-1] == 0 {
			return true
		}
		last = starts[minCount-1] - 1
	}
}
