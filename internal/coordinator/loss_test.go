package coordinator

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestFlappingFollowerPostponesNoRemovalForLong(t *testing.T) {
	c := newStoppedCluster(t, 1, 5)
	c.network.ShardThreshold = 0
	c.startAll()
	servers, follower := c.addServers(12), c.hosts[c.getFollowerIndex(1)]
	stopServers(servers[:1])
	for range 4 {
		follower.Pause()
		c.world.Run(c.network.RenewInterval)
		follower.Resume()
		c.world.Run(2 * c.network.RenewInterval)
	}
	if servers[0].getListing().IsMember() {
		t.Error("a server is still listed 4 leases after its crash")
	}
	c.assertCounts(keyspace.BaseVersion, 11, 0)
}

func (c *cluster) newServersInSubnet(count int) (servers []*testServer) {
	for range count {
		s := c.newServer()
		s.endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 2, byte(len(c.servers))}), 4100)
		s.changeAddress()
		servers = append(servers, s)
	}
	return servers
}

func TestDeadMembersOfAFullSubnetAdmitReplacements(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.network.MaxServersPerSubnet = 16
	servers := c.newServersInSubnet(16)
	c.startServers(servers)
	stopServers(servers[:11])
	c.world.Run(3 * c.network.MembershipLease)
	c.assertCounts(keyspace.BaseVersion, 16, 0)
	if count := c.coordinators[c.getLeaderIndex()].GetStatus().SpareCounts[keyspace.BaseVersion]; count != -3 {
		t.Errorf("5 running servers of 8 that are needed count as %d spare ones", count)
	}

	c.startServers(c.newServersInSubnet(11))
	assertFailure(t, c.newServersInSubnet(1)[0].renew(), wire.FailureRefused)
	c.waitUntil(3*c.network.MembershipLease, "the removal of the dead members", func() bool { return c.getBase().GetMemberCount() == 16 })
}

func TestReturningServersReplaceNoOther(t *testing.T) {
	c := newCluster(t, 3, 24)
	restart := func(servers []*testServer, downtime time.Duration, returnCount int) {
		for _, s := range servers {
			_, err := s.leave(false)
			assertNoError(t, err)
		}
		c.world.Run(downtime)
		for _, s := range servers[:returnCount] {
			s.isStopped = false
		}
		c.startServers(servers[:returnCount])
		if count := c.listServers(wire.GetServers{}).UnreplacedCount; count != 3 {
			t.Errorf("UnreplacedCount is %d while 3 servers are down", count)
		}
	}
	restart(c.servers[:5], 10*time.Second, 2)
	restart(c.servers[5:10], 2*time.Second, 5)
}
