package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

func (n *network) expectHoldUntilHeal(content []byte) {
	n.t.Helper()
	n.expectNeverMissing(content, 4*n.Config.MembershipLease)
	n.Heal()
	n.Run(4 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(20), n.oldClient)
}

// newSplittableRegion cuts off the 3 holders of a record. Joins near its key leave foreignCount of them in the sibling region.
func newSplittableRegion(t *testing.T, foreignCount int) (*network, []byte, []*simulation.Node) {
	n := newNetwork(t, 10, 0, useProductionLeases, disableTimedRepair)
	content := n.newContents(1)[0]
	position := simulation.GetScheme(oldVersion).Locate(content)
	n.fillPrefix(keyspace.NewPrefix(position, 1), 17)
	n.fillPrefix(keyspace.NewPrefix(position.FlipBit(0), 1), 24)
	n.waitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	holders := n.getReplicas(oldVersion, content)[14+foreignCount:][:3]
	n.plant(content, holders)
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
			position := simulation.GetScheme(oldVersion).Locate(content)
			joiner := n.fillPrefix(keyspace.NewPrefix(position, 1), 23-test.foreignCount)
			n.Run(n.Config.RenewInterval)
			n.waitForMemberCount(joiner, 23-test.foreignCount)
			restartWiped(holders[test.wipedIndex])
			n.Partition(slices.Delete(holders, test.wipedIndex, test.wipedIndex+1))
			n.expectHoldUntilHeal(content)
		})
	}
}

func (n *network) cutTwoHoldersAndWipeThird() ([]byte, *simulation.Node) {
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.plant(content, holders)
	n.Partition(holders[1:])
	restartWiped(holders[0])
	return content, holders[0]
}

// delayExpiries lasts over an expiry window. Each election restarts the leases.
func (n *network) delayExpiries() {
	for range 4 {
		n.Run(n.Config.MembershipLease * 4 / 5)
		crash(n.Coordinators...)
		start(n.Coordinators...)
	}
}

func TestWipedHolderCountsInAHoldAfterALateRemoval(t *testing.T) {
	n := newNetwork(t, 24, 0, useProductionLeases, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content, _ := n.cutTwoHoldersAndWipeThird()
	n.delayExpiries()
	n.expectHoldUntilHeal(content)
}

func TestReportedWipeMakesNoSuspectAfterAnElection(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 24, 3*time.Second)
	servers := n.getServers()
	restartWiped(servers[0])
	n.Run(4 * n.Config.MembershipLease)
	crash(servers[1:3]...)
	crash(n.Coordinators...)
	start(n.Coordinators...)
	n.Run(4 * n.Config.MembershipLease)
	n.waitForMemberCount(servers[3], 22)
	n.expectSuspectsInView(servers[3], 0)
}

// newHoldOfWipedHolder returns a record on two suspects, and the 3 replicas that have replaced its holders.
func newHoldOfWipedHolder(t *testing.T) (n *network, content []byte, successors []*simulation.Node) {
	n = newNetwork(t, 28, 0, useProductionLeases, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.newContents(1)[0]
	closest := n.GetClosest(oldVersion, simulation.GetScheme(oldVersion).Locate(content))
	n.plant(content, closest[:3])
	n.Partition(closest[1:3])
	restartWiped(closest[0])
	n.expectNeverMissing(content, 4*n.Config.MembershipLease)
	return n, content, slices.Concat(closest[:1], closest[keyspace.ReplicaCount:][:2])
}

func TestHoldOfAWipedHolderOutlastsStopsOfAllSuccessors(t *testing.T) {
	for name, batchSize := range map[string]int{"one at a time": 1, "together": 3} {
		t.Run(name, func(t *testing.T) {
			n, content, successors := newHoldOfWipedHolder(t)
			for batch := range slices.Chunk(successors, batchSize) {
				n.stop(batch...)
				n.expectNeverMissing(content, n.Config.RenewInterval)
			}
			n.expectHoldUntilHeal(content)
		})
	}
}

func TestHoldOutlastsAnInterruptedStopOfTheWipedHolder(t *testing.T) {
	n, content, successors := newHoldOfWipedHolder(t)
	crash(n.GetHolders(oldVersion, content)...) // cutFromPeers ends the partition
	n.cutFromPeers(successors[0])
	successors[0].Stop(func(error) {})
	n.waitForMemberCount(successors[1], 25)
	crash(successors[0])
	n.expectNeverMissing(content, n.Config.MembershipLease)
}

func TestHoldOfAWipedHolderOutlastsCrashesOfAllSuccessors(t *testing.T) {
	n, content, successors := newHoldOfWipedHolder(t)
	n.stop(successors[0])
	for _, successor := range n.GetClosest(oldVersion, simulation.GetScheme(oldVersion).Locate(content))[keyspace.ReplicaCount-1:][:3] {
		crash(successor)
		n.Run(3 * n.Config.MembershipLease) // so that they are no suspected split
	}
	n.expectHoldUntilHeal(content)
}

// The joiners are far from the key, so only the first few are replicas and have the hold.
func TestHoldOfForeignSuspectsOutlastsCrashesOfAllSuccessors(t *testing.T) {
	n, content, _ := newSplittableRegion(t, 3)
	position := simulation.GetScheme(oldVersion).Locate(content)
	firstIndex := len(n.Peers)
	for _, joinCount := range []int{3, 9} {
		for range joinCount {
			n.addServerUnder(keyspace.NewPrefix(position.FlipBit(1).FlipBit(2).FlipBit(3).FlipBit(4).FlipBit(5), 6))
		}
		n.expectNeverMissing(content, 3*n.Config.MembershipLease)
	}
	n.stop(n.Peers[firstIndex:][:3]...) // they were listed with the holders, so a crash would make them suspects
	n.expectNeverMissing(content, n.Config.MembershipLease)
	for _, server := range n.getReplicas(oldVersion, content) {
		if server.Peer.GetHolder(oldVersion).Member.GetHeldKeys().Contains(position) {
			crash(server)
			n.Run(3 * n.Config.MembershipLease)
		}
	}
	n.expectHoldUntilHeal(content)
}

func TestWipedHolderCountsInAHoldAfterItsDeparture(t *testing.T) {
	for name, serverCount := range map[string]int{"no successors": 12, "successors": 24} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, serverCount, 0, useProductionLeases, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content, wiped := n.cutTwoHoldersAndWipeThird()
			n.Run(n.Config.RenewInterval)
			n.stop(wiped)
			n.expectHoldUntilHeal(content)
		})
	}
}

// The first holder's expiry is renewed during the elections, because the others cannot spread their records.
func TestWipedHolderCountsWithARenewedPendingLoss(t *testing.T) {
	n := newNetwork(t, 24, 0, useProductionLeases, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.plant(content, holders)
	n.cutFromPeers(holders...)
	crash(holders[0])
	n.Run(n.Config.MembershipLease * 3 / 2)
	n.Partition(holders[1:2])
	restartWiped(holders[2])
	n.delayExpiries()
	n.expectNeverMissing(content, 4*n.Config.MembershipLease)
}
