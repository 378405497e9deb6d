package runner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

func TestProgressFollowsEachStartOfAServer(t *testing.T) {
	s := newScenario(t, `, "timeline": [{"at": "1s", "action": "crash", "select": [{"role": "server", "count": 1}], "duration": "1s", "return": "wiped"}]`)
	_, events, err := runner.Run(t.Context(), s, runner.Options{NewWorld: newSimulation, RecordsProgress: true})
	if err != nil {
		t.Fatal(err)
	}
	stopIndex := slices.IndexFunc(events, func(e history.Event) bool { return e.PeerStop != nil })
	for name, part := range map[string][]history.Event{"first": events[:stopIndex], "second": events[stopIndex:]} {
		var states []history.PeerState
		for _, e := range part {
			if e.PeerProgress != nil && e.PeerProgress.Peer == events[stopIndex].PeerStop.Peer {
				states = append(states, e.PeerProgress.State)
			}
		}
		if !slices.Contains(states, history.StateSettling) || name == "second" && states[len(states)-1] != history.StateReady {
			t.Errorf("the %s start has the states %v, expected settling, and ready at the end of the run", name, states)
		}
	}
}

func TestReportCountsTheBackgroundIDsWithoutAResult(t *testing.T) {
	s := newScenario(t, `, "timeline": [{"at": "6s", "action": "crash", "select": [{"role": "client"}]}]`)
	s.Records = append(s.Records, scenario.RecordGroup{Name: "bulk", IsBackground: true, Count: 400, Cohort: "clients", BatchSize: 10, Over: scenario.Duration(10 * time.Second)})
	result, _ := runScenario(t, s)
	report, offeredCount := result.Check, 400+s.Records[0].Count
	if announces := report.WholeRun.Announces; report.UnfinishedIDCount == 0 || announces.Total != offeredCount || announces.Succeeded != offeredCount-report.UnfinishedIDCount {
		t.Errorf("%d ids are unfinished and %v STORED, expected some unfinished ones as failures among %d", report.UnfinishedIDCount, announces, offeredCount)
	}
	if expected := fmt.Sprintf("missed target: %d ids had no result", report.UnfinishedIDCount); result.Passed || !strings.Contains(report.String(), expected) {
		t.Errorf("expected a failed run with %q:\n%v", expected, result)
	}
}
