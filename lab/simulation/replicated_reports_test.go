package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/simulation"
)

func (n *network) expectSuspectsInView(server *simulation.Node, expectedCount int) {
	n.t.Helper()
	if count := len(server.Peer.GetHolder(newVersion).Member.GetView().Suspects); count != expectedCount {
		n.t.Fatalf("the view has %d suspects at %v, expected %d", count, n.Elapsed(), expectedCount)
	}
}

// The servers of each split had reported a view without the 3, but to an earlier leader.
func TestLaterSplitsDoNotProlongAHold(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	servers, lease := n.getServers(), n.Config.MembershipLease
	crash(servers[:3]...)
	for range 3 {
		n.Run(n.Config.GetHorizon() / 3)
		n.Partition(farSide[:9])
		crash(n.Coordinators...)
		start(n.Coordinators...)
		n.Run(4 * lease)
		n.Heal()
	}
	n.Run(5 * lease)
	n.expectSuspectsInView(servers[3], 0)
	n.expectAbsent(n.newContents(5), n.newClient)
}

// Each pair had confirmed a spread for the 3 suspects, but to the leader that crashes with it.
func TestServersThatCrashWithTheLeaderJoinNoEarlierHold(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 10, 3*time.Second)
	for _, crashCount := range []int{3, 2, 2} {
		if crash(n.getServers()[:crashCount]...); crashCount == 2 {
			crash(n.Coordinators...)
			start(n.Coordinators...)
		}
		n.Run(3 * n.Config.MembershipLease)
		for range crashCount {
			n.AddPeer(config.RoleServer, newVersion)
		}
		n.Run(6 * n.Config.MembershipLease)
		n.expectSuspectsInView(n.getServers()[0], 3)
	}
	n.store(n.newClient, 1)
}
