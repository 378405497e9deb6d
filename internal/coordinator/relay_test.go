package coordinator

import (
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

func newShardedCluster(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, 5, 0)
	c.network.ShardThreshold = 10
	c.addServers(60)
	c.world.Run(2 * c.network.MembershipLease)
	return c
}

// countShards returns how many servers were last sent to each coordinator.
func (c *cluster) countShards() map[int]int {
	counts := map[int]int{}
	for _, s := range c.servers {
		counts[s.grant.CoordinatorIndex]++
	}
	return counts
}

func TestFollowersShareTheRenewalsOfALargeNetwork(t *testing.T) {
	c := newShardedCluster(t)
	if counts := c.countShards(); len(counts) != 4 || counts[c.getLeaderIndex()] > 0 {
		t.Errorf("the servers of each coordinator are %v, expected some for each follower only", counts)
	}
	joiner := c.newServer()
	grant, err := callOne[*wire.Grant](joiner, c.getFollowerIndex(1), joiner.newRenew())
	assertNoError(t, err)
	c.verifyView(grant.View)

	unreachable := c.newServer()
	request := unreachable.newRenew()
	request.Address = netip.AddrPortFrom(request.Address.Addr(), request.Address.Port()+1)
	_, err = callLeader[*wire.Grant](unreachable, request)
	assertFailure(t, err, wire.FailureRefused)
}

func TestCrashesOfShardsAndLeaderRemoveNoServer(t *testing.T) {
	for name, selectVictims := range map[string]func(*cluster) []int{
		"leader":                func(c *cluster) []int { return []int{c.getLeaderIndex()} },
		"two followers":         func(c *cluster) []int { return []int{c.getFollowerIndex(1), c.getFollowerIndex(2)} },
		"leader and a follower": func(c *cluster) []int { return []int{c.getLeaderIndex(), c.getFollowerIndex(1)} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newShardedCluster(t)
			victims := selectVictims(c)
			for _, index := range victims {
				c.crash(index)
			}
			c.waitUntil(c.network.MembershipLease, "a leader", c.hasLeader)
			c.assertNoRemoval(4 * c.network.MembershipLease)
			c.assertCounts(keyspace.BaseVersion, 60, 0)
			if counts := c.countShards(); len(counts) != 4-len(victims) || counts[victims[0]] > 0 {
				t.Errorf("the servers of each coordinator are %v after the crash of %v", counts, victims)
			}
		})
	}
}

func TestShardGrantsNothingWithoutAQuorum(t *testing.T) {
	c := newShardedCluster(t)
	shard, victims := c.getFollowerIndex(1), []int{c.getFollowerIndex(2), c.getFollowerIndex(3), c.getFollowerIndex(4)}
	stopServers(c.servers)
	for _, index := range victims {
		c.crash(index)
	}
	_, err := callOne[*wire.Grant](c.servers[0], shard, c.servers[0].newRenew())
	assertFailure(t, err, wire.FailureBusy)
}

func FuzzRelayRequest(f *testing.F) {
	request := wire.Renew{Disk: wire.Disk{Keyspace: 1}, Software: 1, Address: netip.MustParseAddrPort("192.0.2.1:4100")}
	codectest.FuzzRoundTrip(f, &relayRequest{{request: request, isReachable: true}})
}

func FuzzRelayReply(f *testing.F) {
	granted := decision{grant: &wire.Grant{Epoch: 9}, needed: []subject{{isPolicy: true, policySequence: 1}, {viewID: view.ID{Keyspace: 2, Epoch: 7}}}}
	codectest.FuzzRoundTrip(f, &relayReply{granted, {failure: wire.NewFailure(wire.FailureRefused, "refused")}, {}})
}
