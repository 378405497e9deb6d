package runner_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

// The timeline and the timers are those of faults.json, with 225 of its 1,500 peers.
// About half of the seeds miss new-only. A run takes 2 minutes of CPU time, so the first miss ends the loop.
func TestFaultsScenarioReachesNewOnlyBeforeAdoptionDeclines(t *testing.T) {
	const maxSeed = 6
	t.Parallel()
	s, err := scenario.Load("../scenarios/faults.json")
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(0.15)
	var result *runner.Result
	for s.Seed = 1; s.Seed <= maxSeed; s.Seed++ {
		if result, _ = runScenario(t, s); result.Check.ViolationCount > 0 || !slices.Contains(result.Phases, history.PreferNew) {
			t.Fatalf("expected prefer-new and no violation:\n%v", result)
		}
		if !slices.Equal(result.Phases, s.ExpectedPhases) {
			break
		}
	}
	knownbug.ExpectFailure(t, 231, func(t testing.TB) {
		if !slices.Equal(result.Phases, s.ExpectedPhases) {
			t.Errorf("seed %d had the phases %v, expected %v", result.Seed, result.Phases, s.ExpectedPhases)
		}
	})
}
