package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Servers that start together can leave sibling regions without contacts in each other.
// A walk that reaches the wrong sibling then ends there, and a write finds no view.
// The test creates that state by cutting the links between the siblings during the start.
func TestWalksCrossSiblingRegionsThatStartedDisconnected(t *testing.T) {
	const serverCount = 140
	t.Parallel()
	parameters := config.NewProductionParameters()
	parameters.MaxServersPerSubnet, parameters.StartHeld = 0, true
	n := &simtest.Network{Cluster: simulation.NewCluster(1, parameters, 3), T: t}
	// regionNumbers has the first two bits of each server's position. Regions 0 and 1 are siblings.
	regionNumbers, areSiblingsConnected := map[identity.PeerID]byte{}, false
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		fromRegion, isFromServer := regionNumbers[from.ID]
		toRegion, isToServer := regionNumbers[to.ID]
		if !isFromServer || !isToServer || fromRegion == toRegion {
			return time.Millisecond, true
		}
		return 20 * time.Millisecond, areSiblingsConnected || fromRegion+toRegion != 1
	}
	for range serverCount {
		id := n.AddPeer(config.RoleServer, simtest.OldVersion).Endpoint.ID
		regionNumbers[id] = id.Position()[0] >> 6
	}
	n.Run(2 * time.Minute)
	for _, server := range n.GetServers() {
		if isReady, number := server.Peer.GetStatus().IsReady, regionNumbers[server.Endpoint.ID]; isReady != (number > 1) {
			t.Fatalf("IsReady is %t on %s in region %d, expected false only in the disconnected regions 0 and 1", isReady, server.Name, number)
		}
	}
	areSiblingsConnected = true
	n.Run(3 * n.Config.ProbeInterval)
	if !n.IsReady() {
		t.Fatal("a server is not ready 3 probe intervals after the siblings were connected")
	}
	for _, server := range n.GetServers() {
		position := server.Endpoint.ID.Position()
		target := position.FlipBit(1)
		result := simulation.Await(n.Cluster, func(done func(routing.WalkResult)) { server.Peer.FindClosest(simtest.OldVersion, target, done) })
		if expected := n.GetClosest(simtest.OldVersion, target)[0].Endpoint; len(result.Closest) == 0 || result.Closest[0] != expected {
			t.Fatalf("the walk from %s to region %s did not reach the closest server %s", server.Name, keyspace.NewPrefix(target, 2), expected)
		}
	}
}
