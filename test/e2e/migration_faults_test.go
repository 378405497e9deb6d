package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/migration"
)

func TestMigrationStepsDuringFaults(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --clients 5 --upgraded 1 --upgraded-clients 0.8 --hold --record-lifetime 1h")
	w := startWorkload(network, provideRecords(t, 5, network.getPeers(roleClient)...)...)
	w.observePhase(migration.ServeBoth)

	w.withFault(func() { stepForwardDuringSplit(w) })
	w.observePhase(migration.NewOnly)

	w.withChurn(func() {
		w.withFault(func() {
			leader := stepBackAndKillLeader(network)
			w.observePhase(migration.PreferNew)
			network.runDevnet("start", leader.Name)
		})
		w.withFault(func() {
			leader := stepBackAndKillLeader(network)
			raftDirectory := filepath.Join(leader.DataDirectory, "raft")
			_, err := os.Stat(raftDirectory)
			requireNoError(t, errors.Join(err, os.RemoveAll(raftDirectory)))
			network.runDevnet("start", leader.Name)
			w.observePhase(migration.ServeBoth)
		})
		network.runOperatorCommand("migration", "resume")
		w.observePhase(migration.PreferNew)
	})
	w.requirePhases(migration.ServeBoth, migration.PreferNew, migration.NewOnly, migration.PreferNew, migration.ServeBoth, migration.PreferNew)

	w.withFault(func() { stopAllCoordinators(w) })
	w.requireAllFound(network.getPeers(roleClient)[3:]...)
}

// stepForwardDuringSplit takes a network from serve-both to a held new-only
// without a quarter of its servers, its leader, a new client and its old client.
// Those then run alone with the policy of serve-both, before the split heals.
func stepForwardDuringSplit(w *workload) {
	peers := w.getStatus().Peers
	servers, clients := peers.WithRole(roleServer), peers.WithRole(roleClient)
	minority := slices.Concat(servers[18:], clients[3:], devnet.Peers{getLeader(w.testNetwork)})
	majority := peers.Filter(func(peer devnet.Peer) bool { return !slices.Contains(minority, peer) })
	operatorKey := w.getStatus().OperatorKey

	w.sendSignal(syscall.SIGSTOP, minority...)
	w.waitForReading("the paused servers to be suspected", func(r phaseReading) bool { return r.IsReadingValid && r.UnknownServerCount >= 6 })
	checkExit(w.t, runSignedCommand(w.t, servers[0], operatorKey, "migration", "resume"), 0, "")
	// New-only follows when the missing peers no longer count, after the write grace.
	w.waitForStep(migration.NewOnly)
	checkExit(w.t, runSignedCommand(w.t, servers[0], operatorKey, "migration", "hold"), 0, "")
	w.waitForAnswers(minAnswerCount, clients[:3]...)
	w.requireAllFound(clients[0])

	w.sendSignal(syscall.SIGSTOP, majority...)
	w.sendSignal(syscall.SIGCONT, minority...)
	w.waitForAnswers(4, clients[3:]...) // Most of these take faultTimeout.
	w.sendSignal(syscall.SIGCONT, majority...)
}

// stepBackAndKillLeader crashes the leading coordinator before the step is installed.
func stepBackAndKillLeader(network *testNetwork) devnet.Peer {
	network.t.Helper()
	leader := getLeader(network)
	network.runOperatorCommand("migration", "step-back")
	network.killPeers(leader)
	return leader
}

// stopAllCoordinators checks that a network in prefer-new, with 24 upgraded
// servers, serves, repairs and keeps its phase while no coordinator runs.
func stopAllCoordinators(w *workload) {
	t := w.t
	servers, clients, coordinators := w.getPeers(roleServer), w.getPeers(roleClient), w.getPeers(roleCoordinator)
	w.killPeers(coordinators...)
	waitUntil(t, func() error {
		if getPeerStatus(t, servers[0]).Keyspaces[0].IsLeased {
			return fmt.Errorf("%s still has a lease", servers[0].Name)
		}
		return nil
	})
	w.waitForAnswers(2, clients...)

	// Without providers, only repair can give each of the 20 remaining servers every record.
	remaining, crashed := servers[:20], servers[20:]
	w.changePeers("stop", clients...)
	if checkEqualEntryCounts(t, remaining) == nil {
		t.Fatal("the servers have equal entry counts before the crash, so equal counts cannot show a repair")
	}
	w.killPeers(crashed...)
	waitUntil(t, func() error { return checkEqualEntryCounts(t, remaining) })

	w.changePeers("start", clients...)
	w.requireAllFound(clients[0], clients[4])
	for _, peer := range slices.Concat(remaining, clients) {
		if policy := getPeerStatus(t, peer).Policy; policy.Extension != devnet.PhasePreferNew {
			t.Errorf("%s has the policy %+v, expected that of %s", peer.Name, policy, devnet.PhasePreferNew)
		}
	}
	w.runDevnet("start", slices.Concat(coordinators, crashed).Names()...)
	w.waitForStep(migration.PreferNew)
}

// checkEqualEntryCounts returns nil if in each keyspace all servers have as many entries.
func checkEqualEntryCounts(t *testing.T, servers devnet.Peers) error {
	t.Helper()
	for version := oldVersion; version <= newVersion; version++ {
		var entryCounts []int
		for _, server := range servers {
			entryCounts = append(entryCounts, countEntries(t, version, server))
		}
		if slices.Min(entryCounts) != slices.Max(entryCounts) {
			return fmt.Errorf("the entry counts in v%d are %v, expected equal counts", version, entryCounts)
		}
	}
	return nil
}

// getLeader returns the leading coordinator. No coordinator may be stopped or paused.
func getLeader(network *testNetwork) (leader devnet.Peer) {
	network.t.Helper()
	waitUntil(network.t, func() error {
		leaders := network.getPeers(roleCoordinator).Filter(func(peer devnet.Peer) bool { return getPeerStatus(network.t, peer).IsLeader })
		if len(leaders) != 1 {
			return errors.New("the coordinators do not have exactly one leader")
		}
		leader = leaders[0]
		return nil
	})
	return leader
}
