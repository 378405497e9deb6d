package projection

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

func TestRequestCostOmitsIdleTimeWarmUpAnnouncesAndOverload(t *testing.T) {
	timeline := checker.Timeline{ReadySeconds: new(5.0)}
	var events []history.Event
	for index, bin := range []struct {
		coreCount                                  float64
		lookupCount, succeededCount, announceCount int
	}{{0.5, 0, 0, 0}, {1, 0, 0, 0}, {9, 100, 100, 1}, {2, 100, 100, 0}, {4, 100, 100, 0}, {8, 100, 99, 0}} {
		timeline.Bins = append(timeline.Bins, checker.TimelineBin{StartSeconds: float64(10 * index), CoreCount: bin.coreCount, CallSummary: checker.CallSummary{
			Lookups: checker.Rate{Total: bin.lookupCount, Succeeded: bin.succeededCount}, Announces: checker.Rate{Total: bin.announceCount},
		}})
		events = append(events, history.Event{Lookup: &history.Lookup{Scheduled: time.Duration(index) * 10 * time.Second, RequestCount: bin.lookupCount * 20}})
	}
	if got, expected := listRequestCosts(timeline, events), []time.Duration{5 * time.Millisecond, 15 * time.Millisecond}; !slices.Equal(got, expected) {
		t.Errorf("the costs are %v, expected %v", got, expected)
	}
	if _, err := NewCoreReport(nil, events, 0); err == nil {
		t.Error("an empty measured history was accepted")
	}
}
