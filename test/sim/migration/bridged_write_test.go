package migration_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestSilentBridgesDelayASingleAnnounceLittle(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	n := simtest.NewNetwork(t, 24, 24)
	n.MoveToNewOnly()
	var silent map[identity.Endpoint]bool
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return linkDelay, !silent[to] }
	n.Run(2 * time.Second) // the client learns the policy
	n.Store(n.OldClient, 1)
	// An announce takes one round trip to the bridges and two to the holders. A
	// second silent bridge is replaced after half of that.
	for silentCount, maxRoundTripCount := range []time.Duration{4, 4, 7} {
		silent = map[identity.Endpoint]bool{}
		n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
			if _, isDelegated := message.(*wire.Convert); isDelegated && len(silent) < silentCount {
				silent[to] = true
			}
		}
		startTime := n.Elapsed()
		n.Store(n.OldClient, 1)
		if duration, maxDuration := n.Elapsed()-startTime, maxRoundTripCount*2*linkDelay; duration > maxDuration || len(silent) != silentCount {
			t.Errorf("with %d of %d bridges silent an announce took %v, expected at most %v", len(silent), silentCount, duration, maxDuration)
		}
	}
}

func TestOldProviderConvertsEachIDOnceAndWritesItItself(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents, traffic := n.NewContents(announce.MaxCallSize+100), n.ObserveWrites(n.OldClient)
	if progress := n.ProvideInBulk(n.OldClient, contents); progress.StoredCount != len(contents) {
		t.Fatalf("%d of %d ids were stored", progress.StoredCount, len(contents))
	}
	n.OldClient.Crash()
	n.OldClient.Start()
	n.Run(2 * time.Second)
	n.Renew(n.OldClient)
	if traffic.EntryCount != 8*len(contents) || traffic.ConvertedCount != wire.DelegateCount*len(contents) {
		t.Errorf("the provider sent %d entries and had %d ids converted, expected %d and %d", traffic.EntryCount, traffic.ConvertedCount, 8*len(contents), wire.DelegateCount*len(contents))
	}
	n.ExpectFound([][]byte{contents[0], contents[len(contents)-1]}, n.OldClient, n.NewClient)
}

// editConversions makes servers pass each of their replies to a Convert through edit.
func editConversions(servers []*simulation.Node, edit func(server *simulation.Node, reply *wire.ConvertReply)) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isConversion := message.(*wire.ConvertReply); isConversion {
					edit(server, reply)
				}
				send(message)
			})
		}))
	}
}

// The first two bridges that are asked return the same wrong reply.
func TestTwoFaultyBridgesMisplaceNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 24)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	for _, corrupt := range []func(*wire.ConvertReply){
		func(reply *wire.ConvertReply) { reply.Conversions[len(reply.Conversions)-1].Position[31] ^= 1 },
		func(reply *wire.ConvertReply) { reply.Conversions[0].Key = make([]byte, len(keyspace.Position{})) },
		func(reply *wire.ConvertReply) { reply.Conversions[0].Tag = nil },
		func(reply *wire.ConvertReply) { reply.Conversions = reply.Conversions[1:] },
	} {
		faulty := map[*simulation.Node]bool{}
		editConversions(n.GetServers(), func(server *simulation.Node, reply *wire.ConvertReply) {
			if len(faulty) < wire.DelegateCount-1 || faulty[server] {
				faulty[server] = true
				corrupt(reply)
			}
		})
		n.ExpectFound(slices.Concat(n.Store(n.OldClient, 1), n.Store(n.OldClient, 30)), n.OldClient, n.NewClient)
	}
}

func TestRecordIsUnconfirmedUntilBridgesAgree(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	isFaulty := true
	editConversions(n.GetServers()[wire.DelegateCount-1:], func(server *simulation.Node, reply *wire.ConvertReply) {
		if isFaulty {
			reply.Conversions[0].Position = server.Key.ID().Position()
		}
	})
	single, bulk := n.NewContents(1), n.NewContents(announce.MaxCallSize+1)
	if results, err := n.OldClient.Provide(single...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v and error %v", results, err)
	}
	if progress := n.ProvideInBulk(n.OldClient, bulk); progress.StoredCount != 0 || progress.UnconfirmedCount != len(bulk) {
		t.Fatalf("%d ids were stored and %d unconfirmed, expected 0 and %d", progress.StoredCount, progress.UnconfirmedCount, len(bulk))
	}
	isFaulty = false
	if !n.WaitUntil(2*time.Minute, func() bool { return n.OldClient.Peer.GetStatus().Provider.UnconfirmedCount == 0 }) {
		t.Fatal("the backlog did not drain")
	}
	n.ExpectFound([][]byte{single[0], bulk[0], bulk[len(bulk)-1]}, n.OldClient, n.NewClient)
}

// The region of the first bridges is silent to every Convert.
func TestSilentRegionOfBridgesBlocksNoAnnounce(t *testing.T) {
	n := simtest.NewNetwork(t, 100, 100)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	var region *keyspace.Prefix
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isConvert := request.(*wire.Convert); isConvert {
				region = cmp.Or(region, &server.Peer.GetHolder(simtest.NewVersion).Member.GetView().Prefix)
				if region.Contains(server.Key.ID().Position()) {
					return
				}
			}
			server.Peer.HandleRequest(caller, request, send)
		}))
	}
	n.ExpectHolders(simtest.NewVersion, n.Store(n.OldClient, 2*record.MaxBatchSize+2))
}

func TestSilentRegionOfHoldersBlocksNoOtherRecordOfAnOldProvider(t *testing.T) {
	n := simtest.NewNetwork(t, 100, 100)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	var region keyspace.Prefix
	for _, server := range n.GetServers() { // a sweep starts with this region
		if prefix := server.Peer.GetHolder(simtest.NewVersion).Member.GetView().Prefix; prefix.Contains(keyspace.Position{}) {
			region = prefix
		}
	}
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isStore := request.(*wire.Store); !isStore || !region.Contains(server.Key.ID().Position()) {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	contents := n.NewContents(2*record.MaxBatchSize + 2)
	results, err := n.OldClient.Provide(contents...)
	if err != nil || !slices.ContainsFunc(results, func(result announce.Result) bool { return result.IsStored }) {
		t.Fatalf("expected some STORED record, got the error %v", err)
	}
	for i, result := range results {
		if isSilent := region.Contains(simulation.GetScheme(simtest.NewVersion).Locate(contents[i])); result.IsStored == isSilent {
			t.Fatalf("id %d has the result %+v, and its region is silent: %t", i, result, isSilent)
		}
	}
}

// A page takes three round trips of 600 ms, which is longer than its share of the interval.
func TestNewKeyspaceIsFilledWithinOneIntervalOverSlowLinks(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 3}, checkFillOverSlowLinks)
}

func checkFillOverSlowLinks(t *testing.T, seed uint64) {
	n := simtest.NewSeededNetwork(t, seed, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 10*time.Minute, time.Minute })
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	contents := n.Store(n.OldClient, 4000)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == n.OldClient.Endpoint || to == n.OldClient.Endpoint {
			return 300 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval * 5 / 4)
	n.ExpectHolders(simtest.NewVersion, contents)
}

// One faulty server copies an old provider's claims from its v1 store to wrong
// positions in v2. They must not pass for the converted records.
func TestMisplacedClaimsDoNotPassARenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseShortLifetime)
	provider, faulty := n.OldClient, n.GetServers()[0]
	contents := n.Store(provider, 40)
	var misplaced []record.Record
	if err := faulty.Disk.Stores[simtest.OldVersion].Scan(record.Range{}, 0, func(r *record.Record) bool {
		converted := record.NewRecord(simulation.GetScheme(simtest.NewVersion), n.Config.ID, r.Entry.Key, r.Entry.Claim, r.Lease)
		position := keyspace.Position(converted.Entry.Key).FlipBit(keyspace.BitCount - 1)
		converted.Entry.Key = position[:]
		misplaced = append(misplaced, converted)
		return true
	}); err != nil || len(misplaced) != len(contents) {
		t.Fatalf("the server has %d of %d records, and error %v", len(misplaced), len(contents), err)
	}
	for _, server := range n.GetServers()[1:] {
		if _, err := n.SendRequest(faulty, server, &wire.Store{Context: wire.Context{Keyspace: simtest.NewVersion}, Batch: record.NewBatch(misplaced)}); err != nil {
			t.Fatal(err)
		}
	}
	provider.Crash()
	n.WaitForPhase("prefer-new")
	provider.Start()
	n.Run(n.Config.GetHorizon() + n.Config.ReannounceInterval)
	n.ExpectFound(contents, provider, n.NewClient)
}
