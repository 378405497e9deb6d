package migration_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestMigrationForwardBackAndForward(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 5)
	earlyContents, earlyProvider := n.StoreAndExit(simtest.OldVersion, 10)
	n.MoveToNewOnly()
	lateContents, lateProvider := n.StoreAndExit(simtest.NewVersion, 10)
	bridgedContents, bridgedProvider := n.StoreAndExit(simtest.OldVersion, 10)
	if holders := n.GetHolders(simtest.OldVersion, lateContents[0]); len(holders) > 0 {
		t.Fatalf("a new-only announce reached %d holders in the old keyspace", len(holders))
	}
	check := func(readers ...*simulation.Node) {
		t.Helper()
		n.ExpectFound(earlyContents, earlyProvider, readers...)
		n.ExpectFound(lateContents, lateProvider, readers...)
		n.ExpectFound(bridgedContents, bridgedProvider, readers...)
		n.ExpectAbsent(n.NewContents(10), readers...)
	}
	check(n.NewClient)
	for _, content := range slices.Concat(earlyContents, n.NewContents(1)) {
		n.ExpectOutcome(n.OldClient, content, lookup.VersionRefused)
	}

	n.RunAll(n.GetServers()[12:], (*simulation.Node).Downgrade)
	n.WaitForPhase("prefer-new")
	check()
	n.WaitForPhase("serve-both")
	check()
	n.RunAll(n.GetServers()[8:12], (*simulation.Node).Downgrade)
	if err := simulation.Await(n.Cluster, n.GetServers()[0].Downgrade); err == nil || !strings.Contains(err.Error(), "strand") {
		t.Fatalf("expected the downgrade to be refused, got %v", err)
	}
	n.WaitUntilReady()
	check()

	n.MoveToNewOnly()
	check(n.NewClient)
}

func TestOldProviderRenewsThroughBridges(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30, simtest.UseShortLifetime)
	n.MoveToNewOnly()
	contents := n.Store(n.OldClient, 20)
	n.Run(3 * n.Config.RecordLifetime)
	n.ExpectFound(contents, n.OldClient, n.NewClient)
	n.ExpectHolders(simtest.NewVersion, contents)
	n.ExpectAbsent(n.NewContents(5), n.AddPeer(config.RoleClient, simtest.NewVersion))
}
