package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// startBulkWrites announces 200 ids a second while isRunning is true.
func (n *network) startBulkWrites(isRunning *bool) {
	if *isRunning {
		n.oldClient.Peer.Provide(n.newContents(200), 0, func([]announce.Result, error) {})
		n.oldClient.Host.AfterFunc(time.Second, func() { n.startBulkWrites(isRunning) })
	}
}

// One server has a record that no other can pull from it.
func TestRepairUnderBulkWritesComparesOnlyItsSample(t *testing.T) {
	n, isRunning := newNetwork(t, 10, 0), true
	n.startBulkWrites(&isRunning)
	n.Run(10 * time.Second)
	servers, content := n.getServers(), n.newContents(1)[0]
	replaceReconcile(servers[0], func(*wire.Reconcile, *wire.ReconcileReply) *wire.ReconcileReply { return nil })
	n.plant(content, servers[:1])
	isCompared := map[identity.Endpoint]bool{}
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isReconcile := message.(*wire.Reconcile); isReconcile && from == servers[0].Endpoint {
			isCompared[to] = true
		}
	}
	if !n.WaitUntil(n.Config.RepairInterval, func() bool { return n.countHoldingReplicas(content) >= 3 }) {
		t.Fatalf("the record has %d holders after a repair interval, expected at least 3", n.countHoldingReplicas(content))
	}
	if n.Run(n.Config.RepairInterval / 2); len(isCompared) != 2 {
		t.Errorf("the round compared with %d servers during the writes, expected 2", len(isCompared))
	}
	isRunning = false
	if n.Run(2 * n.Config.RepairInterval); len(isCompared) != len(servers)-1 || n.countHoldingReplicas(content) != len(servers) {
		t.Errorf("after the writes, repair compared with %d servers and the record has %d holders, expected all", len(isCompared), n.countHoldingReplicas(content))
	}
}

// Each reply takes a second, and the copy has 32 pages.
func TestCopyUnderBulkWritesPullsEachRecordOnceFromSeveralSources(t *testing.T) {
	const recordCount, maxDuration = 16_384, 24 * time.Second
	n, isRunning := newNetwork(t, 10, 0, disableRepair, useLongRequestTimeout), true
	n.Run(2 * n.Config.MembershipLease)
	n.plantMany(recordCount, n.getServers())
	for _, server := range n.getServers() {
		delayReconcile(server)
	}
	joiner, count := n.AddPeer(config.RoleServer, oldVersion), n.countTransfers()
	n.startBulkWrites(&isRunning)
	if !n.WaitUntil(maxDuration, joiner.Peer.GetHolder(oldVersion).IsCaughtUp) {
		t.Errorf("the joiner has not caught up after %v", maxDuration)
	}
	if count.recordCount > recordCount*21/20 {
		t.Errorf("the sources sent %d records, expected about %d", count.recordCount, recordCount)
	}
}

// Half of the survivors lack 2,000 records, and one of the others has a record of its own.
func TestSpreadUnderBulkWritesSkipsLaggards(t *testing.T) {
	const missingCount = 2000
	n, isRunning := newNetwork(t, 21, 0, disableRepair), true
	n.Run(2 * n.Config.MembershipLease)
	n.startBulkWrites(&isRunning)
	content := n.newContents(1)[0]
	servers := n.GetClosest(oldVersion, locate(content))
	n.plantMany(missingCount, servers[:11])
	n.plant(content, servers[1:2])
	count := n.countTransfers()
	servers[0].Crash()
	n.Run(2 * n.Config.MembershipLease)
	if holderCount := n.countHoldingReplicas(content); holderCount < 3 || count.recordCount >= 2*missingCount {
		t.Errorf("the record has %d holders and the spread sent %d records, expected at least 3 and under %d", holderCount, count.recordCount, 2*missingCount)
	}
}
