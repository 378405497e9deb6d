package coordinator

import (
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
)

// completeGovernor marks a fixed set of keyspaces as complete.
type completeGovernor struct {
	policy.Governor
	complete keyspace.Versions
}

func (g completeGovernor) Advance(state []byte, o *policy.Observation) ([]byte, *policy.Policy, error) {
	if o.Policy.Sequence > 0 {
		return state, nil, nil
	}
	return state, &policy.Policy{Sequence: 1, MinReadVersion: keyspace.BaseVersion, Required: keyspace.NewVersions(1, 2), Complete: g.complete}, nil
}

func TestUnpreparedDowngradeIsALossUnlessTheKeyspaceIsRedundant(t *testing.T) {
	for name, test := range map[string]struct {
		complete keyspace.Versions
		isLoss   bool
	}{
		"only v1 is complete": {keyspace.NewVersions(1), false},
		"both are complete":   {keyspace.NewVersions(1, 2), true},
		"only v2 is complete": {keyspace.NewVersions(2), true},
		"neither is complete": {0, true},
	} {
		newUpgradedCluster := func(t *testing.T) (c *cluster, upgraded []*testServer, suspectCount int) {
			c = newStoppedCluster(t, 1, 1)
			c.governor = completeGovernor{complete: test.complete}
			c.startAll()
			upgraded = c.upgrade(c.addServers(20))
			if c.world.Run(2 * c.network.MembershipLease); test.isLoss {
				suspectCount = 3
			}
			return c, upgraded, suspectCount
		}
		t.Run(name+", with two servers cut off", func(t *testing.T) {
			c, upgraded, suspectCount := newUpgradedCluster(t)
			c.setIsolated(c.servers[:2], true)
			stopServers(upgraded[2:3])
			c.waitForMemberCount(2, 17)
			c.assertCounts(2, 17, suspectCount)
		})
		t.Run(name+", as suspects", func(t *testing.T) {
			c, upgraded, suspectCount := newUpgradedCluster(t)
			c.setIsolated(c.servers[:3], true)
			c.waitForMemberCount(2, 17)
			c.assertCounts(2, 17, 3)
			stopServers(upgraded[:3])
			c.setIsolated(c.servers[:3], false)
			c.world.Run(2 * c.network.WriteGrace)
			c.assertCounts(1, 20, 0)
			c.assertCounts(2, 17, suspectCount)
		})
	}
}

// No test server confirms a spread, so the third may be the last holder of a record of the first two.
func TestReplacedDiskAfterTwoExpiriesMakesThemSuspects(t *testing.T) {
	for _, leaseCount := range []int{0, 5} {
		c := newCluster(t, 1, 20)
		third := c.servers[2]
		c.world.Run(2 * c.network.MembershipLease)
		c.setIsolated(c.servers[:2], true)
		c.waitForMemberCount(1, 18)
		for range leaseCount {
			c.world.Run(c.network.MembershipLease)
		}
		c.assertCounts(1, 18, 0)
		stopServers(c.servers[2:3])
		c.world.Run(c.network.EpochInterval)
		third.disk.Incarnation++
		assertNoError(t, third.renew())
		c.assertCounts(1, 18, 2)
	}
}
