package mutation

import (
	"os/exec"
	"strings"
	"testing"
)

// ruleMutation removes a rule whose violation needs an interleaving that no scenario can schedule.
type ruleMutation struct {
	name                  string
	packagePath, testName string
	replacement
}

const modelTest = "TestModelHasNoAbsenceQuorumWithoutAHolder"

var ruleMutations = []ruleMutation{
	{"all but 2 sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "missingCount <= SpareCount", "missingCount <= SpareCount+1"}},
	{"listed sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "isListedMissing || source.IsListed", "source.IsListed"}},
	{"the gaps of sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "isComplete := e.IsComplete(source.Witness, epoch)", "isComplete := source.Witness.findSpan(epoch) != nil"}},
	{"F+1 sources", "internal/quorum", modelTest, replacement{"internal/quorum/evidence.go", "shortfall.CompleteCount >= e.GetSourceQuorum()", "shortfall.CompleteCount >= e.FaultCount"}},
	{"the incarnation of sources", "internal/quorum", "TestSourceCountsOnlyWithItsIncarnation", replacement{"internal/quorum/evidence.go", "source.Witness.Incarnation != source.Incarnation", "false"}},
	{"unchanged coverage", "internal/membership", "TestReadReportsOnlyCoverageThatLastedThroughIt", replacement{"internal/membership/coverage.go", "s.generation != m.generation", "false"}},
	{"coverage from before the read", "internal/membership", "TestReadReportsOnlyCoverageThatLastedThroughIt", replacement{"internal/membership/coverage.go", "return s.incarnation, s.coverage", "return s.incarnation, m.state.coverage"}},
	{"the hold of conditional answers", "internal/membership", "TestConditionalKeysNeedAllOfAuthorityButCoverage", replacement{"internal/membership/member.go", "snapshot.writable.Subtract(m.suspectKeys)", "snapshot.writable"}},
	{"sources of other regions", "internal/lookup", "TestSourceIsListedUnlessTheViewShowsItsRemoval", replacement{"internal/lookup/evidence.go", "!s.view.Prefix.Contains(member.Position())", "false"}},
	{"the gaps of copied sources", "lab/simulation", "TestCopyFromAServerWithAGapLeavesThatGap", replacement{"internal/replication/copy.go", "sourceCoverage.GetKeys(epochs)", "keyspace.FullSet()"}},
}

func TestTestsReportEachRemovedRule(t *testing.T) {
	for _, m := range ruleMutations {
		t.Run("without "+m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, t.TempDir(), []replacement{m.replacement})
			command := exec.CommandContext(t.Context(), "go", "test", "-C", moduleRoot, "-overlay", overlayPath, "-vet=off", "-failfast", "-parallel=1", "-run", "^"+m.testName+"$", "./"+m.packagePath)
			if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+m.testName) {
				t.Errorf("expected %s to fail:\n%s", m.testName, output)
			}
		})
	}
}
