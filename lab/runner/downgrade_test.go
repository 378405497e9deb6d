package runner_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/lab/scenario"
)

// The holds make lookups unavailable, so only the promises are checked, and no target.
func TestUnpreparedDowngradeHidesNoRecord(t *testing.T) {
	for _, name := range []string{"downgraded-holder-in-split", "downgraded-suspects", "downgraded-suspects-in-churn"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, err := os.ReadFile(filepath.Join("testdata", name+".json"))
			if err != nil {
				t.Fatal(err)
			}
			s, err := scenario.Parse(data)
			if err != nil {
				t.Fatal(err)
			}
			if result, _ := runScenario(t, s); result.Check.ViolationCount > 0 || result.Check.HistoryProblems.Count > 0 {
				t.Error(result)
			}
		})
	}
}
