package migration_test

import (
	"strconv"
	"testing"

	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestServerUpgradedAfterARollbackBecomesReady(t *testing.T) {
	for _, downgradedCount := range []int{4, 9} {
		t.Run(strconv.Itoa(downgradedCount), func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 9)
			contents := n.Store(n.NewClient, 20)
			servers := n.GetServers()
			for _, server := range servers[:downgradedCount] {
				n.RunAll([]*simulation.Node{server}, (*simulation.Node).Downgrade)
				n.WaitUntilReady()
			}
			servers[11].Upgrade()
			n.WaitUntilReady()
			n.ExpectFound(contents, n.NewClient)
		})
	}
}

func TestServerThatCrashedDuringARollbackBecomesReady(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 8)
	contents := n.Store(n.NewClient, 20)
	servers := n.GetServers()[:3]
	simtest.Crash(servers...)
	n.Run(3 * n.Config.MembershipLease)
	servers[0].Version, servers[1].Version = simtest.OldVersion, simtest.OldVersion
	simtest.Start(servers...)
	n.Run(n.Config.WriteGrace)
	n.WaitUntilReady()
	n.ExpectFound(contents, n.NewClient)
}
