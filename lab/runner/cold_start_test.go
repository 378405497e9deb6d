package runner_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// runScenario fails unless every peer is ready within the scenario's ready_timeout.
func TestOverloadedColdStartIsOnlySlower(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../scenarios/simulated-cold-start.json")
	if err != nil {
		t.Fatal(err)
	}
	result, events := runScenario(t, s)
	if result.Check.ViolationCount > 0 || countEvents(events, func(event history.Event) bool { return event.HoldStart != nil }) > 0 {
		t.Errorf("expected no violation and no suspected split:\n%v", result)
	}
	expectFewTimeouts := func(purposes ...wire.Purpose) {
		if calls := result.Check.Timeline.Calls.Sum(purposes...); calls.Timeouts > calls.Calls/10 {
			t.Errorf("%d of %d calls with the purposes %q timed out, expected at most a tenth", calls.Timeouts, calls.Calls, purposes)
		}
	}
	expectFewTimeouts("walk", "census")
	expectFewTimeouts("probe", "walk", "census")
}
