package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
)

func TestSIGTERMLeavesTheMembershipBeforeTheProcessExits(t *testing.T) {
	t.Parallel()
	const recordCount, copyCount = 200, 20
	network := startNetwork(t, "--servers 22 --clients 1 --upgraded 0 --hold")
	servers := network.getPeers(roleServer)
	provideCIDs(t, network.getPeers(roleClient)[0], newCIDs(recordCount)...)
	waitUntilCopied := func(servers devnet.Peers) {
		waitUntil(t, func() error {
			if count := countEntries(t, oldVersion, servers...); count < recordCount*copyCount {
				return fmt.Errorf("the servers have %d entries, expected %d", count, recordCount*copyCount)
			}
			return nil
		})
	}
	waitUntilCopied(servers)

	// Exactly copyCount servers remain, so each must have every record.
	leaving, remaining := servers[:2], servers[2:]
	for _, server := range leaving {
		network.sendSignal(syscall.SIGTERM, server)
		waitUntil(t, func() error {
			log, err := os.ReadFile(server.LogFile)
			requireNoError(t, err)
			if strings.Contains(string(log), "without a complete handoff") {
				t.Fatalf("%s logged:\n%s", server.Name, log)
			}
			if !strings.Contains(string(log), "msg=stopped") {
				return fmt.Errorf("%s is still running", server.Name)
			}
			return nil
		})
	}
	// Nothing waits here: after a crash, the lease alone would last for seconds.
	requireNoError(t, checkMemberCounts(t.Context(), network.getStatus().Peers.Running()))
	waitUntilCopied(remaining)
}
