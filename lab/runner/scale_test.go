package runner_test

import (
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// loadScaledScenario returns a scenario of 20,000 peers with 400, on 20 machines of one core.
func loadScaledScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	t.Parallel()
	s, err := scenario.Load("../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	s.Scale(0.02)
	s.Machines = &scenario.Machines{}
	return s
}

// The timeline and the timers are the file's. Its background records would need over 28 GB.
func TestMigrationAndSplitDuringTheFirstAnnounce(t *testing.T) {
	const backgroundDivisor = 50
	s := loadScaledScenario(t, "scale-overload")
	background := &s.Records[s.FindGroup("background")]
	background.Count, background.BatchSize = background.Count/backgroundDivisor, background.BatchSize/backgroundDivisor
	s.ExpectedPhases = []history.Phase{history.ServeBoth, history.PreferNew, history.NewOnly, history.PreferNew}
	if result, _ := runScenario(t, s); !result.Passed {
		t.Errorf("expected every promise, target and phase:\n%v", result)
	}
}

// Simulated clients share no disk, so nothing queues their saves at the phase step.
func TestCutoverWithUnqueuedSavesOfAllClients(t *testing.T) {
	if result, _ := runScenario(t, loadScaledScenario(t, "scale")); !result.Passed {
		t.Errorf("expected every promise, target and phase:\n%v", result)
	}
}
