package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/httpapi"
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
