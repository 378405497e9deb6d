package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestSampleMissesNoRecordOfARegionWhoseServersWereReplaced(t *testing.T) {
	n := newNetwork(t, 8, 8, useShortLifetime)
	n.addServersInHalf(0, 20)
	n.addServersInHalf(1, 20)
	n.waitUntilReady()
	n.store(n.newClient, 200)
	var halves [2][]*simulation.Node
	for _, server := range n.getServers() {
		bit := new(server.Key.ID().Position()).Bit(0)
		halves[bit] = append(halves[bit], server)
	}
	for _, server := range halves[1] { // as any lookup there does
		server.Peer.Router.Resolve(newVersion, halves[0][0].Key.ID().Position(), func(*view.View, []identity.Endpoint) {})
	}
	n.Run(time.Second)
	for _, server := range halves[0] {
		n.addServersInHalf(0, 1)
		n.waitUntilReady()
		n.stop(server)
	}
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.waitForStatus("v2 to be complete", 2*n.Config.GetHorizon(), func(status migration.Status) bool {
		if status.Sample != nil && status.Sample.MissingCount > 0 {
			t.Fatalf("the sample misses stored records:\n%s", status.Format())
		}
		return status.Keyspaces[1].Complete
	})
}
