package cli_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/wayfern/wayfern/internal/cli"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestIDsBeforeAReadErrorAreProcessed(t *testing.T) {
	t.Parallel()
	directory, _ := initServer(t, nodetest.StartForTest(t).File)
	client := startProcess(t, directory, "--role=client")
	client.waitUntilReady(t)
	api := "--api=" + client.apiURL
	const idCount = 10
	list := ""
	for index := range idCount {
		list += nodetest.NewCID(fmt.Sprint(index)).String() + "\n"
	}
	runWithReadError := func(command string) (stdout string) {
		input := io.MultiReader(strings.NewReader(list), iotest.ErrReader(errors.New("bad sector")))
		result := runWithInput(t.Context(), input, command, api, "--timeout=5m", "--from-file=-")
		if result.exitCode != cli.ExitUsage || !strings.Contains(result.stderr, "bad sector") {
			t.Errorf("%s = %+v, expected exit code 2 and the read error", command, result)
		}
		return result.stdout
	}
	runWithReadError("provide")
	providedCount := len(strings.Fields(expectRun(t, 0, "", "provide", "list", api)))
	if foundCount := strings.Count(runWithReadError("find"), " found "); providedCount != idCount || foundCount != idCount {
		t.Errorf("%d ids were provided and %d found, expected %d of each", providedCount, foundCount, idCount)
	}
}
