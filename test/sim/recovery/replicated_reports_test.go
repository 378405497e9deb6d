package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func expectSuspectsInView(n *simtest.Network, server *simulation.Node, expectedCount int) {
	n.T.Helper()
	if count := len(server.Peer.GetHolder(simtest.NewVersion).Member.GetView().Suspects); count != expectedCount {
		n.T.Fatalf("the view has %d suspects at %v, expected %d", count, n.Elapsed(), expectedCount)
	}
}

// The servers of each split had reported a view without the 3, but to an earlier leader.
func TestLaterSplitsDoNotProlongAHold(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	servers, lease := n.GetServers(), n.Config.MembershipLease
	simtest.Crash(servers[:3]...)
	for range 3 {
		n.Run(n.Config.GetHorizon() / 3)
		n.Partition(farSide[:9])
		simtest.Crash(n.Coordinators...)
		simtest.Start(n.Coordinators...)
		n.Run(4 * lease)
		n.Heal()
	}
	n.Run(5 * lease)
	expectSuspectsInView(n, servers[3], 0)
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}

// Each pair had confirmed a spread for the 3 suspects, but to the leader that crashes with it.
func TestServersThatCrashWithTheLeaderJoinNoEarlierHold(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 10, 3*time.Second)
	for _, crashCount := range []int{3, 2, 2} {
		if simtest.Crash(n.GetServers()[:crashCount]...); crashCount == 2 {
			simtest.Crash(n.Coordinators...)
			simtest.Start(n.Coordinators...)
		}
		n.Run(3 * n.Config.MembershipLease)
		for range crashCount {
			n.AddPeer(config.RoleServer, simtest.NewVersion)
		}
		n.Run(6 * n.Config.MembershipLease)
		expectSuspectsInView(n, n.GetServers()[0], 3)
	}
	n.Store(n.NewClient, 1)
}

// A record can be on only the suspect and the two wiped disks unless those have spread their records since its loss.
func TestWipedDisksWithRefusedSpreadsHoldKeysWithAnEarlierSuspect(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 20, 3*time.Second)
	simtest.InterceptRequests(n.GetServers()[3:5], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isSpread := request.(*wire.Spread)
		return isSpread // no reply
	})
	wipeTwoDisksAfterACrash(n)
	n.ExpectOutcome(n.NewClient, n.NewIntendedContent(), lookup.Unavailable)
}

// The disks have spread their records for the first suspect, but not for the third holder.
func TestSpreadForOneSuspectReleasesNoHoldOfAnother(t *testing.T) {
	n := simtest.NewNetwork(t, 16, 0, simtest.DisableTimedRepair)
	servers, lease, content := n.GetServers(), n.Config.MembershipLease, n.NewContents(1)[0]
	simtest.Crash(servers[13:]...)
	n.Run(3 * lease)
	simtest.Start(servers[14:]...)
	n.Run(6 * lease)
	holders := servers[10:13]
	n.Partition(holders)
	n.PlantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.Run(3 * lease)
	simtest.RestartWiped(holders[:2]...)
	simtest.Crash(holders[2]) // or it would repair the others
	n.Heal()
	expectNeverMissing(n, content, 10*lease)
}
