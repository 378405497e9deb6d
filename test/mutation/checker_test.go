package mutation

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/runner"
)

const moduleRoot = "../.."

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeOverlay writes the mutated sources to directory, and returns the path of
// the file for go build -overlay.
func writeOverlay(t *testing.T, directory string, replacements []replacement) string {
	t.Helper()
	mutatedPaths := map[string]string{}
	for i, r := range replacements {
		sourcePath, err := filepath.Abs(filepath.Join(moduleRoot, r.path))
		requireNoError(t, err)
		inputPath := sourcePath
		if previous, isMutated := mutatedPaths[sourcePath]; isMutated {
			inputPath = previous
		}
		source, err := os.ReadFile(inputPath)
		requireNoError(t, err)
		if count := strings.Count(string(source), r.original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once: update the mutation to match the source", r.path, r.original, count)
		}
		mutatedPaths[sourcePath] = filepath.Join(directory, strconv.Itoa(i)+".go")
		requireNoError(t, os.WriteFile(mutatedPaths[sourcePath], []byte(strings.Replace(string(source), r.original, r.mutated, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": mutatedPaths})
	requireNoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildLab returns the path of a wayfern-lab that has the replacements.
func buildLab(t *testing.T, replacements []replacement) string {
	t.Helper()
	directory := t.TempDir()
	binaryPath := filepath.Join(directory, "wayfern-lab")
	command := exec.CommandContext(t.Context(), "go", "build", "-C", moduleRoot, "-buildvcs=false", "-ldflags=-s -w",
		"-overlay", writeOverlay(t, directory, replacements), "-o", binaryPath, "./cmd/wayfern-lab")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binaryPath
}

func runScenario(t *testing.T, binaryPath, name string, expectedExitCode int) (result runner.Result) {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), binaryPath, "run", filepath.Join("testdata", name+".json"), "--simulate", "--json")
	command.Stderr = &stderr
	stdout, err := command.Output()
	if command.ProcessState.ExitCode() != expectedExitCode || json.Unmarshal(stdout, &result) != nil {
		t.Fatalf("scenario %s ended with error %v, expected exit code %d and a report\n%s%s", name, err, expectedExitCode, &stderr, stdout)
	}
	if len(result.Warnings) > 0 || result.Check.HistoryProblems.Count > 0 {
		t.Fatalf("scenario %s has warnings %q and history problems %q", name, result.Warnings, result.Check.HistoryProblems.Examples)
	}
	return result
}

func countViolations(report checker.Report) map[checker.Rule]int {
	counts := map[checker.Rule]int{}
	for _, promise := range report.Promises {
		for rule, tally := range promise.Violations {
			counts[rule] = tally.Count
		}
	}
	return counts
}

func TestCheckerReportsEachRemovedMechanism(t *testing.T) {
	productPath := buildLab(t, nil)
	isScheduled := map[string]bool{}
	for _, m := range mutations {
		if !isScheduled[m.scenario] {
			isScheduled[m.scenario] = true
			t.Run("product passes "+m.scenario, func(t *testing.T) {
				t.Parallel()
				runScenario(t, productPath, m.scenario, 0)
			})
		}
		t.Run("without "+m.name, func(t *testing.T) {
			t.Parallel()
			report := runScenario(t, buildLab(t, m.replacements), m.scenario, 1).Check
			counts := countViolations(report)
			if t.Logf("violations in %d lookups: %v", report.LookupCount, counts); counts[m.expectedRule] == 0 {
				t.Errorf("expected a violation of %s", m.expectedRule)
			}
		})
	}
}
