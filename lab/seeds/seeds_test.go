package seeds

import (
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/lab/scenario"
)

func isRaceDetectorOn() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestGeneratedScenariosSurviveTheFileFormat(t *testing.T) {
	for index := range uint64(600) {
		seed := index/2 + index%2*FirstStepSeed
		data, _ := Generate(seed).Encode()
		if parsed, err := scenario.Parse(data); err != nil || !reflect.DeepEqual(parsed, Generate(seed)) {
			t.Fatalf("the scenario of seed %d changes when printed and parsed, error %v", seed, err)
		}
	}
}

func TestSeededBatchViolatesNoPromise(t *testing.T) {
	t.Parallel()
	count := 24
	if isRaceDetectorOn() {
		count = 2
	}
	summary, err := RunBatch(t.Context(), 1, count, runtime.GOMAXPROCS(0), func(*Failure) {})
	if err != nil || !summary.Passed || summary.SeedCount != count || summary.CheckCounts["Stored"] == 0 || summary.CheckCounts["Pacing"] == 0 {
		t.Fatalf("error %v, failures %v\n%v", err, summary.Failures, summary)
	}
}

func TestSeedDeterminesTheWholeRun(t *testing.T) {
	t.Parallel()
	// The first seed with a small network that migrates.
	var seed uint64
	for s := Generate(seed); s.Cohorts[0].Count > 12 || s.CoordinatorCount != 3 || s.StartPhase == ""; s = Generate(seed) {
		seed++
	}
	expectEqualRuns(t, seed)
	// The first seed with a small network on machines.
	for seed = 0; Generate(seed).Machines == nil || Generate(seed).Cohorts[0].Count > 12; {
		seed++
	}
	expectEqualRuns(t, seed)
}

func expectEqualRuns(t *testing.T, seed uint64) {
	t.Helper()
	expectedResult, expectedEvents, err := Run(t.Context(), seed)
	if err != nil {
		t.Fatal(err)
	}
	if result, events, err := Run(t.Context(), seed); err != nil || !reflect.DeepEqual(events, expectedEvents) || !reflect.DeepEqual(result, expectedResult) {
		t.Errorf("two runs of seed %d differ, error %v", seed, err)
	}
}

func TestSeedsWithStepsViolateNoPromise(t *testing.T) {
	t.Parallel()
	count := 6
	if isRaceDetectorOn() {
		count = 1
	}
	if summary, err := RunBatch(t.Context(), FirstStepSeed, count, runtime.GOMAXPROCS(0), func(*Failure) {}); err != nil || !summary.Passed || summary.Coverage["confirmed withdrawal"] == 0 {
		t.Fatalf("error %v, failures %v\n%v", err, summary.Failures, summary)
	}
}
