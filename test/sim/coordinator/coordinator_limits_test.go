package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestWipedMinorityBeyondAPartitionFoundsNoHistory(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
	n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
	wiped := n.Coordinators[:3]
	n.Partition(wiped)
	simtest.RestartWiped(wiped...)
	if n.WaitUntil(20*time.Second, func() bool { return slices.ContainsFunc(wiped, isLeader) }) {
		t.Error("3 of 7 coordinators have founded a second history")
	}
}

// Nobody who has heard of the command is running.
func TestRestoredCoordinatorLosesNoCommandWhileAllServersAreDown(t *testing.T) {
	n := newCoordinatedNetwork(t, 1)
	node := n.Coordinators[0]
	simtest.Crash(n.Peers...)
	backup := node.Disk.Clone()
	n.MustExecute(policy.CommandHold)
	node.Crash()
	node.Disk = backup
	node.Start()
	n.Run(5 * time.Second)
	knownbug.ExpectFailure(t, 13, func(t testing.TB) {
		if status, err := n.GetStatus(); err == nil && status.CommandSequence == 0 {
			t.Error("the restored coordinator leads without the committed command")
		}
	})
}

func TestCrashDuringGrowthCostsNoLease(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.MustConfigure(simtest.NewAddition(n.NewCoordinator(), n.NewCoordinator()))
	n.Coordinators[2].Crash()
	n.Run(5 * time.Second)
	n.GetServers()[0].Crash() // the next view needs a certificate
	knownbug.ExpectFailure(t, 17, func(t testing.TB) {
		if n.WaitUntil(30*time.Second, func() bool { return !n.GetServers()[0].Peer.GetStatus().Keyspaces[0].IsLeased }) {
			t.Error("a server has lost its lease")
		}
	})
}

func TestMistypedAddressOfOneOfTwoCoordinatorsCanBeCorrected(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	node := n.Coordinators[1]
	refusal := n.Configure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: newTwin(n, node).Endpoint}})
	n.Run(10 * time.Second)
	if err := n.Configure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: node.Endpoint}}); refusal == nil && err != nil {
		t.Errorf("the wrong address was accepted, and its correction fails: %v", err)
	}
}

// The operator notices the mistake only after the move, and undoes that.
func TestOneOfTwoCoordinatorsCanReturnFromAnUnlistedAddress(t *testing.T) {
	for index := range 2 {
		n := newCoordinatedNetwork(t, 2)
		node := n.Coordinators[index]
		former := node.Endpoint
		n.MustConfigure(config.Change{Replaced: former.ID, Replacement: &config.NamedEndpoint{Endpoint: newTwin(n, node).Endpoint}})
		for _, endpoint := range []identity.Endpoint{newTwin(n, node).Endpoint, former} {
			node.Crash()
			node.Endpoint = endpoint
			node.Start()
			n.Run(15 * time.Second)
		}
		n.MustConfigure(config.Change{Replaced: former.ID, Replacement: &config.NamedEndpoint{Endpoint: former}})
		if n.WaitForCoordinators(); !n.WaitUntil(time.Minute, n.IsReady) {
			t.Errorf("the servers have no leases after the correction for coordinator %d", index)
		}
	}
}

func TestCrashDuringGrowthCostsNoLeaseIfTheAddedCoordinatorsStartFirst(t *testing.T) {
	for index := range 3 {
		n := newCoordinatedNetwork(t, 3)
		added := []*simulation.Node{n.NewCoordinator(), n.NewCoordinator()}
		file := n.Coordinators[0].Coordinator.GetConfiguration().GetChain().GetNetwork().Clone()
		file.Coordinators = append(file.Coordinators, added[0].Endpoint, added[1].Endpoint)
		file.Revision++
		added[0].NetworkFile, added[1].NetworkFile = file, file
		simtest.Start(added...)
		n.Run(10 * time.Second)
		n.MustConfigure(simtest.NewAddition(added...))
		n.Coordinators[index].Crash()
		n.Run(5 * time.Second)
		n.GetServers()[0].Crash() // the next view needs a certificate
		if n.WaitUntil(30*time.Second, func() bool { return !n.GetServers()[0].Peer.GetStatus().Keyspaces[0].IsLeased }) {
			t.Errorf("a server has lost its lease after the crash of coordinator %d", index)
		}
		for _, node := range added {
			if status := node.Coordinator.GetStatus(); !status.IsReady {
				t.Errorf("after the crash of coordinator %d, %s has the status %+v", index, node.Name, status)
			}
		}
	}
}

func TestMistypedAddressCanBeCorrectedAfterBothCoordinatorsRestart(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	node := n.Coordinators[1]
	n.MustConfigure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: newTwin(n, node).Endpoint}})
	n.Run(5 * time.Second)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(15 * time.Second)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{Replacements: []config.Replacement{newReplacement(node, node)}})
	expectRebuiltNetwork(n, nil)
}

func TestDiskLossDuringAReplacementLeavesAMajority(t *testing.T) {
	for _, test := range []struct {
		count, leaderIndex int
		isStartedFirst     bool
	}{{4, 0, false}, {4, 1, false}, {4, 2, false}, {5, 0, false}, {3, 0, true}, {3, 1, true}, {3, 2, true}, {3, 0, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			n := newCoordinatedNetwork(t, test.count)
			electLeader(n, test.leaderIndex)
			replaced, replacement, wiped := n.Coordinators[2], n.NewCoordinator(), n.Coordinators[1]
			replacement.NetworkFile = n.GetLiveNetwork().Clone()
			replacement.NetworkFile.Coordinators[2] = replacement.Endpoint
			replacement.NetworkFile.Revision++
			if test.isStartedFirst {
				replacement.Start()
				n.Run(10 * time.Second)
			}
			n.MustConfigure(config.Change{Replaced: replaced.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: replacement.Endpoint}})
			n.Coordinators[2] = replacement
			n.SetObservedCoordinators(replacement.NetworkFile)
			n.Run(5 * time.Second)
			wiped.Crash()
			wiped.WipeDisk()
			if wiped.Start(); !test.isStartedFirst {
				replacement.Start()
			}
			if test.count == 3 && !test.isStartedFirst { // 2 of the 3 listed disks are empty
				mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{})
			}
			if !n.WaitUntil(time.Minute, func() bool {
				return !slices.ContainsFunc(n.Coordinators, func(node *simulation.Node) bool { return !node.Coordinator.GetStatus().IsReady })
			}) {
				t.Error("a coordinator is unready a minute after the loss of one disk")
			}
		})
	}
}
