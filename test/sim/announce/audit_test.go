package announce_test

import (
	"maps"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

type stateCounts = map[announce.HolderState]int

func expectAudit(n *simtest.Network, provider *simulation.Node, version keyspace.Version, expected stateCounts) {
	n.T.Helper()
	counts := stateCounts{}
	err := simulation.Await(n.Cluster, func(done func(error)) {
		provider.Peer.GetProvider().Audit(version, 0, announce.AuditOptions{IsSampled: func(uint64) bool { return true }}, func(page announce.AuditPage, err error) {
			for _, id := range page.IDs {
				counts[id.State]++
			}
			done(err)
		})
	})
	if err != nil || !maps.Equal(counts, expected) {
		n.T.Errorf("the audit of %s in v%d = %v, %v, expected %v", provider.Name, version, counts, err, expected)
	}
}

func TestAuditTellsMissingFromThinAndUnknown(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair, simtest.UseProductionLifetime)
	contents, servers := n.Store(n.OldClient, 10), n.GetServers()
	n.Run(time.Second)
	expectAudit(n, n.OldClient, simtest.OldVersion, stateCounts{announce.Held: 10})
	deleteRecords := func(content []byte, holders []*simulation.Node) {
		keys := keyspace.NewPrefix(simulation.GetScheme(simtest.OldVersion).Locate(content), keyspace.BitCount).Set()
		for _, holder := range holders {
			if err := holder.Peer.GetHolder(simtest.OldVersion).Records.Delete(keys); err != nil {
				t.Fatal(err)
			}
		}
	}
	deleteRecords(contents[0], servers)
	n.Plant(contents[0], servers) // another provider's record does not count
	deleteRecords(contents[1], servers[:10])
	deleteRecords(contents[2], servers[:9])
	expectAudit(n, n.OldClient, simtest.OldVersion, stateCounts{announce.Held: 8, announce.Thin: 1, announce.Missing: 1})
	simtest.DelayRequests(servers[17:], n.OldClient, time.Hour)
	expectAudit(n, n.OldClient, simtest.OldVersion, stateCounts{announce.Held: 7, announce.Thin: 2, announce.Unknown: 1})
}

func TestAuditKeepsItsMinimumWhenTheNetworkShrinks(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Store(n.OldClient, 5)
	n.Run(time.Second)
	for range 6 {
		simtest.Crash(n.SelectServers(1)...)
		n.Run(5 * n.Config.MembershipLease)
	}
	expectAudit(n, n.OldClient, simtest.OldVersion, stateCounts{announce.Thin: 5})
}

func TestAuditOfAnOldProviderCoversV2AndShowsV1NothingInNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	n.Store(n.OldClient, 5)
	expectAudit(n, n.OldClient, simtest.NewVersion, stateCounts{announce.Held: 5})
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isAudit := message.(*wire.Audit); isAudit {
			t.Error("the provider sent positions to v1")
		}
	}
	expectAudit(n, n.OldClient, simtest.OldVersion, stateCounts{announce.Unknown: 5})
}
