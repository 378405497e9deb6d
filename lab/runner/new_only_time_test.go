package runner_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/lab/scenario"
)

var faultsSeedCount = flag.Uint64("faults-seeds", 1, "run TestFaultsScenarioReachesNewOnlyBeforeAdoptionDeclines with this many seeds, each for 90 s of CPU time")

// The timeline and the timers are those of faults.json, with 225 of its 1,500 peers.
func TestFaultsScenarioReachesNewOnlyBeforeAdoptionDeclines(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../scenarios/faults.json")
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(0.15)
	for s.Seed = 1; s.Seed <= *faultsSeedCount; s.Seed++ {
		if result, _ := runScenario(t, s); result.Check.ViolationCount > 0 || !slices.Equal(result.Phases, s.ExpectedPhases) {
			t.Errorf("expected the phases %v and no violation:\n%v", s.ExpectedPhases, result)
		}
	}
}
