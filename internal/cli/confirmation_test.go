package cli_test

import (
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/survey"
)

// confirmingInput answers a prompt with yes, and records that.
type confirmingInput struct{ hasAnswered atomic.Bool }

func (input *confirmingInput) Read(buffer []byte) (int, error) {
	input.hasAnswered.Store(true)
	return copy(buffer, "yes\n"), io.EOF
}

func TestConfirmationCoversOnlyThePreviewedLosses(t *testing.T) {
	directory := t.TempDir()
	expectRun(t, 0, "", "init", "--role", "client", "--data-dir", directory)
	for _, test := range []struct {
		name, command string
		// laterStates has the servers' states after the answer. Before it, they are suspected and active.
		laterStates   []string
		laterCoverage survey.Health
		isRefused     bool
	}{
		{"no change", "declare-crashed", []string{"suspected", "active"}, survey.Healthy, false},
		{"the suspect returns", "declare-crashed", []string{"active", "active"}, survey.Healthy, false},
		{"a second suspect", "declare-crashed", []string{"suspected", "suspected"}, survey.Healthy, true},
		{"another suspect", "declare-crashed", []string{"active", "suspected"}, survey.Healthy, true},
		{"churn", "waive", []string{"suspected", "lost"}, survey.Degraded, false},
		{"a second suspect", "waive", []string{"suspected", "suspected"}, survey.Healthy, true},
		{"a failing range", "waive", []string{"suspected", "lost"}, survey.Failing, true},
	} {
		t.Run(test.command+" with "+test.name, func(t *testing.T) {
			t.Parallel()
			var input confirmingInput
			var isSubmitted atomic.Bool
			api := startMockAPI(t, func(request *http.Request) any {
				states, coverage := []string{"suspected", "active"}, survey.Healthy
				if input.hasAnswered.Load() {
					states, coverage = test.laterStates, test.laterCoverage
				}
				if request.URL.Path == httpapi.SurveyPath {
					return survey.Result{Keyspaces: []survey.Keyspace{{Keyspace: 1, Cells: []survey.Cell{{Prefix: "0", Coverage: coverage}}}}}
				}
				if request.Method == http.MethodPost {
					isSubmitted.Store(true)
				}
				var list httpapi.ServerList
				for index, state := range states {
					if slices.Contains(request.URL.Query()["state"], state) {
						list.Servers = append(list.Servers, httpapi.Server{ID: identity.PeerID{byte(index + 1)}, State: state})
					}
				}
				return list
			})
			result := runWithInput(t.Context(), &input, "membership", test.command, api, "--operator-key", filepath.Join(directory, "identity.key"))
			expectedCode := 0
			if test.isRefused {
				expectedCode = cli.ExitUsage
			}
			if !input.hasAnswered.Load() || result.exitCode != expectedCode || isSubmitted.Load() == test.isRefused {
				t.Errorf("the result is %+v with isSubmitted = %t, expected exit code %d", result, isSubmitted.Load(), expectedCode)
			}
		})
	}
}

func TestWaiveRepeatsItsSurveyOnlyOnceTheCachedOneHasExpired(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	expectRun(t, 0, "", "init", "--role", "client", "--data-dir", directory)
	requestTimes := make(chan time.Time, 2)
	api := startMockAPI(t, func(request *http.Request) any {
		if request.URL.Path == httpapi.SurveyPath {
			requestTimes <- time.Now()
		}
		return struct{}{}
	})
	runWithInput(t.Context(), &confirmingInput{}, "membership", "waive", api, "--operator-key", filepath.Join(directory, "identity.key"))
	close(requestTimes)
	if first, second := <-requestTimes, <-requestTimes; second.Sub(first) < survey.CacheLifetime {
		t.Errorf("the surveys were requested %v apart, expected at least %v", second.Sub(first), survey.CacheLifetime)
	}
}
