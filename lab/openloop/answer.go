package openloop

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

// Answer is the result of one lookup. P identifies a provider.
type Answer[P comparable] struct {
	Outcome   history.Outcome
	Providers []P
	// Latency is the time from the scheduled start.
	Latency time.Duration
}

// Judge returns the latency of the right answer, and otherwise checker.InfiniteLatency.
// isWrong means a false answer, as opposed to none. announcers is empty for absent
// content, and isStored means that an announce succeeded before the lookup.
func (a Answer[P]) Judge(announcers []P, isStored bool) (latency time.Duration, isWrong bool) {
	isWrong = a.Outcome == history.NotFound && isStored || a.Outcome == history.Found && len(a.Providers) == 0 ||
		len(a.Providers) > len(announcers) || slices.ContainsFunc(a.Providers, func(provider P) bool { return !slices.Contains(announcers, provider) })
	expected := history.Found
	if len(announcers) == 0 {
		expected = history.NotFound
	}
	if isWrong || a.Outcome != expected {
		return checker.InfiniteLatency, isWrong
	}
	return a.Latency, false
}
