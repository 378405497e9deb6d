package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// replaceReplicasAfterAWithdrawal withdraws an id whose only holder is down, replaces all other servers, and restarts that holder.
func replaceReplicasAfterAWithdrawal(n *simtest.Network, version keyspace.Version) [][]byte {
	provider, servers, contents := n.NewClient, n.GetServers(), n.NewContents(1)
	isDropping := true
	simtest.InterceptRequests(servers[1:], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isStore := request.(*wire.Store)
		return isDropping && isStore
	})
	simtest.InterceptRequests(servers[:1], func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isReconcile := request.(*wire.Reconcile)
		return isDropping && isReconcile
	})
	if results, err := provider.Provide(contents...); err != nil || results[0].HolderCounts[version] != 1 {
		n.T.Fatalf("the announce returned %+v and error %v, expected one holder", results, err)
	}
	servers[0].Crash()
	isDropping = false
	withdrawAndWait(n, provider, contents)
	for _, server := range servers[1:] {
		n.AddPeer(config.RoleServer, version)
		n.WaitUntilReady()
		n.Stop(server)
	}
	servers[0].Start()
	n.WaitUntilReady()
	n.Run(2*n.Config.RepairInterval + time.Minute)
	return contents
}

func TestWithdrawalOfAnUnconfirmedRecordOutlastsItsReplicasInV2(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	expectNoLiveCopy(n, replaceReplicasAfterAWithdrawal(n, simtest.NewVersion))
}

func TestWithdrawalOfAnUnconfirmedRecordOutlastsItsReplicasInV1(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, simtest.UseProductionLifetime)
	liveCount := countLiveCopies(n, replaceReplicasAfterAWithdrawal(n, simtest.OldVersion))
	knownbug.ExpectFailure(t, 385, func(t testing.TB) {
		if liveCount > 0 {
			t.Errorf("the withdrawn id has %d live copies, expected 0", liveCount)
		}
	})
}
