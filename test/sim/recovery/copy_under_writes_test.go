package recovery_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// partialWriter puts each batch on about three quarters of the running servers, as bulk writes to saturated servers do.
type partialWriter struct {
	network    *simtest.Network
	random     *rand.Rand
	batchCount int
	// laggard gets only half as many batches.
	laggard *simulation.Node
}

const partialBatchSize = 100

func (w *partialWriter) writeBatch() {
	n := w.network
	var holders []*simulation.Node
	for _, server := range n.GetServers() {
		if w.random.IntN(4) > 0 && (server != w.laggard || w.random.IntN(2) == 0) {
			holders = append(holders, server)
		}
	}
	w.batchCount++
	putCopies(n, holders, newSigner(n, w.batchCount).newRecords(n.NewContents(partialBatchSize), n.Now().Add(simtest.RecordLifetime)))
}

// Each source lacks a quarter of the records, 1,000 more arrive each second, and every step of every server takes 30 ms.
// The longer the pulls take, the more they find to pull (bug 377).
func TestPullsFromStoresThatAreBeingWrittenEnd(t *testing.T) {
	const initialBatchCount, maxDuration, maxRequestCount = 400, 18 * time.Second, 300
	n := simtest.NewNetwork(t, 19, 0, disableRepair)
	n.Run(2 * n.Config.MembershipLease)
	laggard := n.GetServers()[0]
	writer := &partialWriter{network: n, random: laggard.Host.Random(), laggard: laggard}
	for range initialBatchCount {
		writer.writeBatch()
	}
	filterRequests(n.GetServers(), func(*simulation.Node, *wire.Reconcile) bool { return true })
	n.DiskDelay = func() time.Duration { return 30 * time.Millisecond }
	delayReads(10*time.Millisecond, n.GetServers()...)
	n.Run(time.Second)
	runningCount, initialCount := 0, countEntries([]*simulation.Node{laggard})
	for _, source := range n.GetServers()[1:] {
		runningCount++
		laggard.Host.AfterFunc(0, func() {
			session := laggard.Peer.GetHolder(simtest.OldVersion).NewPullSession(wire.PurposeCatchUp, source.Endpoint, keyspace.FullSet())
			session.NeedsSource = true
			session.Start(func(result reconcile.Outcome) {
				if runningCount--; result.Err != nil {
					t.Error(result.Err)
				}
			})
		})
	}
	var count transferCount
	n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isRequest := message.(*wire.Reconcile); isRequest && from == laggard.Endpoint {
			count.requestCount++
		} else if reply, isReply := message.(*wire.ReconcileReply); isReply && to == laggard.Endpoint {
			count.addBatch(&reply.Batch)
			count.byteCount += len(encoded)
		}
	}
	startTime := n.Elapsed()
	for ; runningCount > 0 && n.Elapsed()-startTime < maxDuration; n.Run(100 * time.Millisecond) {
		writer.writeBatch()
	}
	addedCount := countEntries([]*simulation.Node{laggard}) - initialCount
	t.Logf("%v for %d new entries: %+v", n.Elapsed()-startTime, addedCount, count)
	if runningCount > 0 || count.requestCount > maxRequestCount || count.recordCount > addedCount {
		t.Errorf("%d pulls are running after %+v, expected none after at most %d requests and %d records", runningCount, count, maxRequestCount, addedCount)
	}
}

// The bulk writes have ended. A removal then makes all survivors compare their stores at once.
func TestSpreadSendsALaggardEachRecordAboutOnce(t *testing.T) {
	const sharedCount, missingCount, laggardCount = 4000, 2000, 5
	n := simtest.NewNetwork(t, 20, 0, func(p *config.Parameters) { p.RepairInterval = time.Minute })
	n.Run(2 * n.Config.MembershipLease)
	servers := n.GetServers()
	plantMany(n, sharedCount, servers)
	plantMany(n, missingCount, servers[laggardCount:])
	n.DiskDelay = func() time.Duration { return 20 * time.Millisecond }
	count := countTransfers(n)
	servers[len(servers)-1].Crash()
	n.Run(n.Config.RepairInterval + n.Config.MembershipLease)
	for _, laggard := range servers[:laggardCount] {
		expectEntryCount(n, laggard, sharedCount+missingCount)
	}
	if t.Logf("%+v", *count); count.recordCount > laggardCount*missingCount*7/5 {
		t.Errorf("repair sent %d records, expected about %d", count.recordCount, laggardCount*missingCount)
	}
}
