package simulation_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// delayRequests makes servers, which stay members, hold the requests of sender for delay.
func delayRequests(servers []*simulation.Node, sender *simulation.Node, delay time.Duration) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if caller.Address == sender.Endpoint.Address {
				server.Host.AfterFunc(delay, func() { server.Peer.HandleRequest(caller, request, send) })
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

func TestProviderWarnsBeforeRecordsLapse(t *testing.T) {
	n := newNetwork(t, 8, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 96*time.Second, 44*time.Second })
	var log bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&log, nil))
	provider := n.AddPeer(config.RoleClient, oldVersion)
	contents := n.store(provider, 5)
	n.Partition([]*simulation.Node{provider})
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return strings.Contains(log.String(), "not renewed") }) {
		t.Fatalf("expected a warning about the renewal, got %q", &log)
	}
	n.expectFound(contents, provider)
}

func TestFiveSilentHoldersDoNotDelayAnAnnounce(t *testing.T) {
	n := newNetwork(t, 20, 0)
	n.store(n.oldClient, 1)
	delayRequests(n.getServers()[:n.Config.FaultCount], n.oldClient, time.Hour)
	startTime := n.Elapsed()
	n.store(n.oldClient, 600) // two requests for each server
	if elapsed := n.Elapsed() - startTime; elapsed >= n.Config.RequestTimeout {
		t.Errorf("the announce took %v of virtual time, expected less than one request timeout", elapsed)
	}
}

// The prompt servers acknowledge every retry, and the others each after its timeout.
func TestRepeatedAndLateAcknowledgementsConfirmNothing(t *testing.T) {
	for _, promptCount := range []int{0, 1, 2, 14} {
		t.Run(fmt.Sprint(promptCount, " prompt servers"), func(t *testing.T) {
			n := newNetwork(t, 20, 0)
			n.store(n.oldClient, 1)
			delayRequests(n.getServers()[promptCount:], n.oldClient, 2*n.Config.RequestTimeout)
			acknowledgementCount := 0
			n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
				if reply, isReply := message.(*wire.StoreReply); isReply && to == n.oldClient.Endpoint && reply.Receipt.IsAcknowledged {
					acknowledgementCount++
				}
			}
			results, err := n.oldClient.Provide(n.newContents(1)...)
			if err != nil || results[0].IsStored || results[0].HolderCounts[oldVersion] != promptCount {
				t.Fatalf("expected UNCONFIRMED on %d holders, got %+v, %v", promptCount, results, err)
			}
			if acknowledgementCount < keyspace.ReplicaCount {
				t.Fatalf("servers sent %d acknowledgements, expected enough for a false quorum", acknowledgementCount)
			}
		})
	}
}

// trackWrites records the highest number of unanswered Store requests of provider.
func (n *network) trackWrites(provider *simulation.Node) (peakCount *int) {
	pendingCount, peakCount := 0, new(int)
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == provider.Endpoint {
			pendingCount++
		} else if _, isReply := message.(*wire.StoreReply); isReply && to == provider.Endpoint {
			pendingCount--
		}
		*peakCount = max(*peakCount, pendingCount)
	}
	return peakCount
}

func TestBurstOfAnnouncesIsQueuedAndStored(t *testing.T) {
	const announceCount, serverCount, maxConcurrentAnnounceCount = 300, 8, 64
	n := newNetwork(t, serverCount, 0)
	n.store(n.oldClient, 1)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 200 * time.Millisecond, true }
	storedCount, peakCount := 0, n.trackWrites(n.oldClient)
	for _, content := range n.newContents(announceCount) {
		n.oldClient.Peer.Provide([][]byte{content}, 0, func(results []announce.Result, err error) {
			if err == nil && results[0].IsStored {
				storedCount++
			}
		})
	}
	if !n.RunUntil(time.Minute, func() bool { return storedCount == announceCount }) || *peakCount > maxConcurrentAnnounceCount*serverCount {
		t.Fatalf("%d of %d announces were stored, with up to %d pending requests", storedCount, announceCount, *peakCount)
	}
}

func TestBulkAnnounceWritesToFewServersAtOnce(t *testing.T) {
	const regionBitCount, regionSize, maxConcurrentRegionCount = 3, 20, 4
	n := newNetwork(t, 2, 0)
	founders := n.getServers()
	for index := range regionSize << regionBitCount {
		n.addServerUnder(keyspace.NewPrefix(keyspace.Position{byte(index << (8 - regionBitCount))}, regionBitCount))
	}
	n.waitUntilReady()
	n.stop(founders...)
	n.store(n.oldClient, 100) // caches the view of every region
	peakCount := n.trackWrites(n.oldClient)
	if n.store(n.oldClient, 100); *peakCount == 0 || *peakCount > maxConcurrentRegionCount*regionSize {
		t.Errorf("up to %d requests were pending, expected 1 to %d", *peakCount, maxConcurrentRegionCount*regionSize)
	}
}

// addServerUnder starts an old server whose node id has prefix.
func (n *network) addServerUnder(prefix keyspace.Prefix) {
	server := n.AddPeer(config.RoleServer, oldVersion)
	server.Crash()
	for !prefix.Contains(server.Key.ID().Position()) {
		server.Key = virtual.NewKey(n.Random().IntN(1 << 40))
	}
	server.Endpoint.ID = server.Key.ID()
	server.Start()
}

// expectCompleteSweeps checks the holders after an announce and after a renewal.
// Repair is too rare to hide a key that a sweep missed.
func (n *network) expectCompleteSweeps() {
	n.t.Helper()
	contents := n.newContents(100)
	results, err := n.oldClient.Provide(contents...)
	for _, result := range results {
		if expected := len(n.getServers()) >= n.Config.GetQuorums().GetMinMemberCount(); result.IsStored != expected {
			n.t.Fatalf("IsStored is %t, expected %t", result.IsStored, expected)
		}
	}
	if err != nil {
		n.t.Fatal(err)
	}
	n.expectHolders(oldVersion, contents)
	n.Run(n.Config.RecordLifetime)
	n.expectHolders(oldVersion, contents)
}

func useRareRepair(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval, p.RepairInterval = 24*time.Second, 11*time.Second, time.Hour
}

func TestSweepReachesEveryKeyInSmallNetworks(t *testing.T) {
	for _, serverCount := range []int{1, 2, 7, 8, 19, 20, 21, 25} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			n := newNetwork(t, max(serverCount, 2), 0, useRareRepair) // a server without contacts is not ready
			crash(n.getServers()[serverCount:]...)
			n.Run(2 * n.Config.MembershipLease)
			n.expectCompleteSweeps()
		})
	}
}

func TestSweepReachesEveryKeyWhenNodeIDsCluster(t *testing.T) {
	for _, outlierCount := range []int{2, 50} {
		t.Run(fmt.Sprint(outlierCount, " servers outside the cluster"), func(t *testing.T) {
			n := newNetwork(t, outlierCount, 0, useRareRepair)
			for range 45 {
				n.addServerUnder(keyspace.NewPrefix(keyspace.Position{0xa5}, 7))
			}
			n.waitUntilReady()
			n.expectCompleteSweeps()
		})
	}
}

func TestReplyForKeyWith30000ProvidersIsOnePage(t *testing.T) {
	n := newNetwork(t, 2, 0)
	server, scheme := n.getServers()[0], simulation.GetScheme(oldVersion)
	var records []record.Record
	for index := range 30_000 {
		records = append(records, storetest.NewRecord(scheme, storetest.NewLease(storetest.NewPeerID(index), 1, 1, n.Now().Add(time.Minute).UnixMilli()), 1, 0))
	}
	_, err := server.Disk.Stores[oldVersion].Put(server.Key.ID(), records, nil)
	storetest.RequireNoError(t, err)
	read := &wire.Read{ReaderVersion: oldVersion, Multihash: records[0].Entry.Key}
	reply, err := n.sendRequest(n.oldClient, server, &wire.Query{Context: wire.Context{Keyspace: oldVersion}, Read: read})
	storetest.RequireNoError(t, err)
	const minRecordSize, maxRecordSize = 160, 200 // a record has an id and two signatures
	if size := len(wire.Encode(reply)); size < record.MaxPageSize*minRecordSize || size > record.MaxPageSize*maxRecordSize {
		t.Errorf("the reply has %d bytes, expected one page of %d records", size, record.MaxPageSize)
	}
}

func TestLiveProviderIsFoundBehind1000ExpiredOnes(t *testing.T) {
	n := newNetwork(t, 8, 0, func(p *config.Parameters) { p.ClockTolerance = time.Minute })
	contents := n.store(n.oldClient, 1)
	var expired []record.Record
	for index := 0; len(expired) < 1000; index++ {
		if key := virtual.NewKey(index); key.ID().Compare(n.oldClient.Key.ID()) < 0 { // pages ascend by provider
			lease := storetest.NewLease(key.ID(), 1, 1, n.Now().UnixMilli())
			lease.Sign(n.Config.ID, key)
			expired = append(expired, record.NewRecord(simulation.GetScheme(oldVersion), n.Config.ID, contents[0], record.NewClaim(n.Config.ID, key, 1, contents[0]), lease))
		}
	}
	for _, server := range n.getServers() {
		_, err := server.Disk.Stores[oldVersion].Put(server.Key.ID(), expired, nil)
		storetest.RequireNoError(t, err)
	}
	n.expectFound(contents, n.oldClient)
}

func TestOldAddressLosesAfterASplitHeals(t *testing.T) {
	n := newNetwork(t, 20, 0)
	contents, provider := n.storeAndExit(oldVersion, 10)
	n.Partition(n.getServers()[:n.Config.FaultCount])
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Start()
	n.Run(2 * time.Second)
	provider.Crash()
	n.Heal()
	for range 2 { // before and after repair
		n.expectFound(contents, provider)
		if addresses := n.expectOutcome(n.oldClient, contents[0], lookup.Found).Providers[0].Addresses; len(addresses) != 1 {
			t.Fatalf("the provider has %d addresses, expected only the new one", len(addresses))
		}
		n.Run(n.Config.RepairInterval)
	}
}

func TestPeersThatStartOfflineJoinLater(t *testing.T) {
	n := newNetwork(t, 8, 0)
	late := []*simulation.Node{n.AddPeer(config.RoleServer, oldVersion), n.AddPeer(config.RoleClient, newVersion)}
	n.Partition(late)
	contents := n.store(n.oldClient, 5)
	n.Run(5 * time.Minute)
	n.Heal()
	n.waitUntilReady()
	n.expectFound(contents, n.oldClient, late...)
	n.expectHolders(oldVersion, contents)
}
