package migration_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestServerThatJoinsInNewOnlyLearnsNoMultihash(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseLowGates, simtest.UseProductionLifetime)
	content := n.Store(n.NewClient, 1)[0]
	n.WaitForNewOnly()
	joiner := n.AddPeer(config.RoleServer, simtest.NewVersion)
	n.WaitUntilReady()
	records := joiner.GetRecords(simtest.OldVersion, content)
	knownbug.ExpectFailure(t, 407, func(t testing.TB) {
		if len(records) > 0 {
			t.Errorf("the server has copied the multihash %x", records[0].Entry.Key)
		}
	})
}

// All simulated networks have one id, on which a catalog does not depend.
func TestCatalogFromANewOnlyNetworkRevealsNoMultihashInAnother(t *testing.T) {
	former := simtest.NewNetwork(t, 8, 8, func(p *config.Parameters) { p.StartNewOnly = true })
	contents := former.Store(former.NewClient, 20)
	former.NewClient.Crash()
	n := simtest.NewSeededNetwork(t, 2, 8, 8)
	n.NewClient.Crash()
	n.NewClient.Disk.Catalog = former.NewClient.Disk.Catalog
	n.NewClient.Start()
	n.Run(n.Config.RecordLifetime)
	n.ExpectFound(contents, n.NewClient, n.NewClient)
	revealedCount := len(contents) - n.CountLapsed(simtest.OldVersion, contents)
	knownbug.ExpectFailure(t, 413, func(t testing.TB) {
		if revealedCount > 0 {
			t.Errorf("v1 has %d of %d multihashes that the former network had hidden", revealedCount, len(contents))
		}
	})
}
