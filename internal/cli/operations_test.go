package cli_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/node/nodetest"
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

func TestAPIVariableMayBeAURL(t *testing.T) {
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	for value, expected := range map[string]string{"http://127.0.0.1:4999": "127.0.0.1:4999", "http://[::1]:4999/": "[::1]:4999", "localhost:1": "localhost:1"} {
		t.Setenv("WAYFERN_API", value)
		expectRun(t, 0, "api = '"+expected+"'", "config", "--data-dir", directory)
	}
	t.Setenv("WAYFERN_API", "https://gateway.test/wayfern")
	expectRun(t, cli.ExitUsage, "WAYFERN_API", "config", "--data-dir", directory)
}
