package census

import (
	"math"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

// Peers upgrade in ascending order of position, so the lowest part of the
// keyspace has no old peer. Each subtest continues with the network of the
// previous one.
func TestLocalAdoptionCausesNoStep(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 48, 0, 24, 0)
	for _, peers := range [][]*fleet.Node{f.servers, f.clients} {
		slices.SortFunc(peers, func(a, b *fleet.Node) int { return a.Endpoint.ID.Position().Compare(b.Endpoint.ID.Position()) })
		f.upgradePeers(t, peers, getMinUpgradedCount(peers, f.parameters.PreferNewGate)-1)
	}
	f.waitUntilReady(t)
	f.startWorkload(t)
	f.resumeMigration(t)
	_ = t.Run("keyspace cluster", f.testKeyspaceCluster) && t.Run("split", f.testSplit)
}

func (f *fixture) testKeyspaceCluster(t *testing.T) {
	f.checkNoStep(t, migration.ServeBoth)
	f.checkClientShare(t, getTrueShare(f.clients))
	f.checkStep(t, 0.75, migration.PreferNew)
}

// The coordinators reach only upgraded peers. Suspected servers would hide an
// error in the client share, so the second split cuts off clients alone.
func (f *fixture) testSplit(t *testing.T) {
	f.checkNoStepInSplit(t)
	f.upgradePeers(t, f.servers, len(f.servers))
	f.waitUntilReady(t)
	f.checkNoStepInSplit(t)
	f.checkStep(t, f.parameters.NewOnlyGate, migration.NewOnly)
}

// checkNoStepInSplit cuts all old peers off from the other nodes, and then heals the split.
func (f *fixture) checkNoStepInSplit(t *testing.T) {
	t.Helper()
	peers := slices.Concat(f.servers, f.clients)
	sides := slices.Repeat([]uint8{1}, len(f.Coordinators)+len(peers))
	for _, peer := range listOldPeers(peers) {
		sides[peer.Spec.ID] = 2
	}
	fleettest.RequireNoError(t, f.SetLinks(&world.Links{Partitions: []world.Partition{{Sides: sides}}}))
	defer func() { fleettest.RequireNoError(t, f.SetLinks(&world.Links{})) }()
	f.checkNoStep(t, migration.PreferNew)
	f.checkClientShare(t, 1) // only upgraded clients are still reported
}

func (f *fixture) checkClientShare(t *testing.T, expected float64) {
	t.Helper()
	status, err := f.getStatus()
	fleettest.RequireNoError(t, err)
	if status.ClientShare == nil || math.Abs(*status.ClientShare-expected) > maxShareError {
		t.Fatalf("expected a client share of %.3f, got\n%s", expected, status.Format())
	}
}
