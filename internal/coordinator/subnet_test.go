package coordinator

import (
	"net/netip"
	"testing"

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
		s.endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + index)}), 4100)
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
