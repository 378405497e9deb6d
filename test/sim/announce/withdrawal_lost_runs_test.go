package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// storeOnlyInV2 returns ids of the new client whose claims no server of v1 can name.
func storeOnlyInV2(n *simtest.Network) [][]byte {
	n.T.Helper()
	contents := n.Store(n.NewClient, 2)
	n.Run(time.Minute)
	expectCopiesIn(n, simtest.NewVersion, contents[0])
	n.WithdrawAtExpiry(n.NewClient, contents)
	n.Run(10 * time.Second)
	for _, server := range n.GetServers() {
		if err := server.Disk.Stores[simtest.OldVersion].Delete(keyspace.FullSet()); err != nil {
			n.T.Fatal(err)
		}
	}
	return contents
}

// withdrawDuringSplit restarts the new client as version, and provides and withdraws contents while servers are cut off.
func withdrawDuringSplit(n *simtest.Network, version keyspace.Version, servers []*simulation.Node, contents [][]byte) {
	n.T.Helper()
	provider := n.NewClient
	n.Partition(servers)
	n.Run(20 * time.Second)
	provider.Version = version
	provider.Start()
	n.Run(20 * time.Second)
	provideAgain(n, provider, contents)
	n.Withdraw(provider, contents)
	n.Run(time.Minute)
	n.Heal()
	n.Run(time.Minute)
	waitUntilWithdrawn(n, provider)
	n.Run(2 * n.Config.RepairInterval)
}

// The snapshot is from before the upgrade, so nothing in it names v2 or shows the restore.
func TestWithdrawalAfterAnUndetectedRestoreHidesAClaimThatOnlyV2Has(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseLifetime(4*time.Minute, time.Minute))
	provider := n.NewClient
	provider.Crash()
	provider.WipeDisk()
	restartAs(provider, simtest.OldVersion)
	n.Store(provider, 1)
	n.Run(n.Config.RecordLifetime + time.Minute)
	snapshot := provider.Disk.Clone()
	restartAs(provider, simtest.NewVersion)
	contents := storeOnlyInV2(n)
	provider.Version = simtest.OldVersion
	restoreCatalog(provider, snapshot)
	provideAgain(n, provider, contents)
	withdrawAndWait(n, provider, contents)
	expectNoLiveCopy(n, contents)
}

func TestWithdrawalHidesAClaimOfALostCatalogAfterAnOutageOfV2(t *testing.T) {
	for name, version := range map[string]keyspace.Version{"old": simtest.OldVersion, "new": simtest.NewVersion} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 30, 4, simtest.UseProductionLifetime)
			contents := storeOnlyInV2(n)
			n.NewClient.Crash()
			n.NewClient.WipeDisk()
			withdrawDuringSplit(n, version, listUpgradedServers(n), contents)
			expectNoLiveCopy(n, contents)
		})
	}
}

// The view of v2 has two members, which are too few for a conversion.
func TestWithdrawalHidesAnEarlierClaimAfterV2WasTooSmall(t *testing.T) {
	for name, isWiped := range map[string]bool{"kept catalog": false, "lost catalog": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 30, 4, simtest.UseProductionLifetime)
			contents := storeOnlyInV2(n)
			if n.NewClient.Crash(); isWiped {
				n.NewClient.WipeDisk()
			}
			withdrawDuringSplit(n, simtest.OldVersion, listUpgradedServers(n)[:2], contents)
			expectNoLiveCopy(n, contents)
		})
	}
}

func TestOldProviderDoesNotAwaitAV2ThatNeverHadEnoughBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 2, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 3)
	withdrawAndWait(n, n.OldClient, contents)
	expectNoLiveCopy(n, contents)
}

func TestWithdrawalsNeedNoCoordinatorOnceV2IsKnownToBeEmpty(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 2)
	withdrawAndWait(n, n.OldClient, contents[:1])
	simtest.InterceptRequests(n.GetRunning(config.RoleCoordinator), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isGetSeeds := request.(*wire.GetSeeds)
		return isGetSeeds
	})
	withdrawAndWait(n, n.OldClient, contents[1:])
	expectNoLiveCopy(n, contents)
}
