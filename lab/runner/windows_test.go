package runner_test

import (
	"math"
	"testing"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/world"
)

func TestJoinerDownloadsThePreloadedRecords(t *testing.T) {
	s := newScenario(t, `, "preload": {"count": 1000, "providers": 3}, "windows": [{"name": "all"}],
		"timeline": [{"at": "11s", "action": "join", "cohort": "servers", "count": 1}]`)
	s.Duration *= 3
	result, _ := runScenario(t, s)
	window, copyBytes := result.Check.Windows[0], int64(1000*world.GetEntrySize(world.OldVersion))
	if window.StoredBytes != 12*copyBytes || window.JoinerBytes != copyBytes {
		t.Errorf("the movement is %+v, expected 12 stored copies and one download of %d bytes", window.Movement, copyBytes)
	}
	if ratio := float64(window.MovedBytes) / float64(copyBytes); math.Abs(ratio-1) > 0.4 {
		t.Errorf("the servers moved %.2f times one copy, expected about one", ratio)
	}
}

const splitWindows = `, "timeline": [{"at": "4s", "action": "partition", "sides": [[{"role": "server", "count": 4}]], "duration": "7s"}],
	"windows": [{"name": "before", "until": "2500ms"}, {"name": "split", "from": "2500ms"}]`

func TestWindowsSeparateFailuresAndUnlistedServers(t *testing.T) {
	result, _ := runScenario(t, newScenario(t, splitWindows))
	before, split := result.Check.Windows[0], result.Check.Windows[1]
	if before.Lookups.Share != 1 || before.ListingSeconds != 0 || before.Lookups.Total+split.Lookups.Total != result.Check.LookupCount {
		t.Errorf("the window before the split is %+v, expected no failure and the rest of %d lookups", before, result.Check.LookupCount)
	}
	failedCount := split.Lookups.Total - split.Lookups.Succeeded
	if failedCount == 0 || split.HeldCount+split.Failures.Count != failedCount || split.ListingSeconds < 11 {
		t.Errorf("the window of the split is %+v, expected failures and a server that is unlisted after 11 s", split)
	}
}

func TestWindowReportsHowLongACopyWasMissing(t *testing.T) {
	result, _ := runScenario(t, newScenario(t, `, "checks": {"holder_interval": "1s"}, "windows": [{"name": "all"}],
		"timeline": [{"at": "3500ms", "action": "crash", "select": [{"closest_to": "catalog", "count": 1}], "duration": "1s", "return": "wiped"},
			{"at": "2s", "action": "full_disk", "select": [{"closest_to": "catalog", "count": 1}]}]`))
	if moved := result.Check.Windows[0].Movement; math.Round(moved.MissingSeconds) != 7 || moved.StillMissingCount != 1 {
		t.Errorf("the movement is %+v, expected one copy that is missing from the sample at 5 s to the last at 12 s", moved)
	}
}

func TestControlRunHasNoFault(t *testing.T) {
	result, events, err := runner.Run(t.Context(), newScenario(t, splitWindows), runner.Options{NewWorld: newSimulation, IsControl: true})
	if err != nil {
		t.Fatal(err)
	}
	if count := countEvents(events, func(e history.Event) bool { return e.FaultStart != nil }); count != 0 || result.Check.WholeRun.AllLookups.Share != 1 {
		t.Errorf("the control run has %d faults and the success rate %v, expected none and 100%%", count, result.Check.WholeRun.AllLookups)
	}
}
