package coordinator

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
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
	if redirect, err := callOne[*wire.Redirect](c.servers[0], shard, c.servers[0].newRenew()); err != nil || redirect.LeaderIndex != shard {
		t.Fatalf("within the time of an election got %+v and %v, expected a redirect to shard %d itself", redirect, err, shard)
	}
	_, err := callOne[*wire.Grant](c.servers[0], shard, c.servers[0].newRenew())
	assertFailure(t, err, wire.FailureBusy)
}

func TestServerTriesTheOtherShardsBeforeTheLeader(t *testing.T) {
	c := newShardedCluster(t)
	leader, shard := c.network.Coordinators[c.getLeaderIndex()], c.getFollowerIndex(4)
	if counts := c.countShards(); counts[shard] == 0 {
		t.Fatalf("the servers of each coordinator are %v, expected some for the one before the leader", counts)
	}
	c.world.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isRenewal := message.(*wire.Renew); isRenewal && to == leader {
			t.Errorf("server %s asked the leader while three shards were running", from.Address)
		}
	}
	c.crash(shard)
	c.assertNoRemoval(2 * c.network.MembershipLease)
}

func TestLeaderChangeMovesFewServers(t *testing.T) {
	c := newShardedCluster(t)
	l, movedCount := c.coordinators[c.getLeaderIndex()].leader, 0
	for prefix := range 256 {
		l.shards = []int{1, 2, 3, 4}
		before := l.findShard(keyspace.Position{byte(prefix)})
		if l.shards = []int{1, 2, 3}; l.findShard(keyspace.Position{byte(prefix)}) != before {
			movedCount++
		}
	}
	if movedCount > 256/3 {
		t.Errorf("%d of 256 prefixes moved when one of 4 shards was lost, expected at most a third", movedCount)
	}
}

func TestSilentMemberIsDialledBack(t *testing.T) {
	for name, newCluster := range map[string]func(*testing.T) *cluster{
		"leader": func(t *testing.T) *cluster { return newCluster(t, 3, 10) },
		"shard":  newShardedCluster,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			s, queryCount, lostCount, isQuery := c.servers[0], 0, 1, false
			c.world.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
				if _, isQuery = message.(*wire.Query); isQuery && to == s.endpoint {
					queryCount++
				}
			}
			c.world.Link = func(_, _ identity.Endpoint) (time.Duration, bool) {
				return time.Millisecond, !isQuery || queryCount > lostCount
			}
			request := s.newRenew()
			request.Disk.Counter, request.NeedsDialBack, s.isStopped = request.Disk.Counter+1, true, true
			if _, err := callLeader[*wire.Grant](s, request); err != nil || queryCount != 2 {
				t.Fatalf("after one lost query got %v and %d queries, expected a grant and 2", err, queryCount)
			}
			lostCount = math.MaxInt
			_, err := callLeader[*wire.Grant](s, request)
			assertFailure(t, err, wire.FailureRefused)
		})
	}
}

func FuzzRelayRequest(f *testing.F) {
	request := wire.Renew{Disk: wire.Disk{Keyspace: 1}, Software: 1, Address: netip.MustParseAddrPort("192.0.2.1:4100")}
	codectest.FuzzRoundTrip(f, &relayRequest{{request: request, isReachable: true}})
}

func FuzzRelayReply(f *testing.F) {
	granted := decision{grant: &wire.Grant{Epoch: 9}, needed: []subject{{isPolicy: true, policySequence: 1}, {viewID: view.ID{Keyspace: 2, Epoch: 7}}}}
	codectest.FuzzRoundTrip(f, &relayReply{granted, {failure: wire.NewFailure(wire.FailureRefused, "refused")}, {}})
}
