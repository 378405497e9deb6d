package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// The bounds of time. They leave room to add tolerances without overflow.
const (
	farFuture history.Time = math.MaxInt64 / 2
	farPast   history.Time = -farFuture
)

// interval is the closed range [start, end].
type interval struct{ start, end history.Time }

func newInstant(at history.Time) interval { return interval{at, at} }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) widen(margin time.Duration) interval {
	return interval{i.start - margin, i.end + margin}
}

// intervalSet is a sorted list of disjoint intervals.
type intervalSet []interval

// newIntervalSet returns the union of intervals, which it reorders.
func newIntervalSet(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	var set intervalSet
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.start <= set[last].end {
			set[last].end = max(set[last].end, next.end)
		} else {
			set = append(set, next)
		}
	}
	return set
}

func (s intervalSet) overlaps(span interval) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].end >= span.start })
	return index < len(s) && s[index].start <= span.end
}

// subtract returns the set without the interior of removed.
func (s intervalSet) subtract(removed interval) (rest intervalSet) {
	for _, member := range s {
		for _, part := range [...]interval{{member.start, min(member.end, removed.start)}, {max(member.start, removed.end), member.end}} {
			if part.start < part.end {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// measureOutside returns the length of the part of span that is not in the set.
func (s intervalSet) measureOutside(span interval) time.Duration {
	length := span.end - span.start
	for _, member := range s {
		length -= max(0, min(member.end, span.end)-max(member.start, span.start))
	}
	return length
}

// findLastStarted returns the index of the last of the sorted items that starts
// at or before at, or -1.
func findLastStarted[T any](items []T, at history.Time, getStart func(T) history.Time) int {
	return sort.Search(len(items), func(i int) bool { return getStart(items[i]) > at }) - 1
}
