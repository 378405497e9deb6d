// Package simtest has the networks, faults and assertions that the tests in
// test/sim share. A helper that only one package uses belongs in that package.
package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/simulation"
)

// OldVersion is the old software and its keyspace.
const OldVersion = simulation.OldVersion

// NewVersion is the upgraded software and its keyspace.
const NewVersion = simulation.NewVersion

// RecordLifetime is that of a Network, unless its test changes it.
const RecordLifetime = 10 * time.Minute

// Network is a ready cluster, held in serve-both, with one client of each version.
type Network struct {
	*simulation.Cluster
	T                    *testing.T
	OldClient, NewClient *simulation.Node
	ContentCount         int
}

// NewNetwork makes the test parallel, and starts serverCount servers, of which upgradedCount run the new software.
func NewNetwork(t *testing.T, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *Network {
	t.Helper()
	t.Parallel()
	return NewSerialNetwork(t, serverCount, upgradedCount, edits...)
}

// NewSerialNetwork is NewNetwork for a test that must run alone.
func NewSerialNetwork(t *testing.T, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *Network {
	t.Helper()
	return NewSeededNetwork(t, 1, serverCount, upgradedCount, edits...)
}

// NewSeededNetwork is NewSerialNetwork with the random draws of seed.
func NewSeededNetwork(t *testing.T, seed uint64, serverCount, upgradedCount int, edits ...func(*config.Parameters)) *Network {
	t.Helper()
	parameters := config.NewDevelopmentParameters(RecordLifetime)
	parameters.StartHeld = true
	for _, edit := range edits {
		edit(&parameters)
	}
	n := &Network{Cluster: simulation.NewCluster(seed, parameters, 3), T: t}
	for i := range serverCount {
		version := OldVersion
		if i < upgradedCount {
			version = NewVersion
		}
		n.AddPeer(config.RoleServer, version)
	}
	n.OldClient, n.NewClient = n.AddPeer(config.RoleClient, OldVersion), n.AddPeer(config.RoleClient, NewVersion)
	n.WaitUntilReady()
	return n
}

// RunWithSeeds runs test in a parallel subtest for each of seeds.
func RunWithSeeds(t *testing.T, seeds []uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// WaitUntilReady ends the test unless every running peer is ready within 30 s.
func (n *Network) WaitUntilReady() {
	n.T.Helper()
	if !n.WaitUntil(30*time.Second, n.IsReady) {
		for _, node := range n.Peers {
			if node.Peer != nil && !node.Peer.GetStatus().IsReady {
				n.T.Errorf("%s is not ready: %+v", node.Name, node.Peer.GetStatus())
			}
		}
		n.T.FailNow()
	}
}

// NewSettledNetwork has production timers, and no periodic repair for five minutes.
func NewSettledNetwork(t *testing.T, serverCount int) *Network {
	n := NewNetwork(t, serverCount, 0, UseProductionTimers)
	n.Run(2 * n.Config.MembershipLease)
	return n
}

// NewShortHorizonNetwork returns a network in new-only, where a write needs no policy check.
func NewShortHorizonNetwork(t *testing.T, coordinatorCount, serverCount int, lease time.Duration) (n *Network) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(90 * time.Second)
	parameters.ReannounceInterval, parameters.WriteGrace, parameters.StartNewOnly = 6*time.Second, 5*time.Second, true
	parameters.MembershipLease = lease
	n = &Network{Cluster: simulation.NewCluster(1, parameters, coordinatorCount), T: t}
	for range serverCount {
		n.AddPeer(config.RoleServer, NewVersion)
	}
	n.NewClient = n.AddPeer(config.RoleClient, NewVersion)
	n.WaitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	n.Store(n.NewClient, 1)
	return n
}

// NewLongSplitNetwork returns 17 servers, and as farSide a listing quorum of 9 of them and NewClient, not cut off yet.
func NewLongSplitNetwork(t *testing.T, coordinatorCount int) (n *Network, farSide []*simulation.Node) {
	n = NewShortHorizonNetwork(t, coordinatorCount, 17, 3*time.Second)
	return n, append(slices.Clone(n.GetServers()[8:]), n.NewClient)
}
