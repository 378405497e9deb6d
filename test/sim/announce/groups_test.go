package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestIDThatARestoredCatalogProvidesAgainKeepsItsGroups(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider, contents := n.OldClient, n.NewContents(5)
	addToGroup := func(name string) {
		bulk := provider.Peer.GetProvider().NewBulk(0, func(announce.Progress) {})
		bulk.Editor = provider.Peer.GetProvider().Catalog.GetGroup(name)
		n.AddToBulk(bulk, contents)
		simulation.Await(n.Cluster, func(done func(announce.Progress)) {
			bulk.Flush(func(progress announce.Progress, _ error) { done(progress) })
		})
		bulk.Close()
	}
	addToGroup("first")
	backup := takeBackup(n, provider)
	provider.Peer.Withdraw(contents, func(int, error) {})
	n.Run(5 * time.Second)
	n.ExpectNotFound(contents)
	provider.Crash()
	provider.Disk = backup
	provider.Start()
	addToGroup("second")
	n.Run(time.Minute)
	n.ExpectFound(contents, provider)
	if names, err := provider.Peer.GetProvider().Catalog.GetGroupNames(contents[:1]); err != nil || !slices.Equal(names[0], []string{"first", "second"}) {
		t.Errorf("the groups are %q with error %v, expected first and second", names, err)
	}
}
