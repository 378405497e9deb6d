package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/lookup"
)

// The survivor misses the joins of most servers. One lost coordinator returns empty, and the other with its disk.
func TestCoordinatorsAreRebuiltFromAStaleSurvivor(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 8 --coordinators 3 --hold")
	providers, readers := network.getClientPairs()
	coordinators, status := network.getPeers(roleCoordinator), network.getStatus()
	survivor, wiped, intact := coordinators[0], coordinators[1], coordinators[2]
	rebuild := func(exitCode int, message string, arguments ...string) {
		t.Helper()
		common := []string{"network", "rebuild", "--api", survivor.API, "--operator-key", status.OperatorKey}
		checkExit(t, runCommand(t, survivor.Version, slices.Concat(common, arguments)...), exitCode, message)
	}
	rebuild(1, "needs no rebuild", "--yes")
	network.sendSignal(syscall.SIGKILL, survivor)
	network.addPeers(roleServer, 2, 12)
	records := provideRecords(t, 5, providers...)

	network.sendSignal(syscall.SIGKILL, wiped, intact)
	requireNoError(t, os.RemoveAll(filepath.Join(wiped.DataDirectory, "raft")))
	network.tryDevnet("start", "--ready-timeout", "5s", survivor.Name)
	servers := network.getPeers(roleServer)
	waitUntil(t, func() error {
		if index := slices.IndexFunc(servers, func(server devnet.Peer) bool { return getPeerStatus(t, server).Keyspaces[0].IsLeased }); index >= 0 {
			return fmt.Errorf("%s still has a lease", servers[index].Name)
		}
		return nil
	})
	otherKey := filepath.Join(readers[0].DataDirectory, "identity.key")
	rebuild(2, "must have the form", "--yes", "nonsense")
	rebuild(1, "is not a coordinator", "--yes", readers[0].PeerID.String()+"="+readers[0].PeerID.String()+"@127.0.0.1:1")
	rebuild(1, "is not an operator", "--yes", "--operator-key", otherKey)
	rebuild(1, "only a coordinator", "--yes", "--api", readers[0].API)
	rebuild(2, "not confirmed")
	rebuild(0, "", "--yes")
	rebuild(0, "", "--yes") // no majority runs yet, so this starts another history

	network.sendSignal(syscall.SIGKILL, survivor)
	network.runDevnet("start", coordinators.Names()...)
	rebuild(1, "needs no rebuild", "--yes")
	waitUntil(t, func() error { return checkMemberCounts(t.Context(), slices.Concat(readers, servers)) })
	records = append(records, provideRecords(t, 5, providers...)...)
	requireFound(t, records, readers...)
	for _, reader := range readers {
		requireNoError(t, findCID(t, reader, newCID(), 5*shortFindTimeout).Check(lookup.Unavailable))
	}
	if reasons := strings.Join(getPeerStatus(t, servers[0]).UnreadyReasons, "; "); !strings.Contains(reasons, "membership waive") {
		t.Errorf("the unready reasons are %q, expected the remedy", reasons)
	}

	network.runOperatorCommand("membership", "waive", "--yes")
	for _, reader := range readers {
		waitUntil(t, func() error { return findCID(t, reader, newCID(), shortFindTimeout).Check(lookup.NotFound) })
	}
	network.waitUntilStable()
	requireFound(t, records, readers...)
}

func TestWaiverAfterASiteLossAndARebuildEndsItsHolds(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --clients 1 --coordinators 3 --upgraded 1 --hold")
	client, coordinators, servers := network.getPeers(roleClient)[0], network.getPeers(roleCoordinator), network.getPeers(roleServer)
	records := provideRecords(t, 5, client)
	network.sendSignal(syscall.SIGKILL, coordinators[1:]...)
	network.sendSignal(syscall.SIGKILL, servers[:3]...)
	waitUntil(t, func() error { // the command is refused until the leases have ended
		_, err := workspace.Binaries.RunChecked(newCommandContext(t), newVersion, "network", "rebuild", "--yes", "--api", coordinators[0].API, "--operator-key", network.getStatus().OperatorKey)
		return err
	})
	network.runDevnet("start", coordinators[1:].Names()...)
	waitUntil(t, func() error {
		list, err := client.NewClient().ListServers(newCommandContext(t), httpapi.ServerFilter{})
		if err == nil && (list.Counts["suspected"] != 3 || list.Counts["active"] != 9) {
			err = fmt.Errorf("the servers are %v, expected 3 suspects and 9 active ones", list.Counts)
		}
		return err
	})
	network.runOperatorCommand("membership", "waive", "--yes")
	for range 8 {
		waitUntil(t, func() error { return findCID(t, client, newCID(), shortFindTimeout).Check(lookup.NotFound) })
	}
	requireFound(t, records, client)
}
