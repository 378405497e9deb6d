package simulation_test

import (
	"testing"
	"time"
)

// The third coordinator is listed but has not started, so Raft still has two voters.
func TestOutdatedCopyDuringGrowthFromTwoCoordinatorsCanBeReplacedByTheIntactDisk(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	added, node := n.NewCoordinator(), n.Coordinators[1]
	n.configure(newAddition(added))
	outdated := node.Disk.Clone()
	n.Run(10 * time.Second)
	node.Crash()
	intact := node.Disk
	node.Disk = outdated
	node.Start()
	if n.Run(10 * time.Second); node.Coordinator.GetStatus().IsReady {
		t.Fatal("the coordinator with the outdated copy is ready")
	}
	node.Crash()
	node.Disk = intact
	node.Start()
	n.startAddedCoordinators(added)
	n.waitForCoordinators()
	n.waitUntilReady()
}
