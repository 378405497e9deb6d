package projection

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

const (
	lookupRate = 40_000
	// minSuccessShare omits overloaded bins, whose refused lookups cost little.
	minSuccessShare = 0.999
)

// CoreReport projects the cores that all peers together spend on the production lookups.
type CoreReport struct {
	// MinRequestCost and MaxRequestCost are the CPU time of both ends for a request in a
	// session, in the cheapest and the most expensive bin of the measured run.
	MinRequestCost time.Duration `json:"min_request_ns"`
	MaxRequestCost time.Duration `json:"max_request_ns"`
	// FirstContactCost is added to every request, since few production readers call a server twice.
	FirstContactCost time.Duration `json:"first_contact_ns"`
	// RequestsPerLookup is the mean of the large run's definite lookups.
	RequestsPerLookup float64 `json:"requests_per_lookup"`
	MinCoreCount      float64 `json:"min_cores"`
	MaxCoreCount      float64 `json:"max_cores"`
}

// NewCoreReport takes a run on real sockets, which must be idle for a bin after its warm-up, and a run with more servers.
func NewCoreReport(measured, large []history.Event, firstContactCost time.Duration) (*CoreReport, error) {
	costs := listRequestCosts(checker.Check(measured).Timeline, measured)
	var lookupCount, requestCount float64
	for _, event := range large {
		if lookup := event.Lookup; lookup != nil && (lookup.Outcome == history.Found || lookup.Outcome == history.NotFound) {
			lookupCount, requestCount = lookupCount+1, requestCount+float64(lookup.RequestCount)
		}
	}
	switch {
	case len(costs) == 0:
		return nil, errors.New("the measured history lacks CPU time, an idle bin of 10 s after the warm-up, or one with only definite lookups")
	case lookupCount == 0:
		return nil, errors.New("the large history has no definite lookup")
	}
	r := &CoreReport{MinRequestCost: slices.Min(costs), MaxRequestCost: slices.Max(costs), FirstContactCost: firstContactCost, RequestsPerLookup: requestCount / lookupCount}
	r.MinCoreCount = lookupRate * r.RequestsPerLookup * (r.MinRequestCost + firstContactCost).Seconds()
	r.MaxCoreCount = lookupRate * r.RequestsPerLookup * (r.MaxRequestCost + firstContactCost).Seconds()
	return r, nil
}

// listRequestCosts returns, for each bin with lookups and no announce, its CPU time above that of the idlest bin over their requests.
func listRequestCosts(timeline checker.Timeline, events []history.Event) (costs []time.Duration) {
	if timeline.ReadySeconds == nil || len(timeline.Bins) < 2 {
		return nil
	}
	binSeconds, requestCounts := timeline.Bins[1].StartSeconds, map[int]int{}
	for _, event := range events {
		if event.Lookup != nil {
			requestCounts[int(event.Lookup.Scheduled.Seconds()/binSeconds)] += event.Lookup.RequestCount
		}
	}
	var idleCoreCounts []float64
	var loadedIndexes []int
	for index, bin := range timeline.Bins {
		switch {
		case bin.StartSeconds < *timeline.ReadySeconds || bin.CoreCount == 0 || bin.Announces.Total > 0:
		case bin.Lookups.Total == 0:
			idleCoreCounts = append(idleCoreCounts, bin.CoreCount)
		case requestCounts[index] > 0 && float64(bin.Lookups.Succeeded) >= minSuccessShare*float64(bin.Lookups.Total):
			loadedIndexes = append(loadedIndexes, index)
		}
	}
	if len(idleCoreCounts) == 0 {
		return nil
	}
	for _, index := range loadedIndexes {
		seconds := (timeline.Bins[index].CoreCount - slices.Min(idleCoreCounts)) * binSeconds
		costs = append(costs, time.Duration(seconds/float64(requestCounts[index])*float64(time.Second)))
	}
	return costs
}

// String renders the report for a terminal.
func (r *CoreReport) String() string {
	return fmt.Sprintf("Measured: %d to %d µs of CPU time a request, and %.1f requests a lookup in the large run.\n"+
		"Projected, not measured: %d lookups/s take %.0f to %.0f cores on all peers together, with %d µs more for each first contact.\n",
		r.MinRequestCost.Microseconds(), r.MaxRequestCost.Microseconds(), r.RequestsPerLookup, lookupRate, r.MinCoreCount, r.MaxCoreCount, r.FirstContactCost.Microseconds())
}
