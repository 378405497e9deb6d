package runner_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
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
	expectFewTimeouts := func(t testing.TB, purposes ...wire.Purpose) {
		if calls := result.Check.Timeline.Calls.Sum(purposes...); calls.Timeouts > calls.Calls/10 {
			t.Errorf("%d of %d calls with the purposes %q timed out, expected at most a tenth", calls.Timeouts, calls.Calls, purposes)
		}
	}
	expectFewTimeouts(t, "walk", "census")
	knownbug.ExpectFailure(t, 300, func(t testing.TB) { expectFewTimeouts(t, "probe", "walk", "census") })
}
