package simulation_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

// A holder that is the 20th closest live server only because a closer one is down
// is outside the replica set. While the closer one is down, it and two cut-off
// holders prevent an absence quorum. Afterwards the record must reach the set.
func TestRecordOnAHolderOutsideTheReplicaSet(t *testing.T) {
	for name, isReturning := range map[string]bool{"closer server stays down": false, "closer server returns": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 40, 0)
			contents := n.newContents(1)
			closest := n.GetClosest(oldVersion, simulation.GetScheme(oldVersion).Locate(contents[0]))
			crash(closest[2])
			provider := n.plant(contents[0], slices.Concat(closest[:2], closest[keyspace.ReplicaCount:keyspace.ReplicaCount+1]))
			n.Partition(closest[:2])
			if isReturning {
				start(closest[2])
			} else {
				n.expectOutcome(n.oldClient, contents[0], lookup.Found, lookup.Unavailable)
			}
			n.Run(2 * n.Config.MembershipLease)
			n.expectFound(contents, provider)
		})
	}
}

func TestRecordStoredUnderAStalePolicyIsFoundByOldReaders(t *testing.T) {
	n := newNetwork(t, 30, 30)
	n.moveToNewOnly()
	provider := n.newClient
	n.Partition(append(n.getServers(), provider))
	n.execute(policy.CommandStepBack)
	n.Run(2 * n.Config.MembershipLease)
	if status, err := n.GetStatus(); err != nil || string(status.InstalledPolicy.Extension) != "prefer-new" {
		t.Fatalf("expected prefer-new to be installed, got %+v and error %v", status, err)
	}
	contents := n.store(provider, 5)
	provider.Crash()
	if holders := n.GetHolders(oldVersion, contents[0]); len(holders) > 0 {
		t.Fatalf("the announce reached %d holders in the old keyspace, so its policy was not stale", len(holders))
	}
	n.Heal()
	n.Run(2 * n.Config.MembershipLease)
	n.expectFound(contents, provider, n.oldClient, n.AddPeer(config.RoleClient, newVersion))
}
