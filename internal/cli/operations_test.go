package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestProvideReplaceMakesTheCatalogEqualToAList(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	server := startProcess(t, directory, "--role=client")
	server.waitUntilReady(t)
	api := "--api=" + server.apiURL
	var ids []string
	for index := range announce.MaxCallSize + 100 { // more than one part of a listing
		id, _ := cid.V1Builder{Codec: cid.Raw, MhType: 0x12}.Sum([]byte{byte(index), byte(index >> 8), byte(index >> 16)})
		ids = append(ids, id.String())
	}
	expectCatalog := func(expected []string) {
		t.Helper()
		listed := strings.Fields(expectRun(t, 0, "", "provide", "list", api))
		if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(expected))) {
			t.Fatalf("the catalog lists %d ids, expected %d", len(listed), len(expected))
		}
	}
	expectCatalog(nil)
	expectRun(t, 0, "withdrawn 0", "provide", api, "--replace", "--timeout=5m", "--from-file", writeFile(t, strings.Join(ids[1:], "\n")))
	expectCatalog(ids[1:])

	expectRun(t, cli.ExitUsage, "nothing was withdrawn", "provide", api, "--replace", "--from-file", writeFile(t, "# empty\n"))
	expectRun(t, cli.ExitUsage, "nothing was withdrawn", "provide", api, "--replace", "--from-file", writeFile(t, ids[0]+"\nError: pin ls failed\n"))
	expectCatalog(ids)

	pins := ids[0] + " recursive\n" + ids[1] + " direct my photos\n" + ids[2] + " indirect through " + ids[0] + "\n"
	expectRun(t, 0, `"stored":3,`, "provide", api, "--replace", "--json", "--from-file", writeFile(t, pins))
	expectCatalog(ids[:3])
}

func TestLargeWithdrawalFromAPipeNeedsTheFlag(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	server := startProcess(t, directory, "--role=client")
	server.waitUntilReady(t)
	api := "--api=" + server.apiURL
	var ids []string
	for index := range 34 {
		ids = append(ids, nodetest.NewCID(fmt.Sprint(index)).String())
	}
	for _, step := range []struct {
		listedCount, exitCode, providedCount int
		flag, message                        string
	}{
		{34, 0, 34, "--yes=false", ""},
		{24, cli.ExitUsage, 34, "--yes=false", "lacks 10 of the 34 provided ids"},
		{33, 0, 33, "--yes=false", ""},
		{24, 0, 24, "--yes", ""},
	} {
		reader, writer, err := os.Pipe()
		storetest.RequireNoError(t, err)
		fmt.Fprintln(writer, strings.Join(ids[:step.listedCount], " recursive\n"))
		storetest.RequireNoError(t, writer.Close())
		result := runWithInput(t.Context(), reader, "provide", api, "--replace", "--timeout=5m", "--from-file=-", step.flag)
		storetest.RequireNoError(t, reader.Close())
		providedCount := len(strings.Fields(expectRun(t, 0, "", "provide", "list", api)))
		if result.exitCode != step.exitCode || !strings.Contains(result.stderr, step.message) || providedCount != step.providedCount {
			t.Errorf("%+v: provide = %+v, and left %d ids", step, result, providedCount)
		}
	}
}

func TestAPIVariableMayBeAURL(t *testing.T) {
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	for value, expected := range map[string]string{"http://127.0.0.1:4999": "127.0.0.1:4999", "http://[::1]:4999/": "[::1]:4999", "localhost:1": "localhost:1"} {
		t.Setenv("WAYFERN_API", value)
		expectRun(t, 0, "api = '"+expected+"'", "config", "--data-dir", directory)
	}
	t.Setenv("WAYFERN_API", "https://gateway.test/wayfern")
	expectRun(t, cli.ExitUsage, "WAYFERN_API", "config", "--data-dir", directory)
}

func TestURLVariableSelectsOnlyTheTargetOfCommands(t *testing.T) {
	api := startMockAPI(t, func(*http.Request) any { return map[string]int{"pid": 4242} })
	t.Setenv("WAYFERN_API", "127.0.0.1:1")
	t.Setenv("WAYFERN_API_URL", strings.TrimPrefix(api, "--api="))
	expectRun(t, 0, "4242", "status")
	if result := runWithInput(t.Context(), nil, "config", "--data-dir", initIsolatedServer(t)); !strings.Contains(result.stdout, "api = '127.0.0.1:1'") || result.stderr != "" {
		t.Errorf("config = %+v, expected the address of WAYFERN_API and no warning", result)
	}
}

func TestOperatorCommandIsRetriedUnchanged(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	expectRun(t, 0, "", "init", "--role=operator", "--data-dir", directory)
	for _, c := range []struct {
		respond  func()
		exitCode int
		text     string
	}{
		{func() {}, 0, "committed as command 1"},
		{func() { panic(http.ErrAbortHandler) }, cli.ExitUnavailable, "command 1 may or may not be committed"},
	} {
		bodies := make(chan string, 2)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
				if bodies <- string(body); len(bodies) == 1 {
					http.Error(w, `{"error": "no coordinator could answer"}`, http.StatusServiceUnavailable)
					return
				}
				c.respond()
			}
			fmt.Fprintf(w, `{"command_sequence": %d}`, len(bodies))
		}))
		expectRun(t, c.exitCode, c.text, "migration", "hold", "--api", server.URL, "--operator-key", filepath.Join(directory, "identity.key"))
		if server.Close(); len(bodies) != 2 {
			t.Fatalf("%d commands were sent, expected 2", len(bodies))
		}
		if first, second := <-bodies, <-bodies; first != second {
			t.Errorf("the retry is %s, expected %s", second, first)
		}
	}
}

func TestProvideSaysWhenNoContentAddressIsKnown(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	for flag, isKnown := range map[string]bool{"--provider-address=": false, "--provider-address=/ip4/127.0.0.1/tcp/1": true} {
		client := startProcess(t, directory, "--role=client", flag)
		client.waitUntilReady(t)
		result := runWithInput(t.Context(), strings.NewReader(cidV0), "provide", "--api", client.apiURL, "--timeout=5m", "--from-file=-")
		if hasWarning := strings.Contains(result.stderr, "no content address is known") && strings.Contains(result.stderr, "--provider-address"); result.exitCode != 0 || hasWarning == isKnown {
			t.Errorf("with %s, provide = %+v", flag, result)
		}
		client.sendSignal(t, os.Interrupt)
		client.expectExit(t, 0)
	}
}
