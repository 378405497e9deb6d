package coordinator

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
)

// 11 losses are churn among 60,000 servers, and 2 are churn in a region.
func TestListingQuorumIsSuspectedIfItsRegionSplitsBeforeTheRemoval(t *testing.T) {
	t.Parallel()
	m := newChurnModel(t, config.NewProductionParameters(), 0.001)
	m.run(m.leader.network.MembershipLease)
	servers := m.getBase().FindRegion(keyspace.Position{}).GetServers()
	side, prefix := slices.Concat(servers[:9], servers[len(servers)-2:]), m.getBase().GetViewID(keyspace.Position{}).Prefix
	for _, server := range side[9:] {
		m.replaceServer(slices.Index(m.running, server.GetEndpoint().ID), m.world.Elapsed())
	}
	m.run(2 * m.leader.network.RenewInterval) // the other 9 confirm a spread
	for joinCount := 0; joinCount < 2*keyspace.ReplicaCount; {
		if prefix.Child(joinCount % 2).Contains(m.addJoin().Position()) {
			joinCount++
		} else {
			m.joins = m.joins[:len(m.joins)-1]
		}
	}
	m.cutOff(side)
	if m.getBase().FindRegion(side[0].GetPosition()) == m.getBase().FindRegion(side[10].GetPosition()) {
		t.Fatal("the joins did not split the region")
	}
	if missed := slices.DeleteFunc(side, (*roster.Server).IsSuspect); len(missed) > 0 {
		t.Errorf("%d of 11 servers of one view are no suspects", len(missed))
	}
}
