package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

type linkSet map[[2]identity.Endpoint]bool

func newOneWayLinks(sources, destinations []*simulation.Node) linkSet {
	links := linkSet{}
	for _, source := range sources {
		for _, destination := range destinations {
			links[[2]identity.Endpoint{source.Endpoint, destination.Endpoint}] = source != destination
		}
	}
	return links
}

func newTwoWayLinks(sources, destinations []*simulation.Node) linkSet {
	links := newOneWayLinks(sources, destinations)
	for link, isCut := range newOneWayLinks(destinations, sources) {
		links[link] = isCut
	}
	return links
}

func TestSeriesOfBrokenLinksCostsNoLease(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{4, 10, 13}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 24, 24, func(p *config.Parameters) {
			p.MembershipLease, p.RenewInterval, p.EpochInterval, p.RequestTimeout, p.WriteGrace = 10*time.Second, 3*time.Second, time.Second, 3*time.Second, time.Hour
		})
		peers := append(n.GetServers(), n.OldClient, n.NewClient)
		for index := range 11 {
			followers := slices.DeleteFunc(slices.Clone(n.Coordinators), func(node *simulation.Node) bool { return node.Coordinator.GetStatus().IsLeader })
			leader := slices.DeleteFunc(slices.Clone(n.Coordinators), func(node *simulation.Node) bool { return slices.Contains(followers, node) })
			all := slices.Concat(peers, n.Coordinators)
			cuts := []linkSet{
				newOneWayLinks(all, followers[:1]), newOneWayLinks(followers[:1], all), newOneWayLinks(all, leader), newOneWayLinks(leader, all),
				newTwoWayLinks(leader, followers[:1]), newTwoWayLinks(leader, followers), newOneWayLinks(followers, leader), newTwoWayLinks(followers, peers),
				newTwoWayLinks(n.Coordinators, peers[10:15]), newTwoWayLinks(leader, peers), newOneWayLinks(leader, peers),
			}[index]
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				return time.Millisecond, !cuts[[2]identity.Endpoint{from, to}]
			}
			isUnleased := func(server *simulation.Node) bool { return !server.Peer.GetStatus().Keyspaces[0].IsLeased }
			if n.WaitUntil(25*time.Second, func() bool { return slices.ContainsFunc(n.GetServers(), isUnleased) }) {
				t.Errorf("a server lost its lease during fault %d", index)
			}
			n.Heal()
			n.WaitUntilReady()
		}
	})
}
