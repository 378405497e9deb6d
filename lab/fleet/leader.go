package fleet

import (
	"time"

	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// leaderPollInterval is well below an election timeout.
const leaderPollInterval = 100 * time.Millisecond

var _ world.LeaderFinder = (*World)(nil)

// GetCoordinatorStatus returns a snapshot of a coordinator.
func (n *Node) GetCoordinatorStatus() (coordinator.Status, error) {
	return callNode[coordinator.Status](n, "GetCoordinatorStatus", worker.None{})
}

// pollCoordinator keeps leaderEpochs current until node stops.
func (w *World) pollCoordinator(node *Node) {
	runAsync(&w.scheduler, node.GetCoordinatorStatus, func(status coordinator.Status, err error) {
		if delete(w.leaderEpochs, node); err != nil {
			return
		}
		if status.IsLeader {
			w.leaderEpochs[node] = status.Epoch
		}
		w.AfterFunc(leaderPollInterval, func() { w.pollCoordinator(node) })
	})
}

// FindLeader implements world.LeaderFinder, from the last poll of each coordinator.
func (w *World) FindLeader() (world.NodeID, bool) {
	var leader *Node
	for node, epoch := range w.leaderEpochs {
		if leader == nil || epoch > w.leaderEpochs[leader] {
			leader = node
		}
	}
	if leader == nil {
		return 0, false
	}
	return leader.Spec.ID, true
}
