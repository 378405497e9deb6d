package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// SortByTime returns events ordered by time, with equal times in their input
// order. It does not modify events, and returns it if it is already ordered.
func SortByTime(events []Event) []Event {
	if slices.IsSortedFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) }) {
		return events
	}
	// Sorting small keys is several times faster than a stable sort of events.
	type sortKey struct {
		time  Time
		index int
	}
	keys := make([]sortKey, len(events))
	for i := range events {
		keys[i] = sortKey{events[i].Time, i}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.index, b.index))
	})
	sorted := make([]Event, len(events))
	for i, key := range keys {
		sorted[i] = events[key.index]
	}
	return sorted
}

// MergeFiles reads the history files of one run and returns one history,
// ordered by time. Its single header has the largest RecorderUncertainty. It
// fails if a file is damaged or the headers differ in any other field.
func MergeFiles(paths ...string) ([]Event, error) {
	if len(paths) == 0 {
		return nil, errors.New("merge histories: paths is empty")
	}
	var header *Header
	merged := make([]Event, 1) // index 0 is reserved for the header
	for _, path := range paths {
		events, err := ReadFile(path)
		if err != nil {
			return nil, err
		}
		next := events[0].Header
		if header == nil {
			header = next
		}
		uncertainty := max(header.RecorderUncertainty, next.RecorderUncertainty)
		header.RecorderUncertainty, next.RecorderUncertainty = uncertainty, uncertainty
		if *header != *next {
			return nil, fmt.Errorf("merge histories: the headers of %s and %s differ", paths[0], path)
		}
		merged = append(merged, events[1:]...)
	}
	merged[0] = Event{Header: header}
	copy(merged[1:], SortByTime(merged[1:]))
	return merged, nil
}
