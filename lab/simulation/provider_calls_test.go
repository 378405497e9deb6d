package simulation_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestStreamStoresAnIDThatWasWithdrawnBetweenItsOccurrences(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	contents, bulk := n.newContents(10), n.oldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {})
	n.addToBulk(bulk, contents)
	n.withdraw(n.oldClient, contents[:1])
	n.addToBulk(bulk, contents[:1])
	n.Run(time.Second)
	n.store(n.oldClient, 1) // replaces the shared lease
	progress := simulation.Await(n.Cluster, func(done func(announce.Progress)) {
		bulk.Flush(func(progress announce.Progress, _ error) { done(progress) })
	})
	if progress.AcceptedCount != len(contents) || progress.StoredCount != len(contents) || progress.DuplicateCount != 1 {
		t.Errorf("got %+v, expected %d stored and 1 duplicate", progress, len(contents))
	}
	n.expectFound(contents, n.oldClient)
}

func TestQueuedCallEndsAtItsTimeoutAndKeepsItsOrder(t *testing.T) {
	const timeout = time.Second
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.Partition([]*simulation.Node{n.oldClient})
	provider, endedCount := n.oldClient.Peer, 0
	provide := func(timeout time.Duration, contents ...[]byte) {
		provider.Provide(contents, timeout, func(results []announce.Result, err error) {
			if endedCount++; err != nil || len(results) != len(contents) {
				t.Errorf("Provide returned %+v and %v", results, err)
			}
		})
	}
	for _, content := range n.newContents(70) { // more than can run at once
		provide(time.Minute, content)
	}
	// The first is withdrawn and provided again, the second is withdrawn, and the third stays.
	contents, withdrawnCount := n.newContents(3), 0
	countWithdrawn := func(count int, _ error) { withdrawnCount += count }
	provide(time.Minute, contents[0])
	provider.Withdraw(contents[:1], countWithdrawn)
	provide(timeout, contents...)
	provider.Withdraw(contents[1:2], countWithdrawn)
	if n.Run(2 * timeout); endedCount != 1 || withdrawnCount != 2 {
		t.Fatalf("%d calls and the withdrawal of %d ids have ended, expected 1 and 2", endedCount, withdrawnCount)
	}
	n.Heal()
	n.Run(20 * time.Second)
	n.expectFound([][]byte{contents[0], contents[2]}, n.oldClient)
	if count := n.oldClient.Disk.Catalog.GetCount(); count != 72 || endedCount != 72 {
		t.Errorf("the catalog has %d ids and %d calls have ended, expected 72 of each", count, endedCount)
	}
}

func TestOldProviderWithALowRateConvertsEachIDAboutOnce(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.waitForNewOnly()
	n.oldClient.Crash()
	n.oldClient.MaxAnnounceRate = 12_000
	n.oldClient.Start()
	n.waitUntilReady()
	traffic := n.observeWrites(n.oldClient)
	contents := n.store(n.oldClient, 1100)
	// The call converts them, and the index of the catalog does so again.
	if maxCount := 2 * (wire.DelegateCount + 1) * len(contents); traffic.convertedCount > maxCount {
		t.Errorf("bridges got %d ids, expected at most %d", traffic.convertedCount, maxCount)
	}
	n.expectFound(contents[:10], n.oldClient, n.newClient)
}

func TestStepBackAndForwardResendsAtThePaceOfTheRenewal(t *testing.T) {
	const idCount, maxByteRate = 4000, 300_000
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(20*time.Minute, 9*time.Minute))
	n.waitForPhase("prefer-new")
	n.Run(2 * time.Second)
	n.store(n.oldClient, idCount)
	n.execute(policy.CommandStepBack)
	n.waitForPolicy("no v2 writes", func(p *policy.Policy) bool { return !p.Required.Contains(newVersion) })
	n.waitForReportedPhase(migration.ServeBoth)
	added := n.store(n.oldClient, 10)
	traffic := n.observeWrites(n.oldClient)
	n.waitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval + 20*time.Second)
	if peak := slices.Max(slices.Collect(maps.Values(traffic.byteCounts))); peak > maxByteRate {
		t.Errorf("the provider sent %d bytes in one second, expected at most %d", peak, maxByteRate)
	}
	n.expectHolders(newVersion, added)
}

func TestLongestTimeoutOutlastsAnOutage(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.Partition([]*simulation.Node{n.oldClient})
	n.AfterFunc(30*time.Second, n.Heal)
	results := simulation.Await(n.Cluster, func(done func([]announce.Result)) {
		n.oldClient.Peer.Provide(n.newContents(1), math.MaxInt64, func(results []announce.Result, _ error) { done(results) })
	})
	if len(results) != 1 || !results[0].IsStored {
		t.Errorf("the call ended at %v with %+v, expected STORED", n.Elapsed(), results)
	}
}

func TestWaitingWithdrawalDoesNotUndoALaterStream(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.refuseWrites()
	contents := n.newContents(70) // more than can run at once
	for _, content := range contents {
		n.oldClient.Peer.Provide([][]byte{content}, 0, func([]announce.Result, error) {})
	}
	last, withdrawnCount := contents[len(contents)-1:], 0
	n.oldClient.Peer.Withdraw(last, func(count int, _ error) { withdrawnCount = count })
	n.addToBulk(n.oldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), last)
	n.acceptWrites()
	n.Run(20 * time.Second)
	if count := n.oldClient.Disk.Catalog.GetCount(); count != len(contents) || withdrawnCount != 1 {
		t.Errorf("the catalog has %d ids after the withdrawal of %d, expected %d and 1", count, withdrawnCount, len(contents))
	}
}

// The transfer takes about two lifetimes.
func TestLongBulkAnnounceDelaysNoRenewal(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	early, contents := n.storeAtRate(200_000, 20), n.newContents(announce.MaxCallSize+1)
	bulk, isFlushed := n.oldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), false
	n.addToBulk(bulk, contents)
	bulk.Flush(func(announce.Progress, error) { isFlushed = true })
	for range 10 * n.Config.RecordLifetime / time.Second {
		if status := n.oldClient.Peer.GetStatus().Provider; isFlushed && status.UnconfirmedCount == 0 && !status.IsAtRisk {
			break
		}
		n.expectFindableFor(time.Second, early)
	}
	n.expectFindableFor(n.Config.RecordLifetime, early)
	if lapsedCount, status := n.countLapsed(oldVersion, contents), n.oldClient.Peer.GetStatus().Provider; lapsedCount > 0 || status.IsAtRisk {
		t.Errorf("%d ids of the stream have no record at %v, and the status is %+v", lapsedCount, n.Elapsed(), status)
	}
}

// Providers of earlier releases sign by their own clock alone.
func TestServersAcknowledgeNoExpiredLease(t *testing.T) {
	n := newNetwork(t, 8, 0)
	provider, server, content := n.oldClient, n.getServers()[0], n.store(n.oldClient, 1)[0]
	stored := server.GetRecords(oldVersion, content)[0]
	context := wire.Context{Keyspace: oldVersion, ViewEpoch: server.Peer.GetStatus().Keyspaces[0].ViewEpoch}
	for _, remaining := range []time.Duration{time.Minute, -time.Minute} {
		stored.Lease = &record.Lease{Sequence: 1, Expiry: n.Now().Add(remaining).UnixMilli(), Serials: stored.Lease.Serials}
		stored.Lease.Sign(n.Config.ID, provider.Key)
		for _, request := range []wire.Message{
			&wire.Store{Context: context, Batch: record.NewBatch([]record.Record{stored})},
			&wire.Extend{Context: context, Leases: []*record.Lease{stored.Lease}},
		} {
			reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
				provider.Host.Call(server.Endpoint, request, time.Second, func(reply wire.Message, _ error) { done(reply) })
			})
			var receipt wire.Receipt
			switch reply := reply.(type) {
			case *wire.StoreReply:
				receipt = reply.Receipt
			case *wire.ExtendReply:
				receipt = reply.Receipt
			}
			if receipt.IsAcknowledged != (remaining > 0) {
				t.Errorf("%T with %v left got the receipt %+v", request, remaining, receipt)
			}
		}
	}
}

// storeAtRate restarts the old client with a rate limit, and returns ids that it has stored.
func (n *network) storeAtRate(rate, count int) [][]byte {
	n.oldClient.Crash()
	n.oldClient.MaxAnnounceRate = rate
	n.oldClient.Start()
	n.waitUntilReady()
	return n.store(n.oldClient, count)
}

func TestManySmallCallsDelayNoRenewal(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	early := n.storeAtRate(30_000, 20)
	for range 6 {
		n.oldClient.Peer.Provide(n.newContents(500), 0, func([]announce.Result, error) {})
	}
	n.expectFindableFor(2*n.Config.RecordLifetime, early)
}

func TestConversionsOfALongStreamDelayNoRenewal(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useShortLifetime)
	n.waitForNewOnly()
	early := n.storeAtRate(10_000, 20)
	n.Run(5 * time.Second)
	n.addToBulk(n.oldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), n.newContents(10_000))
	n.expectFindableFor(2*n.Config.RecordLifetime, early)
}
