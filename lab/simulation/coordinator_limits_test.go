package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

func restartWiped(nodes ...*simulation.Node) {
	crash(nodes...)
	for _, node := range nodes {
		node.WipeDisk()
	}
	start(nodes...)
}

func TestWipedMinorityBeyondAPartitionFoundsNoHistory(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
	n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
	wiped := n.Coordinators[:3]
	n.Partition(wiped)
	restartWiped(wiped...)
	knownbug.ExpectFailure(t, 37, func(t testing.TB) {
		if n.WaitUntil(20*time.Second, func() bool { return slices.ContainsFunc(wiped, isLeader) }) {
			t.Error("3 of 7 coordinators have founded a second history")
		}
	})
}

// Nobody who has heard of the command is running.
func TestRestoredCoordinatorLosesNoCommandWhileAllServersAreDown(t *testing.T) {
	n := newCoordinatedNetwork(t, 1)
	node := n.Coordinators[0]
	crash(n.Peers...)
	backup := node.Disk.Clone()
	n.execute(policy.CommandHold)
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

func TestNetworkOutlivesTheLossOfMostCoordinatorDisks(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	restartWiped(n.Coordinators[:2]...)
	n.Run(10 * time.Second)
	knownbug.ExpectFailure(t, 17, func(t testing.TB) {
		if !n.WaitUntil(time.Minute, n.IsReady) {
			t.Error("no server gets a lease again")
		}
	})
}

func TestCrashDuringGrowthCostsNoLease(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	n.configure(newAddition(n.NewCoordinator(), n.NewCoordinator()))
	n.Coordinators[2].Crash()
	n.Run(5 * time.Second)
	n.getServers()[0].Crash() // the next view needs a certificate
	knownbug.ExpectFailure(t, 17, func(t testing.TB) {
		if n.WaitUntil(30*time.Second, func() bool { return !n.getServers()[0].Peer.GetStatus().Keyspaces[0].IsLeased }) {
			t.Error("a server has lost its lease")
		}
	})
}

func TestMistypedAddressOfOneOfTwoCoordinatorsCanBeCorrected(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	node := n.Coordinators[1]
	refusal := n.Configure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: n.newTwin(node).Endpoint}})
	n.Run(10 * time.Second)
	knownbug.ExpectFailure(t, 129, func(t testing.TB) {
		if err := n.Configure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: node.Endpoint}}); refusal == nil && err != nil {
			t.Errorf("the wrong address was accepted, and its correction fails: %v", err)
		}
	})
}
