package recovery_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// A holder that is the 20th closest live server only because a closer one is down
// is outside the replica set. While the closer one is down, it and two cut-off
// holders prevent an absence quorum. Afterwards the record must reach the set.
func TestRecordOnAHolderOutsideTheReplicaSet(t *testing.T) {
	for name, isReturning := range map[string]bool{"closer server stays down": false, "closer server returns": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 40, 0)
			contents := n.NewContents(1)
			closest := n.GetClosest(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(contents[0]))
			simtest.Crash(closest[2])
			provider := n.Plant(contents[0], slices.Concat(closest[:2], closest[keyspace.ReplicaCount:keyspace.ReplicaCount+1]))
			n.Partition(closest[:2])
			if isReturning {
				simtest.Start(closest[2])
			} else {
				n.ExpectOutcome(n.OldClient, contents[0], lookup.Found, lookup.Unavailable)
			}
			n.Run(2 * n.Config.MembershipLease)
			n.ExpectFound(contents, provider)
		})
	}
}

func TestRecordStoredUnderAStalePolicyIsFoundByOldReaders(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30)
	n.MoveToNewOnly()
	provider := n.NewClient
	n.Partition(append(n.GetServers(), provider))
	n.MustExecute(policy.CommandStepBack)
	n.Run(2 * n.Config.MembershipLease)
	if status, err := n.GetStatus(); err != nil || string(status.InstalledPolicy.Extension) != "prefer-new" {
		t.Fatalf("expected prefer-new to be installed, got %+v and error %v", status, err)
	}
	contents := n.Store(provider, 5)
	provider.Crash()
	if holders := n.GetHolders(simtest.OldVersion, contents[0]); len(holders) > 0 {
		t.Fatalf("the announce reached %d holders in the old keyspace, so its policy was not stale", len(holders))
	}
	n.Heal()
	n.Run(2 * n.Config.MembershipLease)
	n.ExpectFound(contents, provider, n.OldClient, n.AddPeer(config.RoleClient, simtest.NewVersion))
}
