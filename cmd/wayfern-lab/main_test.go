package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

func runCommand(t *testing.T, expectedCode int, arguments ...string) (output []byte, errorOutput string) {
	t.Helper()
	var stdout, stderr strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	if code := cli.Execute(t.Context(), root); code != expectedCode {
		t.Fatalf("%v exited with %d, expected %d\n%s\n%s", arguments, code, expectedCode, &stderr, &stdout)
	}
	return []byte(stdout.String()), stderr.String()
}

func writeScenario(t *testing.T, members string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.json")
	if err := os.WriteFile(path, []byte(`{"name": "test", "duration": "5s", "coordinators": 1, "ready_timeout": "5m",
		"cohorts": [{"name": "servers", "role": "server", "count": 9}],
		"records": [{"name": "catalog", "count": 5, "tracked": 1, "timeout": "1m"}],
		"lookups": [{"rate": 10, "absent_share": 0.5, "timeout": "1m"}]`+members+`}`), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRunWritesAHistoryThatCheckJudgesAlike(t *testing.T) {
	for _, mode := range []string{"--simulate", "--processes=2"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			historyPath := filepath.Join(t.TempDir(), "history.jsonl.gz")
			runOutput, _ := runCommand(t, cli.ExitSuccess, "run", writeScenario(t, ""), mode, "--json", "--seed=9", "--history", historyPath)
			checkOutput, _ := runCommand(t, cli.ExitSuccess, "check", historyPath, "--json", "--plot", historyPath+".svg")
			if image, err := os.ReadFile(historyPath + ".svg"); !strings.Contains(string(image), "first provider") {
				t.Errorf("the plot has no latency curve, or failed with %v", err)
			}
			var result runner.Result
			var report checker.Report
			if json.Unmarshal(runOutput, &result) != nil || json.Unmarshal(checkOutput, &report) != nil || result.Seed != 9 || !reflect.DeepEqual(result.Check, report) {
				t.Errorf("run printed\n%s\ncheck printed\n%s", runOutput, checkOutput)
			}
		})
	}
}

func TestMissedTargetExitsWith1(t *testing.T) {
	output, _ := runCommand(t, cli.ExitError, "run", writeScenario(t, `, "expected_phases": ["serve-both", "prefer-new"]`), "--simulate")
	if !strings.Contains(string(output), "Missed: the phases were [serve-both]") {
		t.Errorf("the report does not name the target:\n%s", output)
	}
}

func TestPrintedVerdictsMatchTheExitCode(t *testing.T) {
	for name, test := range map[string]struct {
		members, expectedVerdict string
		exitCode                 int
	}{
		"all targets met": {`, "expected_phases": ["serve-both"]`, "PASS", cli.ExitSuccess},
		"missed phase":    {`, "expected_phases": ["serve-both", "prefer-new"]`, "FAIL", cli.ExitError},
		"missed share":    {`, "targets": [{"metric": "stored", "min_share": 1, "from": "3s"}]`, "FAIL", cli.ExitError},
	} {
		t.Run(name, func(t *testing.T) {
			output, _ := runCommand(t, test.exitCode, "run", writeScenario(t, test.members), "--simulate")
			verdicts := regexp.MustCompile("PASS|FAIL").FindAllString(string(output), -1)
			if !slices.Equal(slices.Compact(verdicts), []string{test.expectedVerdict}) {
				t.Errorf("expected only the verdict %s:\n%s", test.expectedVerdict, output)
			}
		})
	}
}

func TestInvalidInputExitsWith2(t *testing.T) {
	valid, missing := writeScenario(t, ""), filepath.Join(t.TempDir(), "missing", "file")
	for expected, arguments := range map[string][]string{
		`unknown key "sead"`: {"run", writeScenario(t, `, "sead": 1`)},
		"no such file":       {"run", missing},
		"create history":     {"run", valid, "--history", missing},
		"--processes is -1":  {"run", valid, "--processes=-1"},
		"read history":       {"check", valid},
		"--count is 0":       {"seeds", "--count=0"},
	} {
		if _, message := runCommand(t, cli.ExitUsage, arguments...); !strings.Contains(message, expected) {
			t.Errorf("%v printed %q, expected %q", arguments, message, expected)
		}
	}
}

func TestSeedsPrintsAScenarioFile(t *testing.T) {
	output, _ := runCommand(t, cli.ExitSuccess, "seeds", "--first=42", "--print")
	if s, err := scenario.Parse(output); err != nil || s.Seed != 42 {
		t.Errorf("got %+v and error %v", s, err)
	}
}

func TestCompareWritesTheRecordingAndPrintsItsReport(t *testing.T) {
	scenarioPath, recordingPath := filepath.Join(t.TempDir(), "scenario.json"), filepath.Join(t.TempDir(), "recording.json")
	if err := os.WriteFile(scenarioPath, []byte(`{"name": "test", "duration": "7s", "coordinators": 1, "ready_timeout": "5m",
		"cohorts": [{"name": "servers", "role": "server", "count": 9}, {"name": "clients", "role": "client", "count": 1}],
		"records": [{"name": "catalog", "count": 5, "over": "1s", "timeout": "1m"}],
		"lookups": [{"cohort": "clients", "rate": 10, "from": "5s", "absent_share": 0.5, "timeout": "1m"}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	output, _ := runCommand(t, cli.ExitSuccess, "compare", scenarioPath, "--processes=1", "--json", "--record", recordingPath)
	if _, err := os.Stat(recordingPath); err != nil || !strings.Contains(string(output), `"clients/not_found"`) {
		t.Errorf("expected a recording and a report with the lookups, got error %v and\n%s", err, output)
	}
}
