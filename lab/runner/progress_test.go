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
	unfinishedCount, finishedCount := result.Check.UnfinishedIDCount, result.Check.WholeRun.Announces.Total-s.Records[0].Count
	if unfinishedCount == 0 || unfinishedCount+finishedCount != 400 {
		t.Errorf("%d background ids are unfinished and %d finished, expected some unfinished ones among 400", unfinishedCount, finishedCount)
	}
	if expected := fmt.Sprintf("/%d) of all ids are STORED", 400+s.Records[0].Count); !strings.Contains(result.Check.String(), expected) {
		t.Errorf("the report lacks %q:\n%s", expected, result.Check)
	}
}
