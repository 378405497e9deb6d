package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

const sharedScenario = "../../lab/scenarios/machines-smoke.json"

func checkHistories(t *testing.T, paths ...string) checker.Report {
	t.Helper()
	events, err := history.MergeFiles(paths...)
	if err != nil {
		t.Fatal(err)
	}
	return checker.Check(events)
}

func TestMachinesRunTheirSharesOfOneScenario(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	t.Parallel()
	hosts := fmt.Sprintf("127.0.%[1]d.1,127.0.%[1]d.2,127.0.%[1]d.3", 1+rand.IntN(254))
	startTime := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	var paths []string
	var machines sync.WaitGroup
	for index := range 3 {
		path := filepath.Join(t.TempDir(), "history.jsonl.gz")
		paths = append(paths, path)
		machines.Go(func() {
			runCommand(t, cli.ExitSuccess, "run", sharedScenario, "--hosts", hosts, "--index", strconv.Itoa(index), "--start-at", startTime, "--processes=1", "--history", path)
		})
	}
	if machines.Wait(); t.Failed() {
		return
	}
	// Success rates depend on the speed of the machine, and are not asserted.
	report := checkHistories(t, paths...)
	announceCount := report.OutsideFaults.Announces.Total + report.InsideFaults.Announces.Total
	if report.ViolationCount+report.HistoryProblems.Count > 0 || report.Promises[1].CheckCount == 0 || announceCount <= 60 {
		text, _ := json.Marshal(report)
		t.Errorf("expected found records, background announces and no defect, got %s", text)
	}
	if report.Promises[6].CheckCount == 0 {
		t.Error("the pacing of the scenario was not judged")
	}
	if events, _ := history.MergeFiles(paths...); !slices.ContainsFunc(events, func(e history.Event) bool { return e.Targets != nil && len(e.Targets.Rates) == 1 }) {
		t.Error("the history lacks the target of the scenario")
	}
	if problems := checkHistories(t, paths[0], paths[2]).HistoryProblems.Examples; !strings.Contains(fmt.Sprint(problems), "machine 1 of 3 is missing") {
		t.Errorf("the problems of a history without machine 1 are %q", problems)
	}
}

func TestInvalidShareIsRefused(t *testing.T) {
	future, output := time.Now().Add(time.Hour).Format(time.RFC3339), "--history="+filepath.Join(t.TempDir(), "history.jsonl")
	for expected, arguments := range map[string][]string{
		"index is 2, expected 0 to 1":                {sharedScenario, "--index=2", "--start-at", future, output},
		"expected a time in the future":              {sharedScenario, "--index=0", "--start-at=2020-01-01T00:00:00Z", output},
		"--hosts needs --history":                    {sharedScenario, "--index=0", "--start-at", future},
		"2 machines are dedicated":                   {sharedScenario, "--index=0", "--start-at", future, "--dedicated=2", output},
		"planted_holders needs a run on one machine": {"../../lab/scenarios/three-holders.json", "--index=0", "--start-at", future, output},
	} {
		if _, message := runCommand(t, cli.ExitUsage, append([]string{"run", "--hosts=127.0.0.1,127.0.0.2"}, arguments...)...); !strings.Contains(message, expected) {
			t.Errorf("the error is %q, expected %q in it", message, expected)
		}
	}
}
