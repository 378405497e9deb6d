package knownbug

import (
	"runtime"
	"testing"
)

// verdictRecorder notes how a marker ended a test.
type verdictRecorder struct {
	testing.TB
	verdict string
}

func (r *verdictRecorder) Skipf(string, ...any) {
	r.verdict = "skipped"
	runtime.Goexit()
}

func (r *verdictRecorder) Fatalf(string, ...any) {
	r.verdict = "failed"
	runtime.Goexit()
}

func getVerdict(t *testing.T, mark func(testing.TB, int, func(testing.TB)), assert func(testing.TB)) string {
	recorder := &verdictRecorder{TB: t, verdict: "passed"}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if recover() != nil {
				recorder.verdict = "panicked"
			}
		}()
		mark(recorder, 1, assert)
	}()
	<-done
	return recorder.verdict
}

func TestMarkerVerdicts(t *testing.T) {
	for name, testCase := range map[string]struct {
		assert                          func(testing.TB)
		expectedVerdict, allowedVerdict string
	}{
		"error": {func(t testing.TB) { t.Errorf("got %d", 1) }, "skipped", "skipped"},
		"fatal": {assertFatally, "skipped", "skipped"},
		"pass":  {func(testing.TB) {}, "failed", "passed"},
		"panic": {func(testing.TB) { panic("not an assertion") }, "panicked", "panicked"},
	} {
		if verdict := getVerdict(t, ExpectFailure, testCase.assert); verdict != testCase.expectedVerdict {
			t.Errorf("%s: ExpectFailure %s, expected %s", name, verdict, testCase.expectedVerdict)
		}
		if verdict := getVerdict(t, AllowFailure, testCase.assert); verdict != testCase.allowedVerdict {
			t.Errorf("%s: AllowFailure %s, expected %s", name, verdict, testCase.allowedVerdict)
		}
	}
}

// assertFatally panics if Fatalf returns.
func assertFatally(t testing.TB) {
	stop := t.Fatalf
	stop("got %d", 1)
	panic("Fatalf returned")
}
