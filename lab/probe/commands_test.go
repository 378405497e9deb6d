package main

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

func TestWatchRecordsOnlyTheCommandsThatCoordinatorsCounted(t *testing.T) {
	stepBack, resume := checker.RuleUnjustifiedStepBack, checker.RuleV1ResumedWithoutCommand
	for commandCount, expected := range [][]checker.Rule{{stepBack, resume}, {resume}, nil} {
		path := filepath.Join(t.TempDir(), "watch.jsonl")
		writer, err := history.CreateFile(path)
		if err != nil {
			t.Fatal(err)
		}
		w := &watcher{session: &session{origin: time.Now(), writer: writer}}
		w.recordEvent(0, history.Event{Header: &history.Header{FormatVersion: history.FormatVersion, RecordLifetime: time.Hour, PreferNewGate: 0.7, NewOnlyGate: 0.95}})
		w.recordAdoption()
		for index, poll := range []struct {
			policy   httpapi.Policy
			governor string
		}{
			{httpapi.Policy{Sequence: 1, MinReadVersion: 2, Required: []int{2}}, `{"phase": "new-only", "v1_writes_stopped": {}}`},
			{httpapi.Policy{Sequence: 2, Required: []int{2}, Extension: "prefer-new"}, `{"phase": "prefer-new", "held": true, "v1_writes_stopped": {}}`},
			{httpapi.Policy{Sequence: 3, Required: []int{1, 2}, Extension: "prefer-new"}, `{"phase": "prefer-new", "held": true}`},
		} {
			w.origin = w.origin.Add(-time.Minute)
			w.recordNetwork(&httpapi.NetworkStatus{InstalledPolicy: poll.policy, CommandSequence: uint64(min(index, commandCount)), Governor: []byte(poll.governor)}, w.getTime())
		}
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		events, err := history.MergeFiles(path)
		if err != nil {
			t.Fatal(err)
		}
		var rules []checker.Rule
		for _, promise := range checker.Check(events).Promises {
			rules = slices.AppendSeq(rules, maps.Keys(promise.Violations))
		}
		if !slices.Equal(rules, expected) {
			t.Errorf("with %d commands the checker reported %v, expected %v", commandCount, rules, expected)
		}
	}
}
