package simulation_test

import (
	"strconv"
	"testing"

	"github.com/wayfern/wayfern/lab/simulation"
)

func TestServerUpgradedAfterARollbackBecomesReady(t *testing.T) {
	for _, downgradedCount := range []int{4, 9} {
		t.Run(strconv.Itoa(downgradedCount), func(t *testing.T) {
			n := newNetwork(t, 12, 9)
			contents := n.store(n.newClient, 20)
			servers := n.getServers()
			for _, server := range servers[:downgradedCount] {
				n.runAll([]*simulation.Node{server}, (*simulation.Node).Downgrade)
				n.waitUntilReady()
			}
			servers[11].Upgrade()
			n.waitUntilReady()
			n.expectFound(contents, n.newClient)
		})
	}
}

func TestServerThatCrashedDuringARollbackBecomesReady(t *testing.T) {
	n := newNetwork(t, 12, 8)
	contents := n.store(n.newClient, 20)
	servers := n.getServers()[:3]
	crash(servers...)
	n.Run(3 * n.Config.MembershipLease)
	servers[0].Version, servers[1].Version = oldVersion, oldVersion
	start(servers...)
	n.Run(n.Config.WriteGrace)
	n.waitUntilReady()
	n.expectFound(contents, n.newClient)
}
