package coordinator

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestMembersPerSubnetAreLimited(t *testing.T) {
	const limit = 3
	c := newCluster(t, 3, 10)
	c.network.MaxServersPerSubnet = limit
	var admitted, refused []*testServer
	for index := range limit + 2 { // all joins fall in one epoch
		s := c.newServer()
		s.endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 2, byte(1 + index)}), 4100)
		s.changeAddress()
		membership.CallCoordinator(s.client, s.newRenew(), c.network.RenewInterval, func(_ *wire.Grant, err error) {
			if err == nil {
				s.disk.Counter++ // as after every grant
				admitted = append(admitted, s)
				return
			}
			assertFailure(t, err, wire.FailureRefused)
			refused = append(refused, s)
		})
	}
	c.waitUntil(c.network.MembershipLease, "all replies", func() bool { return len(admitted)+len(refused) == limit+2 })
	c.assertCounts(keyspace.BaseVersion, 10+limit, 0)

	member := admitted[0]
	member.changeAddress()
	assertNoError(t, member.renew())
	_, err := member.leave(false)
	assertNoError(t, err)
	assertNoError(t, refused[0].renew())
}

func TestBothKeyspacesAdmitTheSameServersOfASubnet(t *testing.T) {
	const limit, serverCount = 16, 18
	c := newCluster(t, 3, 0)
	c.network.MaxServersPerSubnet = limit
	servers, replyCount := c.newServersInSubnet(serverCount), 0
	for index := range servers {
		for version, s := range map[keyspace.Version]*testServer{1: servers[index], 2: servers[serverCount-1-index]} {
			request := s.newRenew()
			request.Disk.Keyspace, request.Software = version, 2
			s.host.AfterFunc(time.Duration(2*index+int(version))*5*time.Millisecond, func() {
				membership.CallCoordinator(s.client, request, c.network.RenewInterval, func(*wire.Grant, error) { replyCount++ })
			})
		}
	}
	c.waitUntil(c.network.MembershipLease, "all replies", func() bool { return replyCount == 2*serverCount })
	c.assertCounts(1, limit, 0)
	c.assertCounts(2, limit, 0)
	for _, s := range servers {
		if isInV2 := c.getRoster().GetMembership(2).FindServer(s.endpoint.ID).IsMember(); isInV2 != s.getListing().IsMember() {
			t.Errorf("only one keyspace lists %s", s.endpoint)
		}
	}
}

// A roster of an earlier release can list different servers in each keyspace.
func TestMemberOfAFullSubnetJoinsTheNewKeyspace(t *testing.T) {
	c := newCluster(t, 1, 0)
	servers := c.newServersInSubnet(4)
	c.startServers(servers[:3])
	c.upgrade(servers[1:])
	c.network.MaxServersPerSubnet = 3
	c.upgrade(servers[:1])
	assertFailure(t, servers[3].renew(), wire.FailureRefused)
}
