package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func writeList(t *testing.T, lines ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "list.txt")
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return path
}

func TestFindFromFileAndVerifyAcrossCrashes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --hold")
	providers, readers := network.getClientPairs()
	provider, stored, absent := providers[0], newCIDs(500), newCIDs(100)
	provideCIDs(t, provider, stored...)
	var expected []string
	for _, id := range stored {
		expected = append(expected, fmt.Sprintf("%s found %s", id, provider.PeerID))
	}
	for _, id := range absent {
		expected = append(expected, id+" not_found")
	}
	slices.Sort(expected)
	expectOutcomes := func(exitCode int, message string, lines ...string) {
		t.Helper()
		for _, reader := range readers {
			result := runCommand(t, reader.Version, "find", "--api", reader.API, "--from-file", writeList(t, lines...))
			if checkExit(t, result, exitCode, message); !slices.Equal(slices.Sorted(strings.SplitSeq(strings.TrimSpace(result.Stdout), "\n")), expected) {
				t.Errorf("expected one right line for each id: %v", result)
			}
		}
	}
	verify := func(exitCode int, output string, arguments ...string) {
		t.Helper()
		result := runCommand(t, provider.Version, append([]string{"provide", "verify", "--api", provider.API}, arguments...)...)
		if checkExit(t, result, exitCode, ""); !strings.Contains(result.Stdout+result.Stderr, output) {
			t.Errorf("expected %q: %v", output, result)
		}
	}
	expectOutcomes(3, "found 500, not found 100, unavailable 0, invalid 0", slices.Concat(stored, absent)...)
	verify(0, "keyspace v1: held 500, thin 0, missing 0, unknown 0", "--sample", "100%")
	verify(2, "expected a percentage", "--sample", "150%")

	servers := network.getPeers(roleServer)
	network.killPeers(servers[0], provider)
	network.runDevnet("start", provider.Name)
	expectOutcomes(2, "line 501: invalid CID", slices.Concat(stored, []string{"nonsense"}, absent)...)
	network.waitUntilStable()
	verify(0, "held 500,", "--sample", "100%")

	network.sendSignal(syscall.SIGSTOP, servers[1:6]...)
	verify(4, "unknown in v1: 2 holders")
	checkExit(t, runCommand(t, readers[0].Version, "find", "--api", readers[0].API, "--timeout", "1s", "--from-file", writeList(t, absent...)), 4, "not found 0, unavailable 100")
	network.sendSignal(syscall.SIGCONT, servers[1:6]...)
}
