package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// startBulkWrites announces 200 ids a second while isRunning is true.
func startBulkWrites(n *simtest.Network, isRunning *bool) {
	if *isRunning {
		n.OldClient.Peer.Provide(n.NewContents(200), 0, func([]announce.Result, error) {})
		n.OldClient.Host.AfterFunc(time.Second, func() { startBulkWrites(n, isRunning) })
	}
}

// One server has a record that no other can pull from it.
func TestRepairUnderBulkWritesComparesOnlyItsSample(t *testing.T) {
	n, isRunning := simtest.NewNetwork(t, 10, 0), true
	startBulkWrites(n, &isRunning)
	n.Run(10 * time.Second)
	servers, content := n.GetServers(), n.NewContents(1)[0]
	replaceReconcile(servers[0], func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply { return nil })
	n.Plant(content, servers[:1])
	isCompared := map[identity.Endpoint]bool{}
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isReconcile := message.(*wire.Reconcile); isReconcile && from == servers[0].Endpoint {
			isCompared[to] = true
		}
	}
	if !n.WaitUntil(n.Config.RepairInterval, func() bool { return countHoldingReplicas(n, content) >= 3 }) {
		t.Fatalf("the record has %d holders after a repair interval, expected at least 3", countHoldingReplicas(n, content))
	}
	if n.Run(n.Config.RepairInterval / 2); len(isCompared) != 2 {
		t.Errorf("the round compared with %d servers during the writes, expected 2", len(isCompared))
	}
	isRunning = false
	if n.Run(2 * n.Config.RepairInterval); len(isCompared) != len(servers)-1 || countHoldingReplicas(n, content) != len(servers) {
		t.Errorf("after the writes, repair compared with %d servers and the record has %d holders, expected all", len(isCompared), countHoldingReplicas(n, content))
	}
}

// Each reply takes a second, and the copy has 32 pages.
func TestCopyUnderBulkWritesPullsEachRecordOnceFromSeveralSources(t *testing.T) {
	const recordCount, maxDuration = 16_384, 24 * time.Second
	n, isRunning := simtest.NewNetwork(t, 10, 0, disableRepair, useLongRequestTimeout), true
	n.Run(2 * n.Config.MembershipLease)
	plantMany(n, recordCount, n.GetServers())
	for _, server := range n.GetServers() {
		delayReconcile(server)
	}
	joiner, count := n.AddPeer(config.RoleServer, simtest.OldVersion), countTransfers(n)
	startBulkWrites(n, &isRunning)
	if !n.WaitUntil(maxDuration, joiner.Peer.GetHolder(simtest.OldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up after %v", maxDuration)
	}
	if count.recordCount > recordCount*21/20 {
		t.Errorf("the sources sent %d records, expected about %d", count.recordCount, recordCount)
	}
}

// Half of the survivors lack 2,000 records, and one of the others has a record of its own.
func TestSpreadUnderBulkWritesSkipsLaggards(t *testing.T) {
	const missingCount = 2000
	n, isRunning := simtest.NewNetwork(t, 21, 0, disableRepair), true
	n.Run(2 * n.Config.MembershipLease)
	startBulkWrites(n, &isRunning)
	content := n.NewContents(1)[0]
	servers := n.GetClosest(simtest.OldVersion, locate(content))
	plantMany(n, missingCount, servers[:11])
	n.Plant(content, servers[1:2])
	count := countTransfers(n)
	servers[0].Crash()
	n.Run(2 * n.Config.MembershipLease)
	if holderCount := countHoldingReplicas(n, content); holderCount < 3 || count.recordCount >= 2*missingCount {
		t.Errorf("the record has %d holders and the spread sent %d records, expected at least 3 and under %d", holderCount, count.recordCount, 2*missingCount)
	}
}
