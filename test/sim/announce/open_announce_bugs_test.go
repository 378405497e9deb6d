package announce_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRecordOutlastsALongOutageOfCoordinatorsAndTenReplicas(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.ShortenRecordLifetime)
	n.Run(2 * n.Config.MembershipLease)
	content := n.Store(n.OldClient, 1)[0]
	simtest.Crash(slices.Concat(n.GetServers()[10:], n.Coordinators)...)
	n.Run(n.Config.GetHorizon() + n.Config.RecordLifetime)
	result := n.OldClient.Find(content)
	knownbug.ExpectFailure(t, 404, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}

func TestCatalogThatIsRestoredAfterALifetimeProvidesNoWithdrawnID(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	provider := n.OldClient
	contents := n.Store(provider, 1)
	n.Run(3 * n.Config.ProbeInterval)
	backup := provider.Disk.CopyFiles()
	withdrawAndWait(n, provider, contents)
	n.Run(2 * n.Config.GetHorizon())
	restoreCatalog(provider, backup)
	n.Run(n.Config.RecordLifetime)
	result := n.NewClient.Find(contents[0])
	knownbug.ExpectFailure(t, 13, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound) })
}

func TestRenewalRestoresALostRecordBesideAPlantedClaim(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseMinuteInterval, func(p *config.Parameters) { p.StartNewOnly = true })
	contents, servers := n.Store(n.NewClient, 1), n.GetServers()
	deleteEverywhere(n, simtest.NewVersion, contents...)
	n.Run(3 * n.Config.ReannounceInterval)
	n.ExpectFound(contents, n.NewClient, n.NewClient)
	planted := servers[0].GetRecords(simtest.NewVersion, contents[0])[0]
	planted.Entry.Key = slices.Clone(planted.Entry.Key)
	planted.Entry.Key[len(planted.Entry.Key)-1] ^= 1
	planted.Deadline = simtest.GetFilterEntry(servers[0], simtest.NewVersion, contents[0]).Deadline
	deleteEverywhere(n, simtest.NewVersion, contents...)
	for _, server := range servers {
		request := &wire.Store{Context: wire.Context{Keyspace: simtest.NewVersion}, Batch: record.NewBatch([]record.Record{planted})}
		if _, err := n.SendRequest(servers[0], server, request); err != nil {
			t.Fatal(err)
		}
	}
	if count := servers[0].Disk.Stores[simtest.NewVersion].GetCount(); count != 1 {
		t.Fatalf("a server has %d records, expected only the planted one", count)
	}
	n.Run(3 * n.Config.ReannounceInterval)
	result := n.NewClient.Find(contents[0])
	knownbug.ExpectFailure(t, 408, func(t testing.TB) { simtest.ExpectOutcomeOrReport(t, result, lookup.Found) })
}

// Each step crashes 3 of 12 servers, and starts 3 others.
func TestAnnounceIsStoredAfterTwoReplacementsInASmallNetwork(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	for range 2 {
		simtest.Crash(n.GetServers()[:3]...)
		for range 3 {
			n.AddPeer(config.RoleServer, simtest.OldVersion)
		}
		n.Run(2 * n.Config.WriteGrace)
	}
	results, err := n.OldClient.Provide(n.NewContents(1)...)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, 10, func(t testing.TB) {
		if !results[0].IsStored {
			t.Errorf("the announce returned %+v, expected STORED", results[0])
		}
	})
}
