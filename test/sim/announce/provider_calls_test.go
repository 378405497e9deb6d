package announce_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestStreamStoresAnIDThatWasWithdrawnBetweenItsOccurrences(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents, bulk := n.NewContents(10), n.OldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {})
	n.AddToBulk(bulk, contents)
	n.WithdrawAtExpiry(n.OldClient, contents[:1])
	n.AddToBulk(bulk, contents[:1])
	n.Run(time.Second)
	n.Store(n.OldClient, 1) // replaces the shared lease
	progress := simulation.Await(n.Cluster, func(done func(announce.Progress)) {
		bulk.Flush(func(progress announce.Progress, _ error) { done(progress) })
	})
	if progress.AcceptedCount != len(contents) || progress.StoredCount != len(contents) || progress.DuplicateCount != 1 {
		t.Errorf("got %+v, expected %d stored and 1 duplicate", progress, len(contents))
	}
	n.ExpectFound(contents, n.OldClient)
}

func TestQueuedCallEndsAtItsTimeoutAndKeepsItsOrder(t *testing.T) {
	const timeout = time.Second
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Partition([]*simulation.Node{n.OldClient})
	provider, endedCount := n.OldClient.Peer, 0
	provide := func(timeout time.Duration, contents ...[]byte) {
		provider.Provide(contents, timeout, func(results []announce.Result, err error) {
			if endedCount++; err != nil || len(results) != len(contents) {
				t.Errorf("Provide returned %+v and %v", results, err)
			}
		})
	}
	for _, content := range n.NewContents(70) { // more than can run at once
		provide(time.Minute, content)
	}
	// The first is withdrawn and provided again, the second is withdrawn, and the third stays.
	contents, withdrawnCount := n.NewContents(3), 0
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
	n.ExpectFound([][]byte{contents[0], contents[2]}, n.OldClient)
	if count := n.OldClient.Disk.Catalog.GetCount(); count != 72 || endedCount != 72 {
		t.Errorf("the catalog has %d ids and %d calls have ended, expected 72 of each", count, endedCount)
	}
}

func TestOldProviderWithALowRateConvertsEachIDAboutOnce(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	n.OldClient.Crash()
	n.OldClient.MaxAnnounceRate = 12_000
	n.OldClient.Start()
	n.WaitUntilReady()
	traffic := n.ObserveWrites(n.OldClient)
	contents := n.Store(n.OldClient, 1100)
	// The call converts them, and the index of the catalog does so again.
	if maxCount := 2 * (wire.DelegateCount + 1) * len(contents); traffic.ConvertedCount > maxCount {
		t.Errorf("bridges got %d ids, expected at most %d", traffic.ConvertedCount, maxCount)
	}
	n.ExpectFound(contents[:10], n.OldClient, n.NewClient)
}

func TestStepBackAndForwardResendsAtThePaceOfTheRenewal(t *testing.T) {
	const idCount, maxByteRate = 4000, 300_000
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(20*time.Minute, 9*time.Minute))
	n.WaitForPhase("prefer-new")
	n.Run(2 * time.Second)
	n.Store(n.OldClient, idCount)
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPolicy("no v2 writes", func(p *policy.Policy) bool { return !p.Required.Contains(simtest.NewVersion) })
	n.WaitForReportedPhase(migration.ServeBoth)
	added := n.Store(n.OldClient, 10)
	traffic := n.ObserveWrites(n.OldClient)
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval + 20*time.Second)
	if peak := slices.Max(slices.Collect(maps.Values(traffic.ByteCounts))); peak > maxByteRate {
		t.Errorf("the provider sent %d bytes in one second, expected at most %d", peak, maxByteRate)
	}
	n.ExpectHolders(simtest.NewVersion, added)
}

func TestLongestTimeoutOutlastsAnOutage(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Partition([]*simulation.Node{n.OldClient})
	n.AfterFunc(30*time.Second, n.Heal)
	results := simulation.Await(n.Cluster, func(done func([]announce.Result)) {
		n.OldClient.Peer.Provide(n.NewContents(1), math.MaxInt64, func(results []announce.Result, _ error) { done(results) })
	})
	if len(results) != 1 || !results[0].IsStored {
		t.Errorf("the call ended at %v with %+v, expected STORED", n.Elapsed(), results)
	}
}

func TestWaitingWithdrawalDoesNotUndoALaterStream(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.RefuseWrites()
	contents := n.NewContents(70) // more than can run at once
	for _, content := range contents {
		n.OldClient.Peer.Provide([][]byte{content}, 0, func([]announce.Result, error) {})
	}
	last, withdrawnCount := contents[len(contents)-1:], 0
	n.OldClient.Peer.Withdraw(last, func(count int, _ error) { withdrawnCount = count })
	n.AddToBulk(n.OldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), last)
	n.AcceptWrites()
	n.Run(20 * time.Second)
	if count := n.OldClient.Disk.Catalog.GetCount(); count != len(contents) || withdrawnCount != 1 {
		t.Errorf("the catalog has %d ids after the withdrawal of %d, expected %d and 1", count, withdrawnCount, len(contents))
	}
}

// The transfer takes about two lifetimes.
func TestLongBulkAnnounceDelaysNoRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	early, contents := n.StoreAtRate(200_000, 20), n.NewContents(announce.MaxCallSize+1)
	bulk, isFlushed := n.OldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), false
	n.AddToBulk(bulk, contents)
	bulk.Flush(func(announce.Progress, error) { isFlushed = true })
	for range 10 * n.Config.RecordLifetime / time.Second {
		if status := n.OldClient.Peer.GetStatus().Provider; isFlushed && status.UnconfirmedCount == 0 && !status.IsAtRisk {
			break
		}
		n.ExpectFindableFor(time.Second, early)
	}
	n.ExpectFindableFor(n.Config.RecordLifetime, early)
	if lapsedCount, status := n.CountLapsed(simtest.OldVersion, contents), n.OldClient.Peer.GetStatus().Provider; lapsedCount > 0 || status.IsAtRisk {
		t.Errorf("%d ids of the stream have no record at %v, and the status is %+v", lapsedCount, n.Elapsed(), status)
	}
}

// Providers of earlier releases sign by their own clock alone.
func TestServersAcknowledgeNoExpiredLease(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	provider, server, content := n.OldClient, n.GetServers()[0], n.Store(n.OldClient, 1)[0]
	stored := server.GetRecords(simtest.OldVersion, content)[0]
	context := wire.Context{Keyspace: simtest.OldVersion, ViewEpoch: server.Peer.GetStatus().Keyspaces[0].ViewEpoch}
	for _, remaining := range []time.Duration{time.Minute, -time.Minute} {
		stored.Lease = &record.Lease{Sequence: 1, Expiry: n.Now().Add(remaining).UnixMilli(), Serials: stored.Lease.Serials}
		stored.Lease.Sign(n.Config.ID, provider.Key)
		for _, request := range []wire.Message{
			&wire.Store{Context: context, Batch: record.NewBatch([]record.Record{stored})},
			&wire.Extend{Context: context, Leases: []*record.Lease{stored.Lease}},
		} {
			reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
				provider.Host.Call(server.Endpoint, request, host.CallOptions{Timeout: time.Second}, func(reply wire.Message, _ error) { done(reply) })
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

func TestManySmallCallsDelayNoRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	early := n.StoreAtRate(30_000, 20)
	for range 6 {
		n.OldClient.Peer.Provide(n.NewContents(500), 0, func([]announce.Result, error) {})
	}
	n.ExpectFindableFor(2*n.Config.RecordLifetime, early)
}

func TestConversionsOfALongStreamDelayNoRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseShortLifetime)
	n.WaitForNewOnly()
	early := n.StoreAtRate(10_000, 20)
	n.Run(5 * time.Second)
	n.AddToBulk(n.OldClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), n.NewContents(10_000))
	n.ExpectFindableFor(2*n.Config.RecordLifetime, early)
}

func TestConcurrentListsSendEachEntryOnce(t *testing.T) {
	const serverCount, chunkCount = 8, 2
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime)
	provider := n.OldClient.Peer.GetProvider()
	bulks := []*announce.Bulk{provider.NewBulk(0, func(announce.Progress) {}), provider.NewBulk(0, func(announce.Progress) {})}
	for range chunkCount {
		for _, bulk := range bulks {
			n.AddToBulk(bulk, n.NewContents(announce.MaxCallSize/chunkCount+1))
		}
	}
	traffic, storedCount := n.ObserveWrites(n.OldClient), 0
	for _, bulk := range bulks {
		bulk.Flush(func(progress announce.Progress, _ error) { storedCount += progress.StoredCount })
	}
	if !n.WaitUntil(time.Minute, func() bool { return storedCount == n.ContentCount }) {
		t.Fatalf("%d of %d ids are stored", storedCount, n.ContentCount)
	}
	if expectedCount := serverCount * n.ContentCount; traffic.EntryCount > expectedCount {
		t.Errorf("the provider sent %d entries, expected %d", traffic.EntryCount, expectedCount)
	}
}
