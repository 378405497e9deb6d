package announce_test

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
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestProviderWarnsBeforeRecordsLapse(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 96*time.Second, 44*time.Second })
	var log bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&log, nil))
	provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
	contents := n.Store(provider, 5)
	n.Partition([]*simulation.Node{provider})
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return strings.Contains(log.String(), "not renewed") }) {
		t.Fatalf("expected a warning about the renewal, got %q", &log)
	}
	n.ExpectFound(contents, provider)
}

func TestFiveSilentHoldersDoNotDelayAnAnnounce(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	n.Store(n.OldClient, 1)
	simtest.DelayRequests(n.GetServers()[:n.Config.FaultCount], n.OldClient, time.Hour)
	startTime := n.Elapsed()
	n.Store(n.OldClient, 600) // two requests for each server
	if elapsed := n.Elapsed() - startTime; elapsed >= n.Config.RequestTimeout {
		t.Errorf("the announce took %v of virtual time, expected less than one request timeout", elapsed)
	}
}

// The prompt servers acknowledge every retry, and the others each after its timeout.
func TestRepeatedAndLateAcknowledgementsConfirmNothing(t *testing.T) {
	for _, promptCount := range []int{0, 1, 2, 14} {
		t.Run(fmt.Sprint(promptCount, " prompt servers"), func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0)
			n.Store(n.OldClient, 1)
			simtest.DelayRequestsButIntents(n.GetServers()[promptCount:], n.OldClient, 2*n.Config.RequestTimeout)
			acknowledgementCount := 0
			n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
				if reply, isReply := message.(*wire.StoreReply); isReply && to == n.OldClient.Endpoint && reply.Receipt.IsAcknowledged {
					acknowledgementCount++
				}
			}
			results, err := n.OldClient.Provide(n.NewContents(1)...)
			if err != nil || results[0].IsStored || results[0].HolderCounts[simtest.OldVersion] != promptCount {
				t.Fatalf("expected UNCONFIRMED on %d holders, got %+v, %v", promptCount, results, err)
			}
			if acknowledgementCount < keyspace.ReplicaCount {
				t.Fatalf("servers sent %d acknowledgements, expected enough for a false quorum", acknowledgementCount)
			}
		})
	}
}

// trackWrites records the highest number of unanswered Store requests of provider.
func trackWrites(n *simtest.Network, provider *simulation.Node) (peakCount *int) {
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
	n := simtest.NewNetwork(t, serverCount, 0)
	n.Store(n.OldClient, 1)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 200 * time.Millisecond, true }
	storedCount, peakCount := 0, trackWrites(n, n.OldClient)
	for _, content := range n.NewContents(announceCount) {
		n.OldClient.Peer.Provide([][]byte{content}, 0, func(results []announce.Result, err error) {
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
	n := simtest.NewNetwork(t, 2, 0)
	founders := n.GetServers()
	for index := range regionSize << regionBitCount {
		n.AddServerUnder(keyspace.NewPrefix(keyspace.Position{byte(index << (8 - regionBitCount))}, regionBitCount))
	}
	n.WaitUntilReady()
	n.Stop(founders...)
	n.Store(n.OldClient, 100) // caches the view of every region
	peakCount := trackWrites(n, n.OldClient)
	if n.Store(n.OldClient, 100); *peakCount == 0 || *peakCount > maxConcurrentRegionCount*regionSize {
		t.Errorf("up to %d requests were pending, expected 1 to %d", *peakCount, maxConcurrentRegionCount*regionSize)
	}
}

// expectCompleteSweeps checks the holders after an announce and after a renewal.
// Repair is too rare to hide a key that a sweep missed.
func expectCompleteSweeps(n *simtest.Network) {
	n.T.Helper()
	contents := n.NewContents(100)
	results, err := n.OldClient.Provide(contents...)
	for _, result := range results {
		if expected := len(n.GetServers()) >= n.Config.GetQuorums().GetMinMemberCount(); result.IsStored != expected {
			n.T.Fatalf("IsStored is %t, expected %t", result.IsStored, expected)
		}
	}
	if err != nil {
		n.T.Fatal(err)
	}
	n.ExpectHolders(simtest.OldVersion, contents)
	n.Run(n.Config.RecordLifetime)
	n.ExpectHolders(simtest.OldVersion, contents)
}

func useRareRepair(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval, p.RepairInterval = 24*time.Second, 11*time.Second, time.Hour
}

func TestSweepReachesEveryKeyInSmallNetworks(t *testing.T) {
	for _, serverCount := range []int{1, 2, 7, 8, 19, 20, 21, 25} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			n := simtest.NewNetwork(t, max(serverCount, 2), 0, useRareRepair) // a server without contacts is not ready
			simtest.Crash(n.GetServers()[serverCount:]...)
			n.Run(2 * n.Config.MembershipLease)
			expectCompleteSweeps(n)
		})
	}
}

func TestSweepReachesEveryKeyWhenNodeIDsCluster(t *testing.T) {
	for _, outlierCount := range []int{2, 50} {
		t.Run(fmt.Sprint(outlierCount, " servers outside the cluster"), func(t *testing.T) {
			n := simtest.NewNetwork(t, outlierCount, 0, useRareRepair)
			for range 45 {
				n.AddServerUnder(keyspace.NewPrefix(keyspace.Position{0xa5}, 7))
			}
			n.WaitUntilReady()
			expectCompleteSweeps(n)
		})
	}
}

func TestReplyForKeyWith30000ProvidersIsOnePage(t *testing.T) {
	n := simtest.NewNetwork(t, 2, 0)
	server, scheme := n.GetServers()[0], simulation.GetScheme(simtest.OldVersion)
	var records []record.Record
	for index := range 30_000 {
		records = append(records, storetest.NewRecord(scheme, storetest.NewLease(storetest.NewPeerID(index), 1, 1, n.Now().Add(time.Minute).UnixMilli()), 1, 0))
	}
	n.PutRecords(simtest.OldVersion, server.Key.ID(), records, server)
	read := &wire.Read{ReaderVersion: simtest.OldVersion, Multihash: records[0].Entry.Key}
	reply, err := n.SendRequest(n.OldClient, server, &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}, Read: read})
	storetest.RequireNoError(t, err)
	const minRecordSize, maxRecordSize = 160, 200 // a record has an id and two signatures
	if size := len(wire.Encode(reply)); size < record.MaxPageSize*minRecordSize || size > record.MaxPageSize*maxRecordSize {
		t.Errorf("the reply has %d bytes, expected one page of %d records", size, record.MaxPageSize)
	}
}

func TestLiveProviderIsFoundBehind1000ExpiredOnes(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, func(p *config.Parameters) { p.ClockTolerance = time.Minute })
	contents := n.Store(n.OldClient, 1)
	var expired []record.Record
	for index := 0; len(expired) < 1000; index++ {
		if key := virtual.NewKey(index); key.ID().Compare(n.OldClient.Key.ID()) < 0 { // pages ascend by provider
			lease := storetest.NewLease(key.ID(), 1, 1, n.Now().UnixMilli())
			lease.Sign(n.Config.ID, key)
			expired = append(expired, record.NewRecord(simulation.GetScheme(simtest.OldVersion), n.Config.ID, contents[0], record.NewClaim(n.Config.ID, key, 1, contents[0]), lease))
		}
	}
	for _, server := range n.GetServers() {
		_, err := server.Disk.Stores[simtest.OldVersion].Put(server.Key.ID(), expired, nil)
		storetest.RequireNoError(t, err)
	}
	n.ExpectFound(contents, n.OldClient)
}

func TestOldAddressLosesAfterASplitHeals(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	contents, provider := n.StoreAndExit(simtest.OldVersion, 10)
	n.Partition(n.GetServers()[:n.Config.FaultCount])
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Start()
	n.Run(2 * time.Second)
	provider.Crash()
	n.Heal()
	for range 2 { // before and after repair
		n.ExpectFound(contents, provider)
		if addresses := n.ExpectOutcome(n.OldClient, contents[0], lookup.Found).Providers[0].Addresses; len(addresses) != 1 {
			t.Fatalf("the provider has %d addresses, expected only the new one", len(addresses))
		}
		n.Run(n.Config.RepairInterval)
	}
}

func TestPeersThatStartOfflineJoinLater(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	late := []*simulation.Node{n.AddPeer(config.RoleServer, simtest.OldVersion), n.AddPeer(config.RoleClient, simtest.NewVersion)}
	n.Partition(late)
	contents := n.Store(n.OldClient, 5)
	n.Run(5 * time.Minute)
	n.Heal()
	n.WaitUntilReady()
	n.ExpectFound(contents, n.OldClient, late...)
	n.ExpectHolders(simtest.OldVersion, contents)
}
