package runner_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/lab/scenario"
)

func TestBurstsOfLookupsCostNone(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../scenarios/lookup-bursts.json")
	if err != nil {
		t.Fatal(err)
	}
	result, _ := runScenario(t, s)
	if len(result.MissedTargets) > 0 || result.Check.ViolationCount > 0 {
		t.Fatalf("expected no failed lookup and no violation:\n%v", result)
	}
	if calm, bursts := result.Check.Windows[0], result.Check.Windows[1]; *bursts.FoundP99 < 3**calm.FoundP99 {
		t.Errorf("p99 is %.0f ms in the bursts and %.0f ms before, expected bursts that exceed the capacity", *bursts.FoundP99, *calm.FoundP99)
	}
}

func TestCrashUnderLoadCostsNoLookupOfStoredContent(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../scenarios/lookup-crash-loaded.json")
	if err != nil {
		t.Fatal(err)
	}
	result, _ := runScenario(t, s)
	if len(result.MissedTargets) > 0 || result.Check.ViolationCount > 0 {
		t.Fatalf("expected every stored record to be found, and no violation:\n%v", result)
	}
	knownbug.ExpectFailure(t, 311, func(t testing.TB) {
		if calm, crash := result.Check.Windows[0], result.Check.Windows[1]; *crash.FoundP99 > 2**calm.FoundP99 {
			t.Errorf("p99 is %.0f ms after the crash and %.0f ms before, expected at most twice that", *crash.FoundP99, *calm.FoundP99)
		}
	})
}
