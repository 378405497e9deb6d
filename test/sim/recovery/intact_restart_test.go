package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func killServers(servers ...*simulation.Node) {
	for _, server := range servers {
		server.Kill()
	}
}

func isWithholding(server *simulation.Node) bool {
	return !server.Peer.GetHolder(simtest.OldVersion).Member.GetVerification().Keys.IsEmpty()
}

func TestKilledServersWithIntactStoresPullNothing(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	stored, servers, pullCount := n.Store(n.OldClient, 50), n.GetServers(), 0
	n.Run(n.Config.MembershipLease)
	simtest.InterceptRequests(servers[5:], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		reconcile, isReconcile := request.(*wire.Reconcile)
		if _, isFilterPull := request.(*wire.PullFilter); isFilterPull || isReconcile && reconcile.Purpose == wire.PurposeCatchUp {
			pullCount++
		}
		return false
	})
	killServers(servers[:5]...)
	stored = append(stored, n.Store(n.OldClient, 5)...)
	simtest.Start(servers[:5]...)
	n.Run(3 * n.Config.MembershipLease)
	if pullCount > 0 || !n.IsReady() {
		t.Errorf("the restarts caused %d pulls, and the network is ready: %t, expected none and true", pullCount, n.IsReady())
	}
	n.ExpectFound(stored, n.OldClient, n.OldClient)
	n.ExpectNotFound(n.NewContents(5), n.OldClient)
}

func TestKilledServerVerifiesARestoredDiskAcrossFurtherKills(t *testing.T) {
	for _, runTime := range []time.Duration{0, 100 * time.Millisecond} {
		n := simtest.NewSerialNetwork(t, 20, 0, simtest.UseProductionTimers)
		restored := n.GetServers()[0]
		snapshot := restored.Disk.Clone()
		n.Store(n.OldClient, 5)
		n.CutFromPeers(restored)
		restored.Kill()
		restored.Disk = snapshot
		for range 3 {
			if restored.Start(); !isWithholding(restored) {
				t.Fatalf("after runs of %v, the restored server withholds nothing", runTime)
			}
			if runTime > 0 {
				n.Run(runTime)
			}
			restored.Kill()
		}
	}
}
