package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestDiskLossAsARemovalTakesEffectLeavesAMajority(t *testing.T) {
	for _, leaderIndex := range []int{0, 3} {
		for wipedIndex := range 3 {
			t.Run(fmt.Sprintf("leader %d, wiped %d", leaderIndex, wipedIndex), func(t *testing.T) {
				n := newCoordinatedNetwork(t, 4)
				electLeader(n, leaderIndex)
				removed, wiped := n.Coordinators[3], n.Coordinators[wipedIndex]
				if err := n.Configure(*config.NewRemoval(removed.Key.ID())); err != nil {
					t.Fatal(err)
				}
				if !n.RunUntil(10*time.Second, func() bool {
					return slices.ContainsFunc(n.Coordinators, func(node *simulation.Node) bool { return node.Coordinator.GetConfiguration().GetSequence() == 2 })
				}) {
					t.Fatal("the removal never took effect")
				}
				n.Run(10 * time.Millisecond)
				wiped.Crash()
				wiped.WipeDisk()
				wiped.Start()
				n.Coordinators = n.Coordinators[:3]
				n.Run(5 * time.Second)
				n.WaitForCoordinators()
				n.WaitUntilReady()
				if status := removed.Coordinator.GetStatus(); !status.IsReplaced {
					t.Errorf("the removed coordinator has the status %+v", status)
				}
			})
		}
	}
}

func TestAddressChangeNeedsAQuorumOfTheOthers(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.Coordinators[2].Crash()
	n.Run(5 * time.Second)
	mistyped := &config.NamedEndpoint{Endpoint: newTwin(n, n.Coordinators[1]).Endpoint}
	change := config.Change{Replaced: mistyped.Endpoint.ID, Replacement: mistyped}
	if err := n.Configure(change); err == nil || !strings.Contains(err.Error(), "needs 2 running coordinators that keep their addresses") {
		t.Fatalf("the error is %v, expected a refusal", err)
	}
	n.Coordinators[2].Start()
	n.WaitForCoordinators()
	n.MustConfigure(change)
	n.Run(5 * time.Second)
	n.MustConfigure(config.Change{Replaced: mistyped.Endpoint.ID, Replacement: &config.NamedEndpoint{Endpoint: n.Coordinators[1].Endpoint}})
	n.WaitForCoordinators()
}

func TestServersFindASingleCoordinatorThatMovedAtOnce(t *testing.T) {
	n := newCoordinatedNetwork(t, 1)
	node := n.Coordinators[0]
	moved := newTwin(n, node).Endpoint
	if err := n.Configure(config.Change{Replaced: moved.ID, Replacement: &config.NamedEndpoint{Endpoint: moved}}); err != nil {
		t.Fatal(err)
	}
	if !n.RunUntil(10*time.Second, func() bool { return node.Coordinator.GetConfiguration().GetSequence() == 2 }) {
		t.Fatal("the move never took effect")
	}
	node.Crash()
	node.Endpoint = moved
	n.Run(10 * time.Second)
	node.Start()
	n.WaitUntilReady()
}

func TestFormerMachineOfASingleCoordinatorGrantsNoLease(t *testing.T) {
	n := newCoordinatedNetwork(t, 1)
	former := n.Coordinators[0]
	moved := newTwin(n, former)
	if err := n.Configure(config.Change{Replaced: former.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: moved.Endpoint}}); err != nil {
		t.Fatal(err)
	}
	if !n.RunUntil(10*time.Second, func() bool { return former.Coordinator.GetConfiguration().GetSequence() == 2 }) {
		t.Fatal("the move never took effect")
	}
	former.Crash()
	moved.Disk, n.Coordinators[0] = former.Disk.Clone(), moved
	former.Start()
	n.Run(time.Minute) // so that its epochs are ahead
	moved.Start()
	n.WaitUntilReady()

	servers, joiner := n.GetServers(), n.AddPeer(config.RoleServer, simtest.OldVersion) // with the first network file
	if n.WaitUntil(20*time.Second, func() bool {
		return slices.ContainsFunc(servers, func(server *simulation.Node) bool { return !server.Peer.GetStatus().Keyspaces[0].IsLeased })
	}) {
		t.Fatal("a server has lost its lease")
	}
	if status := joiner.Peer.GetStatus(); !status.IsReady || status.Keyspaces[0].MemberCount != len(servers)+1 {
		t.Errorf("the new server has the status %+v, expected a ready one of %d members", status, len(servers)+1)
	}
}

func TestOutdatedCopyOfOneOfTwoCoordinatorsCanBeReplacedByTheIntactDisk(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	former := n.Coordinators[1]
	moved := newTwin(n, former)
	n.MustConfigure(config.Change{Replaced: former.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: moved.Endpoint}})
	former.Crash()
	moved.Disk, moved.NetworkFile, n.Coordinators[1] = former.Disk.Clone(), n.GetLiveNetwork(), moved
	former.Start()
	n.Run(10 * time.Second)
	moved.Start()
	if n.Run(10 * time.Second); moved.Coordinator.GetStatus().IsReady {
		t.Fatal("the coordinator with the outdated copy is ready")
	}
	simtest.Crash(former, moved)
	moved.Disk = former.Disk.Clone()
	moved.Start()
	n.WaitForCoordinators()
	n.WaitUntilReady()
}

func TestClientLeavesACoordinatorWhoseSeedsAreAllGone(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	outdated := n.Coordinators[2]
	backup, err := coordinator.CopyToMemory(outdated.Disk.Raft)
	if err != nil {
		t.Fatal(err)
	}
	outdated.Crash()
	replaceServers(n)
	outdated.Disk.Raft = backup
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isBetweenCoordinators := slices.Contains(n.Config.Coordinators, from) && slices.Contains(n.Config.Coordinators, to)
		return time.Millisecond, !isBetweenCoordinators || from != outdated.Endpoint && to != outdated.Endpoint
	}
	outdated.Start()
	for range 12 {
		n.AddPeer(config.RoleClient, simtest.OldVersion)
	}
	if !n.WaitUntil(2*time.Minute, func() bool {
		return !slices.ContainsFunc(n.GetRunning(config.RoleClient), func(client *simulation.Node) bool { return !client.Peer.GetStatus().IsReady })
	}) {
		t.Error("a client has found no server")
	}
}

func TestDeclareCrashedEndsTheWaitForTwoThirdsOfTheServers(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	simtest.Crash(n.GetServers()[10:]...)
	getMemberCount := func() int { return n.GetServers()[0].Peer.GetStatus().Keyspaces[0].MemberCount }
	if n.Run(time.Minute); getMemberCount() <= 10 {
		t.Fatal("the lost servers were removed without an operator")
	}
	n.MustExecute(policy.CommandDeclareCrashed)
	if !n.WaitUntil(5*n.Config.MembershipLease, func() bool { return getMemberCount() == 10 }) {
		t.Fatalf("%d servers are listed, expected the 10 running ones", getMemberCount())
	}
	n.Run(2 * n.Config.MembershipLease)
	// The removed servers are suspects, and count in the write quorum until a second command.
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(n.Config.MembershipLease)
	n.ExpectFound(n.Store(n.OldClient, 10), n.OldClient)
}

func TestSecondAddressChangeDoesNotCountTheFirstMovedCoordinator(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLeases)
	leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
	followers := slices.DeleteFunc(slices.Clone(n.Coordinators), isLeader)
	move := func(node *simulation.Node) error {
		return n.Configure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: newTwin(n, node).Endpoint}})
	}
	if err := move(followers[0]); err != nil || !n.RunUntil(10*time.Second, func() bool { return leader.Coordinator.GetConfiguration().GetSequence() == 2 }) {
		t.Fatalf("the first move did not take effect: %v", err)
	}
	if err := move(followers[1]); err == nil || !strings.Contains(err.Error(), "needs 2 running coordinators") {
		t.Errorf("the error of the second move is %v, expected a refusal", err)
	}
}

func TestIntactDisksWorkAfterAStartWithoutThem(t *testing.T) {
	for _, count := range []int{2, 3} {
		for _, isEmpty := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d coordinators, empty %t", count, isEmpty), func(t *testing.T) {
				n := newCoordinatedNetwork(t, count)
				restarted := n.Coordinators[1:]
				var otherDisks []simulation.Disk
				for _, node := range restarted {
					otherDisks = append(otherDisks, node.Disk.Clone())
				}
				n.Run(10 * time.Second)
				simtest.Crash(restarted...)
				for i, node := range restarted {
					if node.Disk, otherDisks[i] = otherDisks[i], node.Disk; isEmpty {
						node.WipeDisk()
					}
					node.Start()
				}
				if n.Run(10 * time.Second); slices.ContainsFunc(n.Coordinators, isLeader) {
					t.Fatal("a leader was elected without a majority of intact disks")
				}
				simtest.Crash(restarted...)
				for i, node := range restarted {
					node.Disk = otherDisks[i]
					node.Start()
				}
				n.WaitForCoordinators()
				n.WaitUntilReady()
			})
		}
	}
}

func TestRemovalCountsNoWipedCoordinatorThatAwaitsItsAdmission(t *testing.T) {
	n := newCoordinatedNetwork(t, 5)
	electLeader(n, 0)
	for _, node := range n.Coordinators[1:3] {
		node.Crash()
		node.WipeDisk()
		node.Start()
	}
	n.Run(n.Config.EpochInterval / 2)
	if err := n.Configure(*config.NewRemoval(n.Coordinators[4].Key.ID())); err == nil || !strings.Contains(err.Error(), "running") {
		t.Fatalf("the error is %v, expected a refusal", err)
	}
	n.WaitForCoordinators()
}

func TestSwapOfOneDiskIsNoSignOfAQuorum(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	restored, unmounted := n.Coordinators[2], n.Coordinators[1]
	backup := restored.Disk.Clone()
	n.Run(10 * time.Second)
	simtest.Crash(n.Coordinators...)
	intactDisk := unmounted.Disk.Clone()
	unmounted.WipeDisk()
	unmounted.Start()
	for _, disk := range []simulation.Disk{backup, restored.Disk} {
		restored.Crash()
		restored.Disk = disk
		restored.Start()
		n.Run(10 * time.Second)
	}
	unmounted.Crash()
	unmounted.Disk = intactDisk
	unmounted.Start()
	n.Coordinators = n.Coordinators[1:]
	n.WaitForCoordinators()
}

func TestDeclareCrashedOutlastsAChangeOfLeader(t *testing.T) {
	for name, declareCrashed := range map[string]func(*simtest.Network){
		"new leader before": func(n *simtest.Network) {
			n.RestartLeader()
			n.WaitForCoordinators()
			n.MustExecute(policy.CommandDeclareCrashed)
		},
		"new leader after": func(n *simtest.Network) { n.MustExecute(policy.CommandDeclareCrashed); n.RestartLeader() },
		"outage after": func(n *simtest.Network) {
			n.MustExecute(policy.CommandDeclareCrashed)
			simtest.Crash(n.Coordinators...)
			n.Run(2 * time.Minute)
			simtest.Start(n.Coordinators...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 40, 0, simtest.UseProductionLeases)
			simtest.Crash(n.GetServers()[10:]...)
			n.Run(time.Minute)
			declareCrashed(n)
			if !n.WaitUntil(time.Minute, func() bool { return n.GetServers()[0].Peer.GetStatus().Keyspaces[0].MemberCount == 10 }) {
				t.Error("the 30 crashed servers are still listed")
			}
		})
	}
}

func TestDeclareCrashedDoesNotCoverALaterMassSilence(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0, simtest.UseProductionLeases)
	n.Run(time.Minute)
	n.MustExecute(policy.CommandDeclareCrashed)
	simtest.Crash(n.GetServers()[10:]...)
	n.Run(time.Minute)
	if memberCount := n.GetServers()[0].Peer.GetStatus().Keyspaces[0].MemberCount; memberCount != 40 {
		t.Errorf("%d servers are listed, expected all 40", memberCount)
	}
}

func TestRetiredCoordinatorCanBeListedAgain(t *testing.T) {
	for name, relist := range map[string]func(*simtest.Network){
		"removed": func(n *simtest.Network) {
			removed := removeLastCoordinator(n)
			n.MustConfigure(simtest.NewAddition(removed))
			n.Coordinators = append(n.Coordinators, removed)
		},
		"replaced": func(n *simtest.Network) {
			replaced := replaceCoordinator(n, 3)
			n.Run(10 * time.Second)
			n.MustConfigure(config.Change{Replaced: n.Coordinators[3].Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: replaced.Endpoint}})
			n.Coordinators[3] = replaced
		},
	} {
		for _, leaderIndex := range []int{0, 3} {
			t.Run(fmt.Sprintf("%s, leader %d", name, leaderIndex), func(t *testing.T) {
				n := newCoordinatedNetwork(t, 4)
				contents := n.Store(n.OldClient, 10)
				electLeader(n, leaderIndex)
				relist(n)
				n.SetObservedCoordinators(n.GetLiveNetwork())
				n.WaitForCoordinators()
				n.Coordinators[0].Crash() // the quorum now needs coordinator 3
				n.Run(20 * time.Second)
				n.WaitUntilReady()
				n.ExpectFound(contents, n.OldClient, n.OldClient)
				n.ExpectAbsent(n.NewContents(5), n.OldClient)
			})
		}
	}
}
