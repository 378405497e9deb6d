package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestGroupCommandsSayWhyAnIDStaysProvided(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	client := startProcess(t, directory, "--role=client")
	client.waitUntilReady(t)
	api, shared, ungrouped, own := "--api="+client.apiURL, cidV0, otherCID, nodetest.NewCID("own").String()
	expectRun(t, 0, "", "provide", api, "--timeout=5m", ungrouped)
	expectRun(t, 0, "", "provide", api, "--timeout=5m", "--group=first", shared)
	provideSecond := func() { expectRun(t, 0, "", "provide", api, "--timeout=5m", "--group=second", shared, ungrouped, own) }
	provideSecond()
	expectRun(t, 0, `{"withdrawn":1,"kept":1,"not_provided":1,"invalid":0}`, "unprovide", api, "--group=second", "--json", shared, shared, own, nodetest.NewCID("absent").String())
	provideSecond()
	expectRun(t, 0, "withdrawn 1, kept for other groups 1, kept without a group 1", "unprovide", api, "--group=second")
	expectRun(t, cli.ExitNotFound, `no group "second"`, "provide", "list", api, "--group=second")
	expectRun(t, 0, "bafkrei", "provide", "list", api, "--group=first")
	expectRun(t, 0, "1 first\n", "provide", "groups", api)
}

func TestListOfLookupsMarksAPartialResult(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, `{"cid":"a","outcome":"found","partial":true}`+"\n"+`{"cid":"b","outcome":"found"}`+"\n"+`{"is_final":true}`+"\n")
	}))
	defer server.Close()
	result := runWithInput(t.Context(), strings.NewReader(cidV0), "find", "--api="+server.URL, "--from-file=-")
	if result.stdout != "a found partial\nb found\n" || !strings.Contains(result.stderr, "1 of the CIDs may be partial") {
		t.Errorf("find = %+v, expected a mark on the first line, and a warning", result)
	}
}
