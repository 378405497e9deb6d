package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestRefusalAtTheRequestLimitIsUnavailable(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(w, `{"error":"retry later"}`)
	}))
	defer server.Close()
	expectRun(t, cli.ExitUnavailable, `"outcome":"unavailable"`, "find", "--api="+server.URL, "--json", cidV0)
}

func TestIDsThatWereNotSavedAreNotCountedAsUnconfirmed(t *testing.T) {
	t.Parallel()
	api := startMockAPI(t, func(r *http.Request) any {
		_, _ = io.Copy(io.Discard, r.Body)
		return httpapi.ProvideProgress{IsFinal: true, Accepted: 1, Unconfirmed: 1, Error: "the disk is full"}
	})
	expectRun(t, cli.ExitUnavailable, "stored 0, unconfirmed 1, invalid 0\nunsaved 1", "provide", api, cidV0, otherCID)
}

func TestEmptyListBesideAnotherWithdrawsNothing(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	client := startProcess(t, directory, "--role=client")
	client.waitUntilReady(t)
	api := "--api=" + client.apiURL
	expectRun(t, cli.ExitSuccess, "stored 1", "provide", api, "--timeout=5m", cidV0)
	expectRun(t, cli.ExitUsage, "nothing was withdrawn", "provide", api, "--replace", "--from-file", writeFile(t, ""), "--from-file", writeFile(t, otherCID))
	if listed := strings.Fields(expectRun(t, cli.ExitSuccess, "", "provide", "list", api)); len(listed) != 2 {
		t.Errorf("the catalog lists %q, expected the earlier id and the added one", listed)
	}
}

func TestReplacementReportsAPeerErrorThatPrecedesTheEndOfItsList(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		_ = controller.EnableFullDuplex()
		_, _ = io.WriteString(w, `{"is_final":true,"error":"the disk is full"}`+"\n")
		_ = controller.Flush()
		_, _ = io.Copy(io.Discard, r.Body)
	}))
	defer server.Close()
	list := writeFile(t, strings.Repeat(cidV0+"\n", 500_000))
	expectRun(t, cli.ExitUnavailable, "the disk is full", "provide", "--api="+server.URL, "--replace", "--from-file", list)
}

func TestPinsThatAShellJoinedOnOneLineWithdrawNothing(t *testing.T) {
	t.Parallel()
	api := startMockAPI(t, func(*http.Request) any {
		return httpapi.ProvideProgress{IsFinal: true, Accepted: 1, Stored: 1, Withdrawn: 1}
	})
	for _, pinName := range []string{"", "#1 "} {
		list := writeFile(t, cidV0+" recursive "+pinName+otherCID+" indirect\n")
		expectRun(t, cli.ExitUsage, "more than one pin", "provide", api, "--replace", "--from-file", list)
	}
}

func TestLargestTimeoutDoesNotExpireAtOnce(t *testing.T) {
	t.Parallel()
	api := startMockAPI(t, func(*http.Request) any { return httpapi.FindResponse{Outcome: "not_found"} })
	expectRun(t, cli.ExitNotFound, "", "find", api, "--timeout=2562047h47m16s", cidV0)
}

func TestChangeThatIsNotInForceIsNotReportedAsCommitted(t *testing.T) {
	directory := t.TempDir()
	expectRun(t, 0, "", "init", "--role", "client", "--data-dir", directory)
	var isSubmitted atomic.Bool
	api := startMockAPI(t, func(request *http.Request) any {
		if isSubmitted.Swap(request.Method == http.MethodPost) {
			return "no configuration" // ends the wait for the revision
		}
		return struct{}{}
	})
	result := runWithInput(t.Context(), strings.NewReader(""), "network", "set", "dwell=1h", api, "--operator-key", filepath.Join(directory, "identity.key"))
	if result.exitCode == 0 || strings.Contains(result.stderr, "is committed") || !strings.Contains(result.stderr, "lapses") {
		t.Errorf("the result is %+v, expected an error that names the lapse", result)
	}
}
