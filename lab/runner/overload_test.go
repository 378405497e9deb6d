package runner_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

func loadOverloadScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../scenarios/simulated-overload.json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// countDefinite returns the lookups with each outcome that ended from start to end of the scenario.
// By their scheduled start, a ramp would count the lookups that a reader queues and serves later.
func countDefinite(result *runner.Result, events []history.Event, start, end time.Duration) map[history.Outcome]float64 {
	counts, origin := map[history.Outcome]float64{}, time.Duration(result.WarmUpSeconds*float64(time.Second))
	for _, event := range events {
		if lookup := event.Lookup; lookup != nil && event.Time >= origin+start && event.Time < origin+end {
			counts[lookup.Outcome]++
		}
	}
	return counts
}

// measureCapacity returns the best rate of definite answers in a ramp.
func measureCapacity(t *testing.T) (capacity float64) {
	const stepCount, stepRate, stepTime = 6, 40, 5 * time.Second
	s := loadOverloadScenario(t)
	start := s.Lookups[0].From.Get()
	s.Lookups[0].Rate, s.Lookups, s.Targets, s.Duration = 3*stepRate, s.Lookups[:1], nil, scenario.Duration(start+stepCount*stepTime)
	for step := range time.Duration(stepCount) {
		s.Lookups = append(s.Lookups, scenario.LookupLoad{Rate: stepRate, From: scenario.Duration(start + step*stepTime), AbsentShare: 0.5})
	}
	result, events := runScenario(t, s)
	for from := start; from < s.Duration.Get(); from += stepTime {
		counts := countDefinite(result, events, from, from+stepTime)
		capacity = max(capacity, (counts[history.Found]+counts[history.NotFound])/stepTime.Seconds())
	}
	return capacity
}

func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	t.Parallel()
	capacity := measureCapacity(t)
	// Half of the lookups are for stored content, and those go first. The shares are of the capacity.
	for _, test := range []struct{ loadFactor, minFoundShare, minAbsentShare float64 }{{1.25, 0.6, 0.3}, {2.8, 0.8, 0}} {
		s := loadOverloadScenario(t)
		burst := &s.Lookups[1]
		burst.Rate = test.loadFactor*capacity - s.Lookups[0].Rate
		result, events := runScenario(t, s)
		if len(result.MissedTargets) > 0 || result.Check.ViolationCount > 0 || countEvents(events, func(event history.Event) bool { return event.HoldStart != nil }) > 0 {
			t.Errorf("expected recovery, no violation and no suspected split:\n%v", result)
		}
		counts := countDefinite(result, events, burst.From.Get(), burst.Until.Get())
		for outcome, minShare := range map[history.Outcome]float64{history.Found: test.minFoundShare, history.NotFound: test.minAbsentShare} {
			rate := counts[outcome] / (burst.Until - burst.From).Get().Seconds()
			if t.Logf("%s: %.0f/s at %g times a capacity of %.0f/s", outcome, rate, test.loadFactor, capacity); rate < minShare*capacity {
				t.Errorf("%.0f lookups/s ended %s, expected %g times the capacity of %.0f/s:\n%v", rate, outcome, minShare, capacity, result.Check.Timeline)
			}
		}
	}
}

func TestLinkOfAMachineQueuesAndLimitsItsTraffic(t *testing.T) {
	const bytesPerSecond = 100e3
	s := newScenario(t, `, "machines": {"peers": 1, "bytes_per_second": 100000}`)
	s.Records = []scenario.RecordGroup{{Name: "bulk", Count: 500, Cohort: "clients", ProviderCount: 1, BatchSize: 500, Timeout: scenario.Duration(time.Minute)}}
	result, events := runScenario(t, s)
	var duration time.Duration
	for _, event := range events {
		if event.AnnounceEnd != nil {
			duration = event.Time - time.Duration(result.WarmUpSeconds*float64(time.Second))
		}
	}
	// A quorum is more than half of the servers.
	linkTime := float64(result.Check.Timeline.Calls.Sum("announce").RequestBytes) / bytesPerSecond
	if seconds := duration.Seconds(); result.Check.OutsideFaults.Announces.Succeeded != 500 || seconds < linkTime/2 || seconds > 2*linkTime {
		t.Errorf("the announce took %.1f s, expected about the %.1f s of its bytes on the link:\n%v", seconds, linkTime, result)
	}
}
