package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const allStates = 1<<wire.ServerStateCount - 1

// spreadConfirmer is a server that confirms every spread.
type spreadConfirmer struct{}

func (spreadConfirmer) HandleRequest(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
	reply(&wire.SpreadReply{})
}

func (c *cluster) listServers(request wire.GetServers) *wire.Servers {
	c.t.Helper()
	reply, err := callOne[*wire.Servers](c.operator, c.getLeaderIndex(), &request)
	assertNoError(c.t, err)
	return reply
}

// assertListed checks that exactly the expected servers are in state.
func (c *cluster) assertListed(state wire.ServerState, isOld bool, expected []*testServer) {
	c.t.Helper()
	list := c.listServers(wire.GetServers{States: 1 << state, IsOld: isOld, Limit: wire.MaxServerCount}).List
	isMissing := func(s *testServer) bool {
		return !slices.ContainsFunc(list, func(listed wire.ServerStatus) bool { return listed.Endpoint == s.endpoint })
	}
	if len(list) != len(expected) || slices.ContainsFunc(expected, isMissing) {
		c.t.Fatalf("state %d has %d servers, expected %d others or more", state, len(list), len(expected))
	}
}

func TestListingFollowsServersWithProductionTimers(t *testing.T) {
	t.Parallel()
	const serverCount = 1100
	c := newStoppedCluster(t, 1, 1)
	c.network.Parameters = config.NewProductionParameters()
	c.network.MaxServersPerSubnet = 0
	c.startAll()
	servers := c.addServers(serverCount)
	for _, s := range servers {
		s.host.SetHandler(spreadConfirmer{})
	}
	c.world.Run(c.network.GetLeaseBound())

	first := c.listServers(wire.GetServers{States: allStates, Limit: 5000})
	second := c.listServers(wire.GetServers{States: allStates, After: first.List[len(first.List)-1].Endpoint.ID.Position(), Limit: wire.MaxServerCount})
	ids := map[identity.PeerID]bool{}
	for _, listed := range slices.Concat(first.List, second.List) {
		ids[listed.Endpoint.ID] = true
	}
	if len(first.List) != wire.MaxServerCount || !first.HasMore || second.HasMore || len(ids) != serverCount || first.Counts != [...]int{serverCount, 0, 0, 0} {
		t.Fatalf("pages of %d and %d have %d servers, and the counts are %v", len(first.List), len(second.List), len(ids), first.Counts)
	}

	departed, crashed, split := servers[:2], servers[2:3], servers[3:103]
	for _, s := range departed {
		s.isStopped = true
		_, err := s.leave(false)
		assertNoError(t, err)
	}
	stopServers(crashed)
	c.world.Run(c.network.MembershipLease * 2 / 3)
	c.assertListed(wire.ServerSilent, false, crashed)
	c.assertListed(wire.ServerLost, false, departed)
	c.world.Run(time.Minute)
	c.addServers(1)
	stopServers(split)
	c.world.Run(2 * c.network.GetLeaseBound())
	c.assertListed(wire.ServerSuspected, true, split)
	c.assertListed(wire.ServerLost, true, servers[:3])
	if count := c.listServers(wire.GetServers{}).UnreplacedCount; count != 2 {
		t.Errorf("UnreplacedCount is %d after 3 losses and a join, expected 2", count)
	}
}

func TestListingNamesOldServersAndForgetsLosses(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, 1, 1)
	c.network.Parameters = config.NewProductionParameters()
	c.startAll()
	servers := c.addServers(10)
	upgraded := c.upgrade(servers[:4])
	stopServers([]*testServer{servers[0], upgraded[0], servers[9]})
	c.world.Run(wire.LossWindow - time.Minute)
	c.assertListed(wire.ServerActive, true, servers[4:9])
	c.assertListed(wire.ServerLost, true, servers[9:])
	c.assertListed(wire.ServerLost, false, []*testServer{servers[0], servers[9]})
	c.world.Run(2 * time.Minute)
	c.assertListed(wire.ServerLost, false, nil)
}

func TestListingOfOldServersHasThoseThatOnlyV1Lists(t *testing.T) {
	c := newCluster(t, 1, 0)
	s := c.newServer()
	request := s.newRenew()
	request.Software = 2
	_, err := callLeader[*wire.Grant](s, request)
	assertNoError(t, err)
	c.assertListed(wire.ServerActive, true, c.servers)
}
