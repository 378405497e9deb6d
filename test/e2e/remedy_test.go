package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
)

func TestLeaderNamesTheAffectedKeysAndTheCommandAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	records, servers := provideRecords(t, 5, providers...), network.getPeers(roleServer)
	network.sendSignal(syscall.SIGKILL, servers...)
	removeVolatileWatermarks(t, servers...)
	network.tryDevnet("start", append([]string{"--ready-timeout", "5s"}, servers[1:].Names()...)...)

	var leader devnet.Peer
	var command []string
	pattern := regexp.MustCompile("v1, 100% of the keys cannot prove absence.*`wayfern (membership waive --server " + servers[0].PeerID.String() + ")`")
	waitUntil(t, func() error {
		var warnings []string
		for _, coordinator := range network.getPeers(roleCoordinator) {
			if status := getPeerStatus(t, coordinator); status.IsLeader {
				leader, warnings = coordinator, status.Warnings
			}
		}
		if command = pattern.FindStringSubmatch(strings.Join(warnings, "")); command == nil {
			return fmt.Errorf("the leader's warnings are %q, expected %s", warnings, pattern)
		}
		return nil
	})
	const series = `wayfern_affected_keys_ratio{keyspace="1",operation="absence"}`
	if ratio := getMetric(t, leader, series); ratio != 1 {
		t.Errorf("%s is %v, expected 1", series, ratio)
	}

	waive := func(exitCode int, message string, arguments ...string) {
		t.Helper()
		common := []string{"membership", "waive", "--api", leader.API, "--operator-key", network.getStatus().OperatorKey}
		checkExit(t, runCommand(t, leader.Version, append(common, arguments...)...), exitCode, message)
	}
	waive(2, "--host", "--yes", "--host", "")
	waive(2, "--subnet", "--yes", "--subnet", "127.0.0.1")
	waive(2, "prefix", "--yes", "--host", "127.0.0.1", "--prefix", "0")
	waive(1, "matches no removed server", "--yes", "--subnet", "127.9.9.0/24", "--server", servers[1].PeerID.String())
	waive(2, "The selection has 1 suspected or lost servers", "--subnet", "127.0.0.0/8")

	network.runOperatorCommand(append(strings.Fields(command[1]), "--yes")...)
	waitUntil(t, func() error {
		if ratio := getMetric(t, leader, series); ratio != 0 {
			return fmt.Errorf("%s is %v, expected 0", series, ratio)
		}
		return nil
	})
	requireNotFound(t, newCID(), readers[0])
	requireFound(t, records, readers...)
}
