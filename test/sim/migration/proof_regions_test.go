package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestPassMissesNoRecordOfARegionWhoseServersWereReplaced(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 5}, testPassMissesNoRecordOfAReplacedRegion)
}

// With seed 5, a holder still has the view of the stopped servers.
func testPassMissesNoRecordOfAReplacedRegion(t *testing.T, seed uint64) {
	n := simtest.NewSeededNetwork(t, seed, 8, 8, simtest.UseShortLifetime)
	n.AddServersInHalf(0, 20)
	n.AddServersInHalf(1, 20)
	n.WaitUntilReady()
	n.Store(n.NewClient, 200)
	var halves [2][]*simulation.Node
	for _, server := range n.GetServers() {
		bit := new(server.Key.ID().Position()).Bit(0)
		halves[bit] = append(halves[bit], server)
	}
	for _, server := range halves[1] { // as any lookup there does
		server.Peer.Router.Resolve(simtest.NewVersion, halves[0][0].Key.ID().Position(), func(*view.View, []identity.Endpoint) {})
	}
	n.Run(time.Second)
	for _, server := range halves[0] {
		n.AddServersInHalf(0, 1)
		n.WaitUntilReady()
		n.Stop(server)
	}
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.WaitForStatus("v2 to be complete", 2*n.Config.GetHorizon(), func(status migration.Status) bool {
		if status.Conversion != nil && status.Conversion.MissingCount > 0 {
			t.Fatalf("the pass misses stored records:\n%s", status.Format())
		}
		return status.Keyspaces[1].Complete
	})
}
