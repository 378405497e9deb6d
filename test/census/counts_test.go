package census

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

var serverCount = flag.Int("servers", 50, "number of servers, and of clients, in TestClientCensus")

const (
	// rotatingCount is the clients that keep replacing their identities. With
	// them, true adoption is still below the gate: 53 of 56 at the default size.
	rotatingCount = 6
	// firstRotatingID is above the node ids of any fixture.
	firstRotatingID = 1 << 20
)

// The server share meets both gates, so the client share alone decides. Each
// subtest continues with the network of the previous one.
func TestClientCensus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, *serverCount, 0.96, *serverCount, 0.6)
	f.startWorkload(t)
	f.resumeMigration(t)
	_ = t.Run("accuracy", f.testAccuracy) && t.Run("false counts", f.testFalseCounts) && t.Run("rotating identities", f.testRotatingIdentities)
}

func (f *fixture) testAccuracy(t *testing.T) {
	f.observeReadings(t, f.getCensusDelay(), func(migration.Status) {})
	serverShare, clientShare, adoption := getTrueShare(f.servers), getTrueShare(f.clients), f.getTrueAdoption()
	maxErrors, pollCount := map[string]float64{}, 0
	f.observeReadings(t, 4*f.parameters.HeartbeatInterval, func(status migration.Status) {
		if !status.IsReadingValid {
			return
		}
		if pollCount++; status.ClientShare == nil {
			t.Fatalf("expected %d online clients, got\n%s", len(f.clients), status.Format())
		}
		for field, difference := range map[string]float64{
			"server_share": status.ServerShare - serverShare, "client_share": *status.ClientShare - clientShare,
			"adoption": status.Adoption - adoption, "step_back_adoption": status.StepBackAdoption - adoption,
			"client_count": status.ClientCount/float64(len(f.clients)) - 1,
		} {
			maxErrors[field] = max(maxErrors[field], math.Abs(difference))
		}
	})
	for field, maxError := range maxErrors {
		t.Logf("%s: largest error of %.3f points in %d polls", field, 100*maxError, pollCount)
		if maxError > maxShareError {
			t.Errorf("%s: expected an error of at most %.0f point", field, 100*maxShareError)
		}
	}
	f.waitForWorkload(t)
}

// One server first invents upgraded clients to cause a step, and then old ones to prevent it.
func (f *fixture) testFalseCounts(t *testing.T) {
	server, gate := f.servers[0], f.parameters.PreferNewGate
	setBehavior := func(behavior faulty.Behavior) {
		fleettest.RequireNoError(t, server.SetConditions(world.Conditions{Behavior: world.Behavior(behavior)}))
	}
	f.upgradePeers(t, f.clients, getMinUpgradedCount(f.clients, gate)-1)
	setBehavior(faulty.FalseCensus)
	f.checkNoStep(t, migration.ServeBoth)
	if count, err := server.GetFalseReplyCount(); err != nil || count == 0 {
		t.Fatalf("expected node %d to have sent false reports, got none and error %v", server.Spec.ID, err)
	}

	// The server's true reports are missing too, which may delay a step exactly at the gate.
	setBehavior(faulty.FalseOldCensus)
	f.checkStep(t, gate+0.1, migration.PreferNew)
	setBehavior(faulty.Honest)
}

func (f *fixture) testRotatingIdentities(t *testing.T) {
	gate := f.parameters.NewOnlyGate
	f.checkStep(t, gate-0.02, migration.PreferNew)
	rotationCount := startLoop(t, 0, f.rotateIdentities)
	// The check lasts until a count of all identities would meet the gate.
	oldCount := float64(len(listOldPeers(f.clients)))
	for 1-oldCount/float64(len(f.clients)+rotatingCount*int(rotationCount.Load())) < gate && !t.Failed() {
		f.checkNoStep(t, migration.PreferNew)
	}
	f.checkStep(t, gate, migration.NewOnly)
}

// rotateIdentities runs rotatingCount upgraded clients with new keys, for long
// enough to send one heartbeat.
func (f *fixture) rotateIdentities(iteration int) error {
	return fleettest.ForEach(rotatingCount, func(index int) error {
		id := world.NodeID(firstRotatingID + iteration*rotatingCount + index)
		spec := world.NodeSpec{ID: id, Key: fleettest.NewKeySeed(id), Role: config.RoleClient, Version: world.NewVersion, Disk: world.DiskWiped}
		client, err := f.Start(spec)
		if err != nil {
			return fmt.Errorf("start node %d: %w", id, err)
		}
		time.Sleep(f.parameters.HeartbeatInterval / 2)
		return client.Stop(world.StopCrash)
	})
}
