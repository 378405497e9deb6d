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

func cutLinks(n *simtest.Network, links linkSet) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !links[[2]identity.Endpoint{from, to}]
	}
}

func useLongLeases(p *config.Parameters) {
	p.MembershipLease, p.RenewInterval, p.EpochInterval, p.RequestTimeout, p.WriteGrace = 10*time.Second, 3*time.Second, time.Second, 3*time.Second, time.Hour
}

func isUnleased(server *simulation.Node) bool { return !server.Peer.GetStatus().Keyspaces[0].IsLeased }

// waitForLapse reports whether a server is without a lease within timeout.
func waitForLapse(n *simtest.Network, timeout time.Duration) bool {
	return n.WaitUntil(timeout, func() bool { return slices.ContainsFunc(n.GetServers(), isUnleased) })
}

func TestSeriesOfBrokenLinksCostsNoLease(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{4, 10, 13}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 24, 24, useLongLeases)
		peers := append(n.GetServers(), n.OldClient, n.NewClient)
		for index := range 11 {
			followers := slices.DeleteFunc(slices.Clone(n.Coordinators), isLeader)
			leader := slices.DeleteFunc(slices.Clone(n.Coordinators), func(node *simulation.Node) bool { return slices.Contains(followers, node) })
			all := slices.Concat(peers, n.Coordinators)
			cuts := []linkSet{
				newOneWayLinks(all, followers[:1]), newOneWayLinks(followers[:1], all), newOneWayLinks(all, leader), newOneWayLinks(leader, all),
				newTwoWayLinks(leader, followers[:1]), newTwoWayLinks(leader, followers), newOneWayLinks(followers, leader), newTwoWayLinks(followers, peers),
				newTwoWayLinks(n.Coordinators, peers[10:15]), newTwoWayLinks(leader, peers), newOneWayLinks(leader, peers),
			}[index]
			if cutLinks(n, cuts); waitForLapse(n, 25*time.Second) {
				t.Errorf("a server lost its lease during fault %d", index)
			}
			n.Heal()
			n.WaitUntilReady()
		}
	})
}

// About one such crash in 40 still costs a lease for a second, so the test bounds the sum of all lapses.
func TestRelayedServersFindTheLeaderAfterACrash(t *testing.T) {
	const sampleInterval, maxUnleasedDuration = 100 * time.Millisecond, 8 * time.Second
	simtest.RunWithSeeds(t, []uint64{1, 2, 3}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, 14, 14, useLongLeases)
		var unleasedDuration time.Duration
		for range 5 {
			cutLinks(n, newTwoWayLinks(n.Coordinators, n.GetServers()[:4]))
			if waitForLapse(n, 10*time.Second) {
				t.Fatal("a server lost its lease before the crash")
			}
			leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
			leader.Crash()
			for range 16 * time.Second / sampleInterval {
				n.Run(sampleInterval)
				for _, server := range n.GetServers() {
					if isUnleased(server) {
						unleasedDuration += sampleInterval
					}
				}
			}
			n.Heal()
			leader.Start()
			n.Run(3 * time.Second)
			n.WaitUntilReady()
		}
		if unleasedDuration > maxUnleasedDuration {
			t.Errorf("servers had no lease for a sum of %s, expected at most %s", unleasedDuration, maxUnleasedDuration)
		}
	})
}
