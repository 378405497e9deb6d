package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// limitStoreRate makes server store entriesPerSecond, and refuse a Store that would wait over a second.
// A Store waits before the handler for the earlier ones, and then for its own write to the disk.
func limitStoreRate(n *simtest.Network, server *simulation.Node, entriesPerSecond int) {
	var idleTime time.Duration
	var storeCount, diskWriteCount int
	n.T.Cleanup(func() {
		if diskWriteCount <= storeCount/2 {
			n.T.Errorf("%d of the %d Stores of %s started disk work in their handler, expected most", diskWriteCount, storeCount, server.Name)
		}
	})
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		switch store, isStore := request.(*wire.Store); {
		case !isStore:
			server.Peer.HandleRequest(caller, request, send)
		case idleTime-n.Elapsed() > time.Second:
			send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
		default:
			storeCount++
			writeDuration := time.Duration(len(store.Batch.Entries)) * time.Second / time.Duration(entriesPerSecond)
			caller.QueueDelay = max(idleTime-n.Elapsed(), 0)
			idleTime = n.Elapsed() + caller.QueueDelay + writeDuration
			server.Host.AfterFunc(caller.QueueDelay, func() {
				n.DiskDelay = func() time.Duration {
					n.DiskDelay = nil
					diskWriteCount++
					return writeDuration
				}
				if server.Peer.HandleRequest(caller, request, send); n.DiskDelay != nil && store.Admission == nil {
					n.T.Fatal("the handler of a Store started no disk work")
				}
				n.DiskDelay = nil // a Store that waits for its admission has had its time in the queue
			})
		}
	}))
}

// The providers offer at once what the servers need 10 s to store.
func TestBusyServersGetEachEntryAboutOnce(t *testing.T) {
	const serverCount, providerCount, idCount, entriesPerSecond = 8, 40, 250, 1000
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime, func(p *config.Parameters) { p.RepairInterval = 10 * time.Minute })
	n.Run(2 * n.Config.MembershipLease) // the first repair
	var providers []*simulation.Node
	for range providerCount {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.OldVersion))
	}
	n.WaitUntilReady()
	for _, server := range n.GetServers() {
		limitStoreRate(n, server, entriesPerSecond)
	}
	traffic, startTime, storedCount := n.ObserveWrites(providers...), n.Elapsed(), 0
	for _, provider := range providers {
		provider.Peer.Provide(n.NewContents(idCount), 0, func(results []announce.Result, _ error) {
			storedCount += len(slices.DeleteFunc(results, func(result announce.Result) bool { return !result.IsStored }))
		})
	}
	const maxDuration = providerCount * idCount * time.Second / entriesPerSecond * 5 / 4
	if !n.WaitUntil(maxDuration, func() bool { return storedCount == providerCount*idCount }) {
		t.Errorf("%d of %d ids were stored after %v", storedCount, providerCount*idCount, n.Elapsed()-startTime)
	}
	if copyCount := serverCount * providerCount * idCount; traffic.EntryCount > copyCount*105/100 {
		t.Errorf("the providers sent %d entries for %d copies, expected at most 5%% more", traffic.EntryCount, copyCount)
	}
}

// announceOverLink returns the bytes per second of a bulk announce on an uplink with a round
// trip of 80 ms, and the ascending queueing delays of the messages after warmUp.
func announceOverLink(n *simtest.Network, bytesPerSecond int, maxJitter, warmUp time.Duration) (rate int, delays []time.Duration) {
	var size, byteCount int
	var idleTime time.Duration
	n.Observe = func(_, _ identity.Endpoint, _ wire.Message, encoded []byte) { size = len(encoded) }
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from != n.OldClient.Endpoint {
			return 40 * time.Millisecond, true
		}
		delays = append(delays, max(idleTime-n.Elapsed(), 0))
		idleTime, byteCount = max(idleTime, n.Elapsed())+time.Duration(size)*time.Second/time.Duration(bytesPerSecond), byteCount+size
		return idleTime - n.Elapsed() + 40*time.Millisecond + time.Duration(n.Random().Int64N(int64(maxJitter)+1)), true
	}
	n.OldClient.Crash() // so that it has no round trips of the earlier link
	n.OldClient.Start()
	n.WaitUntilReady()
	startTime := n.Elapsed()
	if warmUp > 0 {
		n.AfterFunc(warmUp, func() { delays = nil })
	}
	n.Store(n.OldClient, 8000)
	slices.Sort(delays)
	return int(float64(byteCount) / (n.Elapsed() - startTime).Seconds()), delays
}

func TestBulkAnnounceUsesASlowLinkWithoutALongQueue(t *testing.T) {
	const bytesPerSecond, maxQueueDelay = 2_500_000, 60 * time.Millisecond
	rate, delays := announceOverLink(simtest.NewNetwork(t, 20, 0), bytesPerSecond, 0, 0)
	if queueDelay := delays[len(delays)*95/100]; rate < bytesPerSecond/2 || queueDelay > maxQueueDelay {
		t.Errorf("the announce sent %d B/s with a queue of %v, expected at least %d B/s and at most %v", rate, queueDelay, bytesPerSecond/2, maxQueueDelay)
	}
}

// The link holds little more than one request in a round trip. It needs 2.1 s for the
// initial window of 256 KiB, and the queue must be gone after twice that time.
func TestBulkAnnounceKeepsTheQueueOfAVerySlowLinkShort(t *testing.T) {
	const bytesPerSecond, maxQueueDelay = 125_000, 150 * time.Millisecond
	const warmUp = 2 * (256 << 10) * time.Second / bytesPerSecond
	rate, delays := announceOverLink(simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime), bytesPerSecond, 0, warmUp)
	if queueDelay := delays[len(delays)*99/100]; rate < bytesPerSecond/2 || queueDelay > maxQueueDelay {
		t.Errorf("the announce sent %d B/s with a queue of %v, expected at least %d B/s and at most %v", rate, queueDelay, bytesPerSecond/2, maxQueueDelay)
	}
}

// In one announce, 4.1% to 5.3% of the messages wait behind the initial window. The limit
// of 5% therefore applies to the messages of several seeds together, and one of 6% to each.
func TestInitialWindowDelaysFewMessagesOfAVerySlowLink(t *testing.T) {
	const seedCount, bytesPerSecond, maxQueueDelay = 16, 125_000, 150 * time.Millisecond
	t.Parallel()
	assertPercentile := func(t testing.TB, delays []time.Duration, percentile int) {
		if queueDelay := slices.Sorted(slices.Values(delays))[len(delays)*percentile/100]; queueDelay > maxQueueDelay {
			t.Fatalf("the %dth percentile of %d queueing delays is %v, expected at most %v", percentile, len(delays), queueDelay, maxQueueDelay)
		}
	}
	var delaysBySeed [seedCount][]time.Duration
	for seed := range uint64(seedCount) {
		_, delaysBySeed[seed] = announceOverLink(simtest.NewSeededNetwork(t, 1+seed, 8, 0, simtest.UseProductionLifetime), bytesPerSecond, 0, 0)
		assertPercentile(t, delaysBySeed[seed], 94)
	}
	assertPercentile(t, slices.Concat(delaysBySeed[:]...), 95)
	knownbug.AllowFailure(t, 26, func(t testing.TB) {
		for _, delays := range delaysBySeed {
			assertPercentile(t, delays, 95)
		}
	})
}

// Readers choose their prefixes by a server's mean density, so no part of its range may fill first.
func TestProvidersBeginAtDifferentKeys(t *testing.T) {
	const announceCount = 8
	n := simtest.NewNetwork(t, 30, 0, simtest.UseProductionLifetime)
	server := n.GetServers()[0]
	lowestCount := 0
	for range announceCount {
		var positions []keyspace.Position
		n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
			if store, isStore := message.(*wire.Store); isStore && from == n.OldClient.Endpoint && to == server.Endpoint {
				for _, entry := range store.Batch.Entries {
					positions = append(positions, simulation.GetScheme(simtest.OldVersion).Locate(entry.Key))
				}
			}
		}
		if n.Store(n.OldClient, 200); positions[0] == slices.MinFunc(positions, keyspace.Position.Compare) {
			lowestCount++
		}
	}
	if lowestCount == announceCount {
		t.Errorf("all %d announces began with their lowest key", announceCount)
	}
}

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	const minRate = 1_000_000
	simtest.RunWithSeeds(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8}, func(t *testing.T, seed uint64) {
		if rate, _ := announceOverLink(simtest.NewSeededNetwork(t, seed, 20, 0), 100_000_000, 50*time.Millisecond, 0); rate < minRate {
			t.Errorf("the announce sent %d B/s, expected at least %d", rate, minRate)
		}
	})
}

func TestLongerRouteIsNotTakenForAQueue(t *testing.T) {
	const maxDuration = 3 * time.Second
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Store(n.OldClient, 500)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 100 * time.Millisecond, true }
	for deadline := n.Elapsed() + time.Minute; n.Elapsed() < deadline; n.Run(5 * time.Second) {
		n.Store(n.OldClient, 500)
	}
	startTime := n.Elapsed()
	if n.Store(n.OldClient, 2000); n.Elapsed()-startTime > maxDuration {
		t.Errorf("the announce took %v, expected at most %v", n.Elapsed()-startTime, maxDuration)
	}
}

func TestRenewalPassesAServerThatRefusesStores(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	server, content := n.GetServers()[0], n.Store(n.OldClient, 1)[0]
	stored := server.GetRecords(simtest.OldVersion, content)[0]
	context, caller := wire.Context{Keyspace: simtest.OldVersion}, host.Caller{ID: n.OldClient.Key.ID()}
	isRefused := false
	for !isRefused { // no Store ends before the network runs
		server.Peer.HandleRequest(caller, &wire.Store{Context: context, Batch: record.NewBatch([]record.Record{stored})}, func(wire.Message) { isRefused = true })
	}
	reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
		server.Peer.HandleRequest(caller, &wire.Extend{Context: context, Leases: []*record.Lease{stored.Lease}}, done)
	})
	if extended, isReply := reply.(*wire.ExtendReply); !isReply || len(extended.Cells) != 1 {
		t.Errorf("the renewal got %+v, expected one cell", reply)
	}
}

// The servers of the old keyspace have no room until the network is in new-only.
func TestWaitingWriteDisclosesNothingAfterItsKeyspaceIsDropped(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	isFull, storeCount := true, 0
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if reserve, isReserve := request.(*wire.Reserve); isReserve && isFull && reserve.Context.Keyspace == simtest.OldVersion {
				send(&wire.ReserveReply{Context: wire.Context{Keyspace: simtest.OldVersion}, RetryMilliseconds: 1000})
				return
			}
			if intent, isIntent := request.(*wire.Intent); isIntent && isFull && intent.Context.Keyspace == simtest.OldVersion {
				withoutGrant := *intent
				withoutGrant.NeedsGrant, request = false, &withoutGrant
			}
			if store, isStore := request.(*wire.Store); isStore && store.Context.Keyspace == simtest.OldVersion {
				storeCount++
			}
			server.Peer.HandleRequest(caller, request, send)
		}))
	}
	var results []announce.Result
	n.NewClient.Peer.Provide(n.NewContents(100), 5*time.Minute, func(finished []announce.Result, _ error) { results = finished })
	n.MoveToNewOnly()
	isFull = false
	if n.Run(10 * time.Second); storeCount > 0 || len(results) == 0 || !results[0].IsStored {
		t.Errorf("the old keyspace got %d requests and the call has %d results, expected none and STORED", storeCount, len(results))
	}
}
