package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// expectNeverMissing looks content up throughout duration.
func expectNeverMissing(n *simtest.Network, content []byte, duration time.Duration) {
	n.T.Helper()
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(200 * time.Millisecond) {
		n.ExpectOutcome(n.OldClient, content, lookup.Unavailable, lookup.Found)
	}
}

func waitForMemberCount(n *simtest.Network, server *simulation.Node, count int) {
	n.T.Helper()
	if !n.WaitUntil(time.Minute, func() bool { return len(server.Peer.GetHolder(simtest.OldVersion).Member.GetView().Members) == count }) {
		n.T.Fatalf("the view of %s has %d members, expected %d", server.Name, len(server.Peer.GetHolder(simtest.OldVersion).Member.GetView().Members), count)
	}
}

// restoreDuringCoordinatorOutage stores a record, and leaves restored stopped with disks from before it.
func restoreDuringCoordinatorOutage(n *simtest.Network, restored []*simulation.Node) (content []byte) {
	simtest.Crash(n.Coordinators...)
	n.Run(10 * time.Second)
	var backups []simulation.Disk
	for _, server := range restored {
		backups = append(backups, server.Disk.Clone())
	}
	content = n.Store(n.NewClient, 1)[0]
	n.Stop(n.NewClient)
	n.Run(time.Second)
	simtest.Crash(restored...)
	for i, server := range restored {
		server.Disk = backups[i]
	}
	simtest.Start(n.Coordinators...)
	return content
}

func TestRestoredServersWaitForTheIntactHolders(t *testing.T) {
	for name, intactCount := range map[string]int{"one intact holder": 1, "two intact holders": 2} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
			intact, restored := n.GetServers()[:intactCount], n.GetServers()[intactCount:]
			content := restoreDuringCoordinatorOutage(n, restored)
			n.Partition(intact)
			simtest.Start(restored...)
			expectNeverMissing(n, content, 30*time.Second)
			waitForMemberCount(n, restored[0], len(restored))
			simtest.Crash(restored...)
			simtest.Start(restored...)
			expectNeverMissing(n, content, 30*time.Second)
			n.Heal()
			n.WaitUntilReady()
			n.ExpectFound([][]byte{content}, n.NewClient, n.OldClient)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		})
	}
}

func TestRecordWhoseHoldersAreAllRestoredIsNotReportedMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	content := restoreDuringCoordinatorOutage(n, servers)
	simtest.Start(servers...)
	n.Run(5 * n.Config.MembershipLease)
	result := n.OldClient.Find(content)
	knownbug.ExpectFailure(t, 13, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup of a stored record ended %s", result.Outcome)
		}
	})
}

func TestWaiverEndsTheWaitForAReplicaThatNeverReturns(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	servers := n.GetServers()
	stored := n.Store(n.NewClient, 5)
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(30 * time.Second)
	n.ExpectFound(stored, n.NewClient)
	if reason := servers[1].Peer.GetHolder(simtest.OldVersion).DescribeStalledVerification(); !strings.Contains(reason, "membership waive") {
		t.Errorf("the reason is %q, expected the remedy", reason)
	}
	n.MustExecute(policy.CommandWaive)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5))
}

// expectBackupRefusedAfterFirstAcknowledgement restores backup once server acknowledges writes.
// The leader crashes too, and with it every counter that it has not committed.
func expectBackupRefusedAfterFirstAcknowledgement(t *testing.T, n *simtest.Network, server *simulation.Node, backup simulation.Disk) {
	t.Helper()
	member := server.Peer.GetHolder(simtest.OldVersion).Member
	if !n.RunUntil(time.Minute, func() bool {
		return member.GetView() != nil && member.NewReceipt(member.NewSnapshot(), member.GetView().Epoch).IsAcknowledged
	}) {
		t.Fatal("the server acknowledges no write")
	}
	incarnation := simtest.GetIncarnation(server)
	server.Crash()
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	server.Disk = backup
	server.Start()
	n.WaitUntilReady()
	if simtest.GetIncarnation(server) == incarnation {
		t.Error("the backup was accepted, expected a new incarnation")
	}
}

// The backup is of a cleanly stopped server, and is restored before that would have renewed again.
func TestBackupOfAStoppedServerIsRefusedAfterItsFirstAcknowledgement(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, simtest.DisableTimedRepair)
	server := n.GetServers()[0]
	n.Stop(server)
	backup := server.Disk.Clone()
	server.Start()
	expectBackupRefusedAfterFirstAcknowledgement(t, n, server, backup)
}

func TestBackupFromBeforeTheFirstGrantIsANewIncarnation(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, simtest.DisableTimedRepair)
	server := n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.Partition([]*simulation.Node{server})
	n.Run(time.Second)
	backup := server.Disk.Clone()
	n.Heal()
	expectBackupRefusedAfterFirstAcknowledgement(t, n, server, backup)
}

func TestShrinkKeepsTheLastHolderInEveryQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		follow      func(n *simtest.Network, others []*simulation.Node)
	}{
		"from 21 to 19 members": {21, func(*simtest.Network, []*simulation.Node) {}},
		"joins to 20 members": {19, func(n *simtest.Network, _ []*simulation.Node) {
			for range 3 {
				n.AddPeer(config.RoleServer, simtest.OldVersion)
			}
		}},
		"joins that displace all members": {19, func(n *simtest.Network, _ []*simulation.Node) {
			for range 60 {
				n.AddPeer(config.RoleServer, simtest.OldVersion)
			}
		}},
		"a rolling restart": {12, func(n *simtest.Network, others []*simulation.Node) {
			for _, server := range others {
				server.Crash()
				server.Start()
				n.Run(time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, test.serverCount, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders, others := n.GetReplicas(simtest.OldVersion, content)[:3], n.GetReplicas(simtest.OldVersion, content)[3:]
			n.CutFromPeers(holders...)
			provider := n.Plant(content, holders)
			for i, holder := range holders[:2] {
				holder.Crash()
				waitForMemberCount(n, others[0], test.serverCount-i-1)
				n.Run(time.Second)
			}
			test.follow(n, others)
			expectNeverMissing(n, content, 20*time.Second)
			n.Heal()
			n.Run(10 * time.Second)
			n.WaitUntilReady()
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		})
	}
}

func TestJoinersOfASmallKeyspaceCopyBeforeTheyProveAbsence(t *testing.T) {
	n := simtest.NewNetwork(t, 3, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	founders, content := n.GetServers(), n.NewContents(1)[0]
	provider := n.Plant(content, founders)
	simtest.StallCopies(founders...)
	n.AddClosestServers(content, 19)
	n.Run(2 * n.Config.MembershipLease)
	n.CutFromPeers(founders...)
	expectNeverMissing(n, content, 10*time.Second)
	n.Heal()
	for _, founder := range founders {
		founder.Faults.SetBehavior(faulty.Honest)
	}
	n.WaitUntilReady()
	n.ExpectFound([][]byte{content}, provider, n.OldClient)
}

func TestWaiverKeepsTheRecordsOfListedServers(t *testing.T) {
	for name, isWaivedFirst := range map[string]bool{"before the joins": true, "after the joins": false} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
			stored := n.Store(n.NewClient, 1)
			n.Stop(n.NewClient)
			survivors := n.GetServers()[:5]
			simtest.Crash(n.GetServers()[5:]...)
			waitForMemberCount(n, survivors[0], len(survivors))
			n.MustExecute(policy.CommandDeclareCrashed)
			n.Run(5 * time.Second)
			n.CutFromPeers(survivors...)
			if isWaivedFirst {
				n.MustExecute(policy.CommandWaive)
			}
			n.AddClosestServers(stored[0], 20)
			if n.Run(2 * n.Config.MembershipLease); !isWaivedFirst {
				n.MustExecute(policy.CommandWaive)
			}
			expectNeverMissing(n, stored[0], 20*time.Second)
			n.Heal()
			n.WaitUntilReady()
			n.ExpectFound(stored, n.NewClient, n.OldClient)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
		})
	}
}

func TestFullServersRegainAuthorityAfterAShrinkAndARestart(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0)
	servers := n.GetServers()
	for _, server := range servers[:3] {
		limitEntries(server, 10)
	}
	n.WaitUntilReady()
	for range 6 {
		n.Store(n.NewClient, 5)
	}
	servers[9].Crash()
	servers[9].WipeDisk()
	servers[9].Start()
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(5))
	simtest.Crash(servers[:3]...)
	simtest.Start(servers[:3]...)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5))
}

// limitEntries restarts server with an empty store of at most maxEntries.
func limitEntries(server *simulation.Node, maxEntries int) {
	server.Crash()
	server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntries: maxEntries})
	server.Start()
}

// The joiners cover the epoch of the second crash, but not that of the lost write.
func TestSecondCrashOfRestoredServersEndsNoWait(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.DisableTimedRepair)
	intact, restored := n.GetServers()[:2], n.GetServers()[2:]
	content := restoreDuringCoordinatorOutage(n, restored)
	n.CutFromPeers(intact...)
	simtest.Start(restored...)
	n.Run(2 * n.Config.MembershipLease)
	for range 6 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(restored...)
	simtest.Start(restored...)
	n.Run(n.Config.MembershipLease)
	simtest.Crash(intact...)
	expectNeverMissing(n, content, 30*time.Second)
}

func TestFullJoinersOfASmallKeyspaceBecomeReady(t *testing.T) {
	n := simtest.NewNetwork(t, 3, 0, simtest.DisableTimedRepair)
	n.Run(2 * n.Config.MembershipLease)
	founders, content := n.GetServers(), n.NewContents(1)[0]
	plantMany(n, 20, founders)
	n.Plant(content, founders)
	epoch := n.Coordinators[0].Coordinator.GetStatus().Epoch // all join within the next one
	n.RunUntil(time.Second, func() bool { return n.Coordinators[0].Coordinator.GetStatus().Epoch > epoch })
	for _, joiner := range n.AddClosestServers(content, 19) {
		limitEntries(joiner, 1)
		plantMany(n, 1, []*simulation.Node{joiner})
	}
	n.WaitUntilReady()
	n.CutFromPeers(founders...)
	expectNeverMissing(n, content, 10*time.Second)
	n.Heal()
	n.Run(n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}
