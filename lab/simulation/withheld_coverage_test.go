package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
)

// disableTimedRepair leaves only the mechanisms that a change of membership starts.
func disableTimedRepair(p *config.Parameters) { p.WriteGrace, p.RepairInterval = time.Hour, time.Hour }

// cutFromPeers drops the packets between nodes and all other peers. Everybody reaches the coordinators.
func (n *network) cutFromPeers(nodes ...*simulation.Node) {
	hasEndpoint := func(list []*simulation.Node, endpoint identity.Endpoint) bool {
		return slices.ContainsFunc(list, func(node *simulation.Node) bool { return node.Endpoint == endpoint })
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, hasEndpoint(n.Coordinators, from) || hasEndpoint(n.Coordinators, to) || hasEndpoint(nodes, from) == hasEndpoint(nodes, to)
	}
}

// expectNeverMissing looks content up throughout duration.
func (n *network) expectNeverMissing(content []byte, duration time.Duration) {
	n.t.Helper()
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(200 * time.Millisecond) {
		n.expectOutcome(n.oldClient, content, lookup.Unavailable, lookup.Found)
	}
}

func (n *network) waitForMemberCount(server *simulation.Node, count int) {
	n.t.Helper()
	if !n.WaitUntil(time.Minute, func() bool { return len(server.Peer.GetHolder(oldVersion).Member.GetView().Members) == count }) {
		n.t.Fatalf("the view of %s has %d members, expected %d", server.Name, len(server.Peer.GetHolder(oldVersion).Member.GetView().Members), count)
	}
}

// restoreDuringCoordinatorOutage stores a record, and leaves restored stopped with disks from before it.
func (n *network) restoreDuringCoordinatorOutage(restored []*simulation.Node) (content []byte) {
	crash(n.Coordinators...)
	n.Run(10 * time.Second)
	var backups []simulation.Disk
	for _, server := range restored {
		backups = append(backups, server.Disk.Clone())
	}
	content = n.store(n.newClient, 1)[0]
	n.stop(n.newClient)
	n.Run(time.Second)
	crash(restored...)
	for i, server := range restored {
		server.Disk = backups[i]
	}
	start(n.Coordinators...)
	return content
}

func TestRestoredServersWaitForTheIntactHolders(t *testing.T) {
	for name, intactCount := range map[string]int{"one intact holder": 1, "two intact holders": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20, 0, disableTimedRepair)
			intact, restored := n.getServers()[:intactCount], n.getServers()[intactCount:]
			content := n.restoreDuringCoordinatorOutage(restored)
			n.Partition(intact)
			start(restored...)
			n.expectNeverMissing(content, 30*time.Second)
			n.waitForMemberCount(restored[0], len(restored))
			crash(restored...)
			start(restored...)
			n.expectNeverMissing(content, 30*time.Second)
			n.Heal()
			n.waitUntilReady()
			n.expectFound([][]byte{content}, n.newClient, n.oldClient)
			n.expectAbsent(n.newContents(5), n.oldClient)
		})
	}
}

func TestRecordWhoseHoldersAreAllRestoredIsNotReportedMissing(t *testing.T) {
	n := newNetwork(t, 12, 0, disableTimedRepair)
	servers := n.getServers()
	content := n.restoreDuringCoordinatorOutage(servers)
	start(servers...)
	n.Run(5 * n.Config.MembershipLease)
	result := n.oldClient.Find(content)
	knownbug.ExpectFailure(t, 13, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup of a stored record ended %s", result.Outcome)
		}
	})
}

func TestWaiverEndsTheWaitForAReplicaThatNeverReturns(t *testing.T) {
	n := newNetwork(t, 12, 0)
	servers := n.getServers()
	stored := n.store(n.newClient, 5)
	crash(servers...)
	start(servers[1:]...)
	n.Run(30 * time.Second)
	n.expectFound(stored, n.newClient)
	if reason := servers[1].Peer.GetHolder(oldVersion).DescribeStalledVerification(); !strings.Contains(reason, "membership waive") {
		t.Errorf("the reason is %q, expected the remedy", reason)
	}
	n.execute(policy.CommandWaive)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(5))
}

// The backup is of a cleanly stopped server, and is restored before that would have renewed again.
// The leader crashes too, and with it every counter that it has not committed.
func TestBackupOfAStoppedServerIsRefusedAfterItsFirstAcknowledgement(t *testing.T) {
	n := newNetwork(t, 9, 0, disableTimedRepair)
	server := n.getServers()[0]
	n.stop(server)
	backup := server.Disk.Clone()
	server.Start()
	member := server.Peer.GetHolder(oldVersion).Member
	if !n.RunUntil(time.Minute, func() bool {
		return member.NewReceipt(member.NewSnapshot(), member.GetView().Epoch).IsAcknowledged
	}) {
		t.Fatal("the server acknowledges no write")
	}
	incarnation := getIncarnation(server)
	server.Crash()
	crash(n.Coordinators...)
	start(n.Coordinators...)
	server.Disk = backup
	server.Start()
	n.waitUntilReady()
	if getIncarnation(server) == incarnation {
		t.Error("the backup was accepted, expected a new incarnation")
	}
}

func TestShrinkKeepsTheLastHolderInEveryQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		follow      func(n *network, others []*simulation.Node)
	}{
		"from 21 to 19 members": {21, func(*network, []*simulation.Node) {}},
		"joins to 20 members": {19, func(n *network, _ []*simulation.Node) {
			for range 3 {
				n.AddPeer(config.RoleServer, oldVersion)
			}
		}},
		"joins that displace all members": {19, func(n *network, _ []*simulation.Node) {
			for range 60 {
				n.AddPeer(config.RoleServer, oldVersion)
			}
		}},
		"a rolling restart": {12, func(n *network, others []*simulation.Node) {
			for _, server := range others {
				server.Crash()
				server.Start()
				n.Run(time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, test.serverCount, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.newContents(1)[0]
			holders, others := n.getReplicas(oldVersion, content)[:3], n.getReplicas(oldVersion, content)[3:]
			n.cutFromPeers(holders...)
			provider := n.plant(content, holders)
			for i, holder := range holders[:2] {
				holder.Crash()
				n.waitForMemberCount(others[0], test.serverCount-i-1)
				n.Run(time.Second)
			}
			test.follow(n, others)
			n.expectNeverMissing(content, 20*time.Second)
			n.Heal()
			n.Run(10 * time.Second)
			n.waitUntilReady()
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(5), n.oldClient)
		})
	}
}

func TestJoinersOfASmallKeyspaceCopyBeforeTheyProveAbsence(t *testing.T) {
	n := newNetwork(t, 3, 0, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	founders, content := n.getServers(), n.newContents(1)[0]
	provider := n.plant(content, founders)
	stallCopies(founders...)
	n.addClosestServers(content, 19)
	n.Run(2 * n.Config.MembershipLease)
	n.cutFromPeers(founders...)
	n.expectNeverMissing(content, 10*time.Second)
	n.Heal()
	for _, founder := range founders {
		founder.Faults.SetBehavior(faulty.Honest)
	}
	n.waitUntilReady()
	n.expectFound([][]byte{content}, provider, n.oldClient)
}

func TestWaiverKeepsTheRecordsOfListedServers(t *testing.T) {
	for name, isWaivedFirst := range map[string]bool{"before the joins": true, "after the joins": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 12, 0, disableTimedRepair)
			stored := n.store(n.newClient, 1)
			n.stop(n.newClient)
			survivors := n.getServers()[:5]
			crash(n.getServers()[5:]...)
			n.waitForMemberCount(survivors[0], len(survivors))
			n.execute(policy.CommandDeclareCrashed)
			n.Run(5 * time.Second)
			n.cutFromPeers(survivors...)
			if isWaivedFirst {
				n.execute(policy.CommandWaive)
			}
			n.addClosestServers(stored[0], 20)
			if n.Run(2 * n.Config.MembershipLease); !isWaivedFirst {
				n.execute(policy.CommandWaive)
			}
			n.expectNeverMissing(stored[0], 20*time.Second)
			n.Heal()
			n.waitUntilReady()
			n.expectFound(stored, n.newClient, n.oldClient)
			n.expectAbsent(n.newContents(5), n.oldClient)
		})
	}
}

func TestFullServersRegainAuthorityAfterAShrinkAndARestart(t *testing.T) {
	n := newNetwork(t, 10, 0)
	servers := n.getServers()
	for _, server := range servers[:3] {
		n.limitEntries(server, 10)
	}
	n.waitUntilReady()
	for range 6 {
		n.store(n.newClient, 5)
	}
	servers[9].Crash()
	servers[9].WipeDisk()
	servers[9].Start()
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(5))
	crash(servers[:3]...)
	start(servers[:3]...)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(5))
}

// limitEntries restarts server with an empty store of at most maxEntries.
func (n *network) limitEntries(server *simulation.Node, maxEntries int) {
	server.Crash()
	server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntries: maxEntries})
	server.Start()
}

// The joiners cover the epoch of the second crash, but not that of the lost write.
func TestSecondCrashOfRestoredServersEndsNoWait(t *testing.T) {
	n := newNetwork(t, 8, 0, disableTimedRepair)
	intact, restored := n.getServers()[:2], n.getServers()[2:]
	content := n.restoreDuringCoordinatorOutage(restored)
	n.cutFromPeers(intact...)
	start(restored...)
	n.Run(2 * n.Config.MembershipLease)
	for range 6 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.Run(3 * n.Config.MembershipLease)
	crash(restored...)
	start(restored...)
	n.Run(n.Config.MembershipLease)
	crash(intact...)
	n.expectNeverMissing(content, 30*time.Second)
}

func TestFullJoinersOfASmallKeyspaceBecomeReady(t *testing.T) {
	n := newNetwork(t, 3, 0, disableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	founders, content := n.getServers(), n.newContents(1)[0]
	n.plantMany(20, founders)
	n.plant(content, founders)
	epoch := n.Coordinators[0].Coordinator.GetStatus().Epoch // all join within the next one
	n.RunUntil(time.Second, func() bool { return n.Coordinators[0].Coordinator.GetStatus().Epoch > epoch })
	for _, joiner := range n.addClosestServers(content, 19) {
		n.limitEntries(joiner, 1)
		n.plantMany(1, []*simulation.Node{joiner})
	}
	n.waitUntilReady()
	n.cutFromPeers(founders...)
	n.expectNeverMissing(content, 10*time.Second)
	n.Heal()
	n.Run(n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(5), n.oldClient)
}
