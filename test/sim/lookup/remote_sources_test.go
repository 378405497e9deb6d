package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// addClientIn adds an old client whose own region is that of prefix.
func addClientIn(n *simtest.Network, prefix keyspace.Prefix) *simulation.Node {
	for seed := 0; ; seed++ {
		if key := identity.NewKey([32]byte{0: byte(seed), 1: byte(len(n.Peers)), 31: 2}); prefix.Contains(key.ID().Position()) {
			return n.AddPeerWithKey(config.RoleClient, simtest.OldVersion, key)
		}
	}
}

// Joins split a region, so half of the sources of the joiners' gaps are in no view that a new reader has.
func TestSourcesInAnotherRegionAreReadThroughRelays(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionTimers)
	absent := n.NewContents(1)
	position := simulation.GetScheme(simtest.OldVersion).Locate(absent[0])
	near, far := keyspace.NewPrefix(position, 1), keyspace.NewPrefix(position.FlipBit(0), 1)
	n.FillPrefix(near, keyspace.ReplicaCount/2)
	n.FillPrefix(far, keyspace.ReplicaCount)
	n.WaitUntilReady()
	n.Run(2 * n.Config.MembershipLease)
	sources := slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, absent[0]), func(server *simulation.Node) bool { return near.Contains(server.Key.ID().Position()) })
	simtest.StallCopies(n.GetServers()...)
	joiner := n.FillPrefix(near, keyspace.ReplicaCount)
	simtest.StallCopies(n.GetServers()...)
	n.Run(2 * n.Config.MembershipLease)
	if member := joiner.Peer.GetHolder(simtest.OldVersion).Member; member.GetView().Prefix != near || member.IsCaughtUp() {
		t.Fatalf("expected a joiner with a gap in a split region, got %+v", joiner.Peer.GetStatus())
	}
	reader := addClientIn(n, near)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !slices.ContainsFunc(sources[:3], func(source *simulation.Node) bool {
			return from == reader.Endpoint && to == source.Endpoint || from == source.Endpoint && to == reader.Endpoint
		})
	}
	n.Run(time.Second)
	if _, isListed := reader.Peer.Router.FindListed(sources[0].Key.ID()); isListed {
		t.Fatal("the reader has a view that lists a source before its lookup")
	}
	startTime := n.Elapsed()
	if n.ExpectAbsent(absent, reader); n.Elapsed()-startTime >= n.Config.RequestTimeout {
		t.Errorf("the lookup took %v, expected less than the request timeout of %v", n.Elapsed()-startTime, n.Config.RequestTimeout)
	}
}
