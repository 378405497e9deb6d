package seeds

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
)

// newSeedCheck runs seed, and returns the assertion that it has violated no promise.
func newSeedCheck(t *testing.T, seed uint64) func(testing.TB) {
	t.Helper()
	summary, err := RunBatch(t.Context(), seed, 1, 1, func(*Failure) {})
	if err != nil || summary.CheckCounts["Stored"] == 0 {
		t.Fatalf("seed %d has checked no stored record, error %v", seed, err)
	}
	return func(t testing.TB) {
		if !summary.Passed {
			t.Errorf("seed %d has the failures %v", seed, summary.Failures)
		}
	}
}

func TestSeedWithASplitLeaksNoMultihash(t *testing.T) {
	t.Parallel()
	newSeedCheck(t, 924278)(t)
}

func TestSeedStepsToNewOnlyAtItsGate(t *testing.T) {
	t.Parallel()
	newSeedCheck(t, 924122)(t)
}

func TestSeedWithFailingLookupsLosesNoRecord(t *testing.T) {
	t.Parallel()
	newSeedCheck(t, 925112)(t)
}

func TestSeedReportsResumedV1WritesOnlyOnceProvidersFollowThem(t *testing.T) {
	t.Parallel()
	newSeedCheck(t, 4121070)(t)
}

func TestSeedWithSlowRepairStreamsNoWithdrawnRecord(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 444, newSeedCheck(t, 4361192))
}
