package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func expectHoldUntilHeal(n *simtest.Network, content []byte) {
	n.T.Helper()
	expectNeverMissing(n, content, 4*n.Config.MembershipLease)
	n.Heal()
	n.Run(4 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
}

// newSplittableRegion cuts off the 3 holders of a record. Joins near its key leave foreignCount of them in the sibling region.
func newSplittableRegion(t *testing.T, foreignCount int) (*simtest.Network, []byte, []*simulation.Node) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
	content := n.NewContents(1)[0]
	position := simulation.GetScheme(simtest.OldVersion).Locate(content)
	n.FillPrefix(keyspace.NewPrefix(position, 1), 17)
	n.FillPrefix(keyspace.NewPrefix(position.FlipBit(0), 1), 24)
	n.WaitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	holders := n.GetReplicas(simtest.OldVersion, content)[14+foreignCount:][:3]
	n.Plant(content, holders)
	n.Partition(holders)
	return n, content, holders
}

func TestWipedHolderCountsInAHoldAfterARegionSplit(t *testing.T) {
	for name, test := range map[string]struct{ foreignCount, wipedIndex int }{
		"all in the sibling region":            {3, 2},
		"the wiped disk in the sibling region": {1, 2},
		"the suspects in the sibling region":   {2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, content, holders := newSplittableRegion(t, test.foreignCount)
			position := simulation.GetScheme(simtest.OldVersion).Locate(content)
			joiner := n.FillPrefix(keyspace.NewPrefix(position, 1), 23-test.foreignCount)
			n.Run(n.Config.RenewInterval)
			waitForMemberCount(n, joiner, 23-test.foreignCount)
			simtest.RestartWiped(holders[test.wipedIndex])
			n.Partition(slices.Delete(holders, test.wipedIndex, test.wipedIndex+1))
			expectHoldUntilHeal(n, content)
		})
	}
}

func cutTwoHoldersAndWipeThird(n *simtest.Network) ([]byte, *simulation.Node) {
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Plant(content, holders)
	n.Partition(holders[1:])
	simtest.RestartWiped(holders[0])
	return content, holders[0]
}

// delayExpiries lasts over an expiry window. Each election restarts the leases.
func delayExpiries(n *simtest.Network) {
	for range 4 {
		n.Run(n.Config.MembershipLease * 4 / 5)
		simtest.Crash(n.Coordinators...)
		simtest.Start(n.Coordinators...)
	}
}

func TestWipedHolderCountsInAHoldAfterALateRemoval(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content, _ := cutTwoHoldersAndWipeThird(n)
	delayExpiries(n)
	expectHoldUntilHeal(n, content)
}

func TestReportedWipeMakesNoSuspectAfterAnElection(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 24, 3*time.Second)
	servers := n.GetServers()
	simtest.RestartWiped(servers[0])
	n.Run(4 * n.Config.MembershipLease)
	simtest.Crash(servers[1:3]...)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(4 * n.Config.MembershipLease)
	waitForMemberCount(n, servers[3], 22)
	expectSuspectsInView(n, servers[3], 0)
}

// newHoldOfWipedHolder returns a record on two suspects, and the 3 replicas that have replaced its holders.
func newHoldOfWipedHolder(t *testing.T) (n *simtest.Network, content []byte, successors []*simulation.Node) {
	n = simtest.NewNetwork(t, 28, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.NewContents(1)[0]
	closest := n.GetClosest(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content))
	n.Plant(content, closest[:3])
	n.Partition(closest[1:3])
	simtest.RestartWiped(closest[0])
	expectNeverMissing(n, content, 4*n.Config.MembershipLease)
	return n, content, slices.Concat(closest[:1], closest[keyspace.ReplicaCount:][:2])
}

func TestHoldOfAWipedHolderOutlastsStopsOfAllSuccessors(t *testing.T) {
	for name, batchSize := range map[string]int{"one at a time": 1, "together": 3} {
		t.Run(name, func(t *testing.T) {
			n, content, successors := newHoldOfWipedHolder(t)
			for batch := range slices.Chunk(successors, batchSize) {
				n.Stop(batch...)
				expectNeverMissing(n, content, n.Config.RenewInterval)
			}
			expectHoldUntilHeal(n, content)
		})
	}
}

func TestHoldOutlastsAnInterruptedStopOfTheWipedHolder(t *testing.T) {
	n, content, successors := newHoldOfWipedHolder(t)
	simtest.Crash(n.GetHolders(simtest.OldVersion, content)...) // CutFromPeers ends the partition
	n.CutFromPeers(successors[0])
	successors[0].Stop(func(error) {})
	waitForMemberCount(n, successors[1], 25)
	simtest.Crash(successors[0])
	expectNeverMissing(n, content, n.Config.MembershipLease)
}

func TestHoldOfAWipedHolderOutlastsCrashesOfAllSuccessors(t *testing.T) {
	n, content, successors := newHoldOfWipedHolder(t)
	n.Stop(successors[0])
	for _, successor := range n.GetClosest(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content))[keyspace.ReplicaCount-1:][:3] {
		simtest.Crash(successor)
		n.Run(3 * n.Config.MembershipLease) // so that they are no suspected split
	}
	expectHoldUntilHeal(n, content)
}

// The joiners are far from the key, so only the first few are replicas and have the hold.
func TestHoldOfForeignSuspectsOutlastsCrashesOfAllSuccessors(t *testing.T) {
	n, content, _ := newSplittableRegion(t, 3)
	position := simulation.GetScheme(simtest.OldVersion).Locate(content)
	firstIndex := len(n.Peers)
	for _, joinCount := range []int{3, 9} {
		for range joinCount {
			n.AddServerUnder(keyspace.NewPrefix(position.FlipBit(1).FlipBit(2).FlipBit(3).FlipBit(4).FlipBit(5), 6))
		}
		expectNeverMissing(n, content, 3*n.Config.MembershipLease)
	}
	n.Stop(n.Peers[firstIndex:][:3]...) // they were listed with the holders, so a crash would make them suspects
	expectNeverMissing(n, content, n.Config.MembershipLease)
	for _, server := range n.GetReplicas(simtest.OldVersion, content) {
		if server.Peer.GetHolder(simtest.OldVersion).Member.GetHeldKeys().Contains(position) {
			simtest.Crash(server)
			n.Run(3 * n.Config.MembershipLease)
		}
	}
	expectHoldUntilHeal(n, content)
}

func TestWipedHolderCountsInAHoldAfterItsDeparture(t *testing.T) {
	for name, serverCount := range map[string]int{"no successors": 12, "successors": 24} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content, wiped := cutTwoHoldersAndWipeThird(n)
			n.Run(n.Config.RenewInterval)
			n.Stop(wiped)
			expectHoldUntilHeal(n, content)
		})
	}
}

// The first holder's expiry is renewed during the elections, because the others cannot spread their records.
func TestWipedHolderCountsWithARenewedPendingLoss(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Plant(content, holders)
	n.CutFromPeers(holders...)
	simtest.Crash(holders[0])
	n.Run(n.Config.MembershipLease * 3 / 2)
	n.Partition(holders[1:2])
	simtest.RestartWiped(holders[2])
	delayExpiries(n)
	expectNeverMissing(n, content, 4*n.Config.MembershipLease)
}
