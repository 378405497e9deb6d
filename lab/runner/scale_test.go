package runner_test

import (
	"cmp"
	"flag"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

var overloadScale = flag.Float64("overload-scale", 0, "run TestMigrationAndSplitDuringTheFirstAnnounce with all background records at this scale, such as 0.01")

// defaultScale leaves 400 of 20,000 peers.
const defaultScale = 0.02

// loadScaledScenario returns a scenario at scale, with 20 peers on each machine of one core.
func loadScaledScenario(t *testing.T, name string, scale float64) *scenario.Scenario {
	t.Helper()
	t.Parallel()
	s, err := scenario.Load("../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(scale)
	s.Machines = &scenario.Machines{}
	return s
}

// The timeline and the timers are the file's. All its background records take over 10 minutes, so they need -overload-scale.
func TestMigrationAndSplitDuringTheFirstAnnounce(t *testing.T) {
	const backgroundDivisor = 50
	s := loadScaledScenario(t, "scale-overload", cmp.Or(*overloadScale, defaultScale))
	if *overloadScale == 0 {
		background := &s.Records[s.FindGroup("background")]
		background.Count, background.BatchSize = background.Count/backgroundDivisor, background.BatchSize/backgroundDivisor
	}
	s.ExpectedPhases = []history.Phase{history.ServeBoth, history.PreferNew, history.NewOnly, history.PreferNew}
	if result, _ := runScenario(t, s); !result.Passed {
		t.Errorf("expected every promise, target and phase:\n%v", result)
	}
}

// Simulated clients share no disk, so nothing queues their saves at the phase step.
func TestCutoverWithUnqueuedSavesOfAllClients(t *testing.T) {
	if result, _ := runScenario(t, loadScaledScenario(t, "scale", defaultScale)); !result.Passed {
		t.Errorf("expected every promise, target and phase:\n%v", result)
	}
}
