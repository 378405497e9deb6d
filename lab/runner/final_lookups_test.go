package runner_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

// newScenarioWithoutLookups returns 4 tracked records, and readers of both versions.
func newScenarioWithoutLookups(t *testing.T) *scenario.Scenario {
	s := newScenario(t, "")
	s.Lookups, s.Records[0].TrackedCount, s.Cohorts[1].Upgraded = nil, 4, scenario.Curve{{Share: 0.5}}
	return s
}

func TestRunEndsWithALookupOfEachTrackedRecordByBothVersions(t *testing.T) {
	result, events := runScenario(t, newScenarioWithoutLookups(t))
	for content := range history.Content(4) {
		for _, version := range []history.Version{history.V1, history.V2} {
			if count := countEvents(events, func(event history.Event) bool {
				call := event.Lookup
				return call != nil && call.IsFinal && call.Content == content && call.Version == version && call.Outcome == history.Found
			}); count != 1 {
				t.Errorf("content %d has %d final FOUND lookups by v%d readers, expected 1", content, count, version)
			}
		}
	}
	if total := result.Check.WholeRun.AllLookups.Total; total != 0 {
		t.Errorf("the success rates count %d final lookups, expected 0", total)
	}
}

// fixedOutcomeWorld replaces the result of every lookup.
type fixedOutcomeWorld struct {
	world.World
	result lookup.Result
}

func (w fixedOutcomeWorld) Find(id world.NodeID, content world.Content, options world.FindOptions, done func(world.FindResult, error)) {
	w.World.Find(id, content, options, func(result world.FindResult, err error) {
		done(world.FindResult{Result: w.result, EndTime: result.EndTime}, err)
	})
}

func TestFinalLookupsReportRecordsThatTheLoadNeverRequested(t *testing.T) {
	s := newScenarioWithoutLookups(t)
	check := func(fixed lookup.Result) checker.Report {
		result, _, err := runner.Run(t.Context(), s, runner.Options{NewWorld: func(c world.Config) (world.World, error) {
			return fixedOutcomeWorld{simulation.NewWorld(c, nil), fixed}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		return result.Check
	}
	if report := check(lookup.Result{Outcome: lookup.NotFound}); report.WrongAnswerCount != 8 {
		t.Errorf("NOT_FOUND gave %d wrong answers, expected 8", report.WrongAnswerCount)
	}
	if report := check(lookup.Result{Outcome: lookup.Unavailable}); report.SuspectedLosses.Count != 8 {
		t.Errorf("UNAVAILABLE gave %d suspected losses, expected 8", report.SuspectedLosses.Count)
	}
	if report := check(lookup.Result{Outcome: lookup.Unavailable, IsRefusedLocally: true}); report.SuspectedLosses.Count != 8 {
		t.Errorf("locally refused lookups gave %d suspected losses, expected 8", report.SuspectedLosses.Count)
	}
}
