package coordinator_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The third coordinator is listed but has not started, so Raft still has two voters.
func TestOutdatedCopyDuringGrowthFromTwoCoordinatorsCanBeReplacedByTheIntactDisk(t *testing.T) {
	n := newCoordinatedNetwork(t, 2)
	added, node := n.NewCoordinator(), n.Coordinators[1]
	n.MustConfigure(simtest.NewAddition(added))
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
	n.StartAddedCoordinators(added)
	n.WaitForCoordinators()
	n.WaitUntilReady()
}
