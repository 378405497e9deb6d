package migration_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The old servers stay listed, since they reach the coordinators, and can take renewals that no upgraded server sees.
func TestPassWaitsWhileThreeListedReplicasAreUnreachable(t *testing.T) {
	t.Parallel()
	const upgradedCount = 12
	for _, oldCount := range []int{quorum.MinHolderCount - 1, quorum.MinHolderCount} {
		t.Run(fmt.Sprint(oldCount), func(t *testing.T) {
			n := simtest.NewNetwork(t, upgradedCount+oldCount, upgradedCount, simtest.UseShortLifetime)
			n.OldClient.Crash()
			n.WaitForPhase("prefer-new")
			isUpgraded := map[identity.PeerID]bool{}
			for _, server := range n.GetServers() {
				isUpgraded[server.Endpoint.ID] = server.Peer.GetHolder(simtest.NewVersion) != nil
			}
			isPartitioned := true
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				isSourceUpgraded, isSourceServer := isUpgraded[from.ID]
				isTargetUpgraded, isTargetServer := isUpgraded[to.ID]
				return time.Millisecond, !isPartitioned || !isSourceServer || !isTargetServer || isSourceUpgraded == isTargetUpgraded
			}
			isComplete := func(status migration.Status) bool { return status.Keyspaces[1].Complete }
			if oldCount >= quorum.MinHolderCount {
				for end := n.Elapsed() + 2*n.Config.GetHorizon(); n.Elapsed() < end; n.Run(time.Second) {
					if status := n.GetMigrationStatus(); isComplete(status) {
						t.Fatalf("v2 is complete although no upgraded server reaches %d of the replicas:\n%s", oldCount, status.Format())
					}
				}
				isPartitioned = false
			}
			n.WaitForStatus("v2 to be complete", 2*n.Config.GetHorizon(), isComplete)
		})
	}
}
