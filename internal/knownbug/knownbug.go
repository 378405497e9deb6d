// Package knownbug marks the assertions of a test as expected to fail while a
// bug is open. Bug numbers are those of the files journal/bug-N-name.md.
//
// Set-up stays outside the marked function and uses the test's own t, so a
// set-up error still fails the test:
//
//	cluster := startCluster(t)
//	knownbug.ExpectFailure(t, 31, func(t testing.TB) {
//		requireFound(t, cluster)
//	})
package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// ExpectFailure runs the assertions of a deterministic test. It skips the rest
// of the test if they fail, and fails the test if they pass, so that the marker
// is removed together with the bug.
func ExpectFailure(t testing.TB, bugNumber int, assert func(t testing.TB)) {
	t.Helper()
	AllowFailure(t, bugNumber, assert)
	t.Fatalf("the assertions of known bug %d passed: remove the marker and its line under \"Known issues\" in README.md", bugNumber)
}

// AllowFailure is ExpectFailure for a bug that depends on real time or on
// scheduling: assertions that pass do not fail the test.
func AllowFailure(t testing.TB, bugNumber int, assert func(t testing.TB)) {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	recorder.runAssertions(assert)
	if recorder.Failed() {
		t.Skipf("expected failure of known bug %d: %s", bugNumber, strings.Join(recorder.messages, "; "))
	}
}

// failureRecorder collects failures instead of reporting them. Only the
// goroutine that runs the assertions may use it.
type failureRecorder struct {
	testing.TB
	messages []string
}

// fatalFailure is the panic value with which FailNow ends the assertions.
type fatalFailure struct{}

func (r *failureRecorder) runAssertions(assert func(t testing.TB)) {
	defer func() {
		if value := recover(); value != nil && value != (fatalFailure{}) {
			panic(value)
		}
	}()
	assert(r)
}

func (r *failureRecorder) Failed() bool { return len(r.messages) > 0 }

func (r *failureRecorder) Fail() { r.Error("no message") }

func (r *failureRecorder) FailNow() { r.Fatal("no message") }

func (r *failureRecorder) Error(arguments ...any) {
	r.messages = append(r.messages, fmt.Sprint(arguments...))
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	panic(fatalFailure{})
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}
