package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
)

func TestMigrationRollingUpgrade(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --clients 5 --upgraded 0 --record-lifetime 1h")
	servers, clients := network.getPeers(roleServer), network.getPeers(roleClient)
	oldClient := clients[4]
	earlyRecords := provideRecords(t, 20, oldClient)
	network.runDevnet("stop", oldClient.Name)
	w := startWorkload(network, earlyRecords...)

	w.withChurn(func() {
		w.observePhase(migration.ServeBoth)
		w.changePeers("upgrade", slices.Concat(servers[:5], clients[:1])...) // v2 is too small to confirm a write.
		w.observePhase(migration.ServeBoth)
		w.changePeers("upgrade", slices.Concat(servers[5:15], clients[1:3])...)
		w.observePhase(migration.ServeBoth)
		w.changePeers("upgrade", servers[15:20]...)
		w.observePhase(migration.PreferNew)
		w.changePeers("upgrade", slices.Concat(servers[20:], clients[3:4])...)
		w.observePhase(migration.NewOnly)
	})
	newReaders := network.getPeers(roleClient).Running()
	requireFound(t, earlyRecords, newReaders[0])
	w.requireAllFound(newReaders[3])

	// The old client has seen no policy since serve-both, and only old servers answer it.
	network.runOperatorCommand("migration", "hold")
	w.changePeers("downgrade", servers[14:]...)
	w.withFault(func() {
		newServers := servers[:14]
		network.sendSignal(syscall.SIGSTOP, newServers...)
		w.changePeers("start", oldClient)
		for _, id := range []string{earlyRecords[0].cid, newCID()} {
			checkExit(t, requireOutcome(t, oldClient, id, lookup.VersionRefused).Result, 5, "upgrade")
			checkUncacheableStatus(t, oldClient, id, http.StatusUpgradeRequired)
		}
		network.sendSignal(syscall.SIGCONT, newServers...)
	})

	w.withChurn(func() {
		w.observePhase(migration.NewOnly)
		bridgedRecords := provideRecords(t, 10, oldClient)
		w.changePeers("stop", oldClient)
		requireFound(t, bridgedRecords, newReaders[:2]...)
	})
	w.requireAllFound(newReaders[0])
	w.requirePhases(migration.ServeBoth, migration.PreferNew, migration.NewOnly)
}

func TestMigrationStepsBackTwiceAndForwardAgain(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "--servers 24 --clients 5 --upgraded 1 --record-lifetime 1h")
	servers, clients := network.getPeers(roleServer), network.getPeers(roleClient)
	provider := clients[4]
	waitUntil(t, func() error { return checkOnlyNewKeyspaceIsRequired(t, provider) })
	newOnlyRecords := provideRecords(t, 20, provider)
	network.runDevnet("stop", provider.Name)
	if entryCount := countEntries(t, oldVersion, servers...); entryCount > 0 {
		t.Fatalf("v1 has %d entries, expected the records to be only in v2", entryCount)
	}
	w := startWorkload(network, newOnlyRecords...)
	requireOldReaderFindsAll := func() {
		t.Helper()
		oldReader := network.getPeer(clients[3].Name)
		requireFound(t, newOnlyRecords, oldReader)
		w.requireAllFound(oldReader)
	}

	w.withChurn(func() {
		w.observePhase(migration.NewOnly)
		w.changePeers("downgrade", slices.Concat(servers[19:], clients[3:4])...)
		w.observePhase(migration.PreferNew)
		requireOldReaderFindsAll()

		w.changePeers("downgrade", slices.Concat(servers[minServerCount:19], clients[2:3])...)
		w.observePhase(migration.ServeBoth)
		requireOldReaderFindsAll()

		lastServers := servers[:minServerCount]
		checkExit(t, network.tryDevnet("downgrade", lastServers.Names()...), 1, "strand")
		if current := network.getPeers(roleServer)[:minServerCount]; !slices.Equal(current, lastServers) {
			t.Fatalf("a refused downgrade changed %+v to %+v", lastServers, current)
		}
		w.observePhase(migration.ServeBoth)
		requireOldReaderFindsAll()

		w.changePeers("upgrade", slices.Concat(servers[minServerCount:], clients[2:4])...)
		w.observePhase(migration.NewOnly)
	})
	w.requireAllFound(clients[0], clients[3])
	w.requirePhases(migration.NewOnly, migration.PreferNew, migration.ServeBoth, migration.PreferNew, migration.NewOnly)
}

// checkOnlyNewKeyspaceIsRequired returns nil once peer has the policy of new-only, which drops v1 writes.
func checkOnlyNewKeyspaceIsRequired(t *testing.T, peer devnet.Peer) error {
	t.Helper()
	if policy := getPeerStatus(t, peer).Policy; !slices.Equal(policy.Required, []int{int(newVersion)}) || policy.Extension != migration.NewOnly.String() {
		return fmt.Errorf("%s has the policy %+v, expected new-only with only v2 required", peer.Name, policy)
	}
	return nil
}
