package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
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

// A record can be on only the suspect and the two wiped disks unless those have spread their records since its loss.
func TestWipedDisksWithRefusedSpreadsHoldKeysWithAnEarlierSuspect(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 20, 3*time.Second)
	interceptRequests(n.getServers()[3:5], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isSpread := request.(*wire.Spread)
		return isSpread // no reply
	})
	n.wipeTwoDisksAfterACrash()
	n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.Unavailable)
}

// The disks have spread their records for the first suspect, but not for the third holder.
func TestSpreadForOneSuspectReleasesNoHoldOfAnother(t *testing.T) {
	n := newNetwork(t, 16, 0, disableTimedRepair)
	servers, lease, content := n.getServers(), n.Config.MembershipLease, n.newContents(1)[0]
	crash(servers[13:]...)
	n.Run(3 * lease)
	start(servers[14:]...)
	n.Run(6 * lease)
	holders := servers[10:13]
	n.Partition(holders)
	n.plantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.Run(3 * lease)
	restartWiped(holders[:2]...)
	crash(holders[2]) // or it would repair the others
	n.Heal()
	n.expectNeverMissing(content, 10*lease)
}
