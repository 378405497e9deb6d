package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// countReplicasAmong returns how many of the listed replicas of content are in servers.
func countReplicasAmong(n *simtest.Network, content []byte, servers ...*simulation.Node) int {
	return len(slices.DeleteFunc(n.GetReplicas(simtest.OldVersion, content), func(replica *simulation.Node) bool { return !slices.Contains(servers, replica) }))
}

func TestMissingServerBlocksOnlyItsOwnKeysAfterAPowerLoss(t *testing.T) {
	n := newCoveredNetwork(t, 100, simtest.UseProductionLeases)
	servers := n.GetServers()
	missing, laterLost := servers[0], servers[1:26]
	// Filters need 10 of a key's replicas.
	contents := slices.DeleteFunc(n.NewContents(200), func(content []byte) bool {
		return countReplicasAmong(n, content, missing) > 0 || countReplicasAmong(n, content, laterLost...) > 10
	})
	simtest.Crash(servers...)
	n.Run(n.Config.MembershipLease)
	simtest.Start(servers[1:]...)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectNotFound(contents, n.OldClient)
	simtest.Crash(laterLost...)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectNotFound(contents, n.OldClient)
}

func TestVerificationAfterAPowerLossTakesFewCalls(t *testing.T) {
	n := newCoveredNetwork(t, 20, simtest.UseProductionTimers)
	servers, callCount := n.GetServers(), 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && request.Purpose == wire.PurposeCatchUp {
			callCount++
		}
	}
	simtest.Crash(servers...)
	simtest.Start(servers[1:]...)
	n.Run(2 * time.Minute)
	callCount = 0
	n.Run(4 * time.Minute)
	pairCount := (len(servers) - 1) * (len(servers) - 2)
	if t.Logf("%d pairs that await a missing server made %d calls in 4 minutes", pairCount, callCount); callCount > 8*pairCount {
		t.Error("expected at most 8 a pair")
	}
	servers[0].Start()
	n.Run(2 * n.Config.MembershipLease)
	n.ExpectNotFound(n.NewContents(20), n.OldClient)
}

// The survivors have no trace of the second provider but a deadline, which a refresh moves too. So a
// withdrawal that every reachable replica has proves no absence while 3 lost servers hold its key.
func TestWithdrawalHidesNoOtherProviderOnLostHolders(t *testing.T) {
	n := newCoveredNetwork(t, 26, simtest.DisableTimedRepair)
	contents := n.Store(n.OldClient, 1)
	n.Withdraw(n.OldClient, contents)
	n.Run(n.Config.MembershipLease)
	n.ExpectOutcome(n.NewClient, contents[0], lookup.NotFound)
	holders := n.GetReplicas(simtest.OldVersion, contents[0])[17:]
	n.Plant(contents[0], holders)
	n.Partition(holders)
	expectNeverMissing(n, contents[0], 40*time.Second)
	n.Heal()
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectOutcome(n.NewClient, contents[0], lookup.Found)
}
