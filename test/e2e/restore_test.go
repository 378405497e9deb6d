package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

// runOnDirectories runs script for each peer, with its data directory as $1.
func runOnDirectories(t *testing.T, script string, peers ...devnet.Peer) {
	t.Helper()
	for _, peer := range peers {
		runTool(t, "", "sh", "-ec", script, "sh", peer.DataDirectory)
	}
}

func mentionsBackup(t *testing.T, peer devnet.Peer) bool {
	t.Helper()
	log, err := os.ReadFile(peer.LogFile)
	requireNoError(t, err)
	return strings.Contains(string(log), "copied or restored from a backup")
}

func TestServersThatAreAllRestoredFromBackupsProveNoAbsence(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	servers := network.getPeers(roleServer)
	records := provideRecords(t, 5, providers...)
	network.sendSignal(syscall.SIGSTOP, servers...)
	runOnDirectories(t, `tar -C "$1" -cf "$1.tar" store; cp -Rp "$1/store" "$1.backup"`, servers...)
	network.sendSignal(syscall.SIGCONT, servers...)
	network.waitUntilStable()
	lost := provideRecords(t, 1, providers[0])[0]

	network.sendSignal(syscall.SIGKILL, slices.Concat(providers, servers)...)
	runOnDirectories(t, `rm -r "$1/store"; tar -C "$1" -xf "$1.tar"`, servers[:6]...)
	runOnDirectories(t, `rm -r "$1/store"; cp -Rp "$1.backup" "$1/store"`, servers[6:]...)
	if result := network.tryDevnet("start", append([]string{"--ready-timeout", "10s"}, servers.Names()...)...); result.ExitCode == 0 {
		t.Error("the restored servers have become ready without a source")
	}
	waitUntil(t, func() error { return checkMemberCounts(t.Context(), slices.Concat(readers, servers)) })
	for _, server := range servers {
		if !mentionsBackup(t, server) {
			t.Errorf("%s has not reported its restore", server.Name)
		}
	}
	requireFound(t, records, readers...)
	for _, reader := range readers {
		requireNoError(t, findCID(t, reader, lost.cid, 5*shortFindTimeout).Check(lookup.Unavailable))
	}

	network.runOperatorCommand("membership", "waive", "--yes")
	for _, reader := range readers {
		waitUntil(t, func() error { return findCID(t, reader, newCID(), shortFindTimeout).Check(lookup.NotFound) })
	}
}

func TestNetworkThatIsMovedWholeResumesAfterAcceptCopy(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 12 --hold")
	providers, readers := network.getClientPairs()
	records, peers := provideRecords(t, 5, providers...), network.getStatus().Peers
	checkExit(t, runCommand(t, peers[0].Version, "accept-copy", "--data-dir", peers[0].DataDirectory), 1, "in use by another process")
	network.sendSignal(syscall.SIGKILL, peers...)
	runOnDirectories(t, `mv "$1" "$1.original"; cp -Rp "$1.original" "$1"`, peers...)
	for _, peer := range peers {
		checkExit(t, runCommand(t, peer.Version, "accept-copy", "--data-dir", peer.DataDirectory), 0, "")
	}
	network.runDevnet("up")
	requireFound(t, records, readers...)
	requireNotFound(t, newCID(), readers...)
	for _, peer := range peers {
		if mentionsBackup(t, peer) {
			t.Errorf("%s took its accepted copy for a backup", peer.Name)
		}
	}
}
