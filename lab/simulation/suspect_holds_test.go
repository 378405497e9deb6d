package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

// suspectThreeHolders plants a record on the 3 farthest replicas, and cuts those off until they are suspects.
func (n *network) suspectThreeHolders() (content []byte, holders []*simulation.Node, provider *simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.newContents(1)[0]
	holders = n.getReplicas(oldVersion, content)[17:]
	provider = n.plant(content, holders)
	n.Partition(holders)
	n.Run(3 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable)
	return content, holders, provider
}

func TestHoldOutlastsJoins(t *testing.T) {
	for name, joinCount := range map[string]int{"one join": 1, "joins that replace all replicas and split the region": 45} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 24, 0, disableTimedRepair)
			content, holders, provider := n.suspectThreeHolders()
			n.addClosestServers(content, joinCount)
			n.Partition(holders)
			n.expectNeverMissing(content, 40*time.Second)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

// The joiners displace holders that are cut off but still listed.
func TestHoldIncludesHoldersDisplacedBeforeTheirRemoval(t *testing.T) {
	for name, joinCount := range map[string]int{"one join": 1, "joins that displace all holders": 3} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 24, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.newContents(1)[0]
			holders := n.getReplicas(oldVersion, content)[17:]
			n.plant(content, holders)
			n.Partition(holders)
			n.addClosestServers(content, joinCount)
			n.Partition(holders)
			n.Run(3 * n.Config.MembershipLease)
			knownbug.ExpectFailure(t, 137, func(t testing.TB) { expectOutcomeOrReport(t, n.oldClient.Find(content), lookup.Unavailable) })
		})
	}
}

func TestHoldOutlastsABriefReturnAndRestarts(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, provider := n.suspectThreeHolders()
	others := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return slices.Contains(holders, server) })
	crash(holders[1:]...)
	n.cutFromPeers(holders[0])
	n.waitForMemberCount(others[0], len(others)+1)
	n.expectNeverMissing(content, 15*time.Second)
	n.Partition(holders)
	n.waitForMemberCount(others[0], len(others))
	n.expectNeverMissing(content, 15*time.Second)
	crash(others...)
	start(others...)
	n.expectNeverMissing(content, 15*time.Second)

	n.Heal() // the others pull from the one holder that returns, and need the other two no more
	n.Run(5 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(20), n.oldClient)
	n.cutFromPeers(holders[0])
	n.expectFound([][]byte{content}, provider, n.oldClient)
}

func TestHoldOutlastsTheReturnOfASuspectWithAnEmptyDisk(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, _ := n.suspectThreeHolders()
	holders[0].Crash()
	holders[0].WipeDisk()
	n.Partition(holders[1:])
	holders[0].Start()
	n.Run(5 * n.Config.MembershipLease)
	knownbug.ExpectFailure(t, 138, func(t testing.TB) { expectOutcomeOrReport(t, n.oldClient.Find(content), lookup.Unavailable) })
}

func TestDeclaredCrashEndsAHoldAfterJoins(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, _ := n.suspectThreeHolders()
	crash(holders...)
	n.Heal()
	n.addClosestServers(content, 45)
	n.expectNeverMissing(content, 15*time.Second)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(append(n.newContents(20), content), n.oldClient)
}

func TestFullServersEndAHoldOnceOthersHavePulled(t *testing.T) {
	n := newNetwork(t, 20, 0, disableTimedRepair)
	servers := n.getServers()
	for _, server := range servers[:4] {
		n.limitEntries(server, 10)
	}
	n.Run(time.Second)
	n.waitUntilReady()
	for range 4 {
		n.store(n.newClient, 5)
	}
	crash(servers[17:]...)
	n.Run(3 * n.Config.MembershipLease)
	servers[17].Start()
	n.Run(5 * n.Config.MembershipLease)
	n.cutFromPeers(servers[10])
	n.expectAbsent(n.newContents(5), n.oldClient)
}
