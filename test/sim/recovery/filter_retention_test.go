package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func addServers(n *simtest.Network, version keyspace.Version, count int) (added []*simulation.Node) {
	for range count {
		added = append(added, n.AddPeer(config.RoleServer, version))
	}
	return added
}

func TestFullFilterDoesNotSpreadToJoiners(t *testing.T) {
	n := newCoveredNetwork(t, 10, simtest.UseProductionLifetime)
	flooded, expiry := n.GetServers()[0], n.Config.GetIntentExpiry(n.Now())
	n.SetQuota(store.Quota{MaxIntents: 1}, flooded)
	waitForFilterCoverage(n, time.Minute, n.GetServers()...)
	mergeFilters(n, []*simulation.Node{flooded}, keyfilter.Entry{Fingerprint: 1, Expiry: expiry}, keyfilter.Entry{Fingerprint: 2, Expiry: expiry})
	if getFilter(flooded).GetFullUntil() != expiry {
		t.Fatalf("the flooded filter is full until %d, expected %d", getFilter(flooded).GetFullUntil(), expiry)
	}
	for range 10 {
		joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
		waitForFilterCoverage(n, time.Minute, joiner)
		if filter := getFilter(joiner); filter.GetFullUntil() != 0 || filter.Get(1).Expiry != 0 {
			t.Fatalf("the filter of %s is full until %d and has the entry %v of the flood, expected neither", joiner.Name, filter.GetFullUntil(), filter.Get(1))
		}
	}
}

func TestJoinerCoversItsFilterAfterALoweredLifetime(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 20, simtest.UseShortLifetime)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=10m"))
	n.Run(2 * n.Config.MembershipLease)
	content := n.Store(n.NewClient, 1)[0]
	n.MustConfigure(simtest.NewChange(t, "record_lifetime="+n.Config.RecordLifetime.String()))
	if !n.WaitUntil(20*time.Minute, func() bool { return n.GetLiveNetwork().RetainedExpiry == 0 }) {
		t.Fatal("the coordinators still retain the former lifetime")
	}
	source, joiner := n.GetServers()[0], n.AddPeer(config.RoleServer, simtest.NewVersion)
	waitUntilFiltersCover(n, joiner)
	for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
		expected := simtest.GetFilterEntry(source, version, content)
		if limit := n.Config.GetMaxDeadline(n.Now().Add(time.Minute)); expected.Expiry <= limit {
			t.Fatalf("the entry expires at %d, expected a time beyond the present retention, %d", expected.Expiry, limit)
		}
		if entry := simtest.GetFilterEntry(joiner, version, content); entry != expected {
			t.Errorf("the joiner has the entry %v in v%d, expected %v", entry, version, expected)
		}
	}
}

// waitUntilFiltersCover takes upgraded servers, and checks both keyspaces.
func waitUntilFiltersCover(n *simtest.Network, servers ...*simulation.Node) {
	n.T.Helper()
	for _, server := range servers {
		for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
			member := server.Peer.GetHolder(version).Member
			if !n.WaitUntil(30*time.Second, func() bool { return member.IsLeased() && member.GetFilterGapKeys().IsEmpty() }) {
				n.T.Fatalf("the v%d filter of %s has the gaps %v, expected none", version, server.Name, member.ListFilterGaps())
			}
		}
	}
}

func TestFiltersCoverViewsThatWereSmallBeforeTheHorizon(t *testing.T) {
	for _, start := range []struct{ serverCount, upgradedCount int }{{8, 8}, {12, 12}, {40, 2}} {
		t.Run(fmt.Sprintf("%d of %d servers upgraded", start.upgradedCount, start.serverCount), func(t *testing.T) {
			n := simtest.NewNetwork(t, start.serverCount, start.upgradedCount, simtest.UseLifetime(4*time.Minute, time.Minute))
			n.Run(n.Config.GetHorizon() * 5 / 4)
			n.RestartLeader()
			joiners := addServers(n, simtest.NewVersion, 24)
			waitUntilFiltersCover(n, joiners...)
			if limit := n.Config.GetHorizon() + n.Config.GetRetention(); n.Elapsed() >= limit {
				t.Errorf("the test took %v, expected less than the %v after which every gap ends", n.Elapsed(), limit)
			}
		})
	}
}
