package simulation_test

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
)

func TestSilentBridgesDelayASingleAnnounceLittle(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	var silent map[identity.Endpoint]bool
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return linkDelay, !silent[to] }
	n.Run(2 * time.Second) // the client learns the policy
	n.store(n.oldClient, 1)
	// An announce takes one round trip to the bridges and one to the holders. A
	// second silent bridge is replaced after half of that.
	for silentCount, maxRoundTripCount := range []time.Duration{3, 3, 6} {
		silent = map[identity.Endpoint]bool{}
		n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
			if _, isDelegated := message.(*wire.Convert); isDelegated && len(silent) < silentCount {
				silent[to] = true
			}
		}
		startTime := n.Elapsed()
		n.store(n.oldClient, 1)
		if duration, maxDuration := n.Elapsed()-startTime, maxRoundTripCount*2*linkDelay; duration > maxDuration || len(silent) != silentCount {
			t.Errorf("with %d of %d bridges silent an announce took %v, expected at most %v", len(silent), silentCount, duration, maxDuration)
		}
	}
}

func TestOldProviderConvertsEachIDOnceAndWritesItItself(t *testing.T) {
	n := newNetwork(t, 8, 8, useProductionLifetime)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents, traffic := n.newContents(announce.MaxCallSize+100), n.observeWrites(n.oldClient)
	if progress := n.provideInBulk(n.oldClient, contents); progress.StoredCount != len(contents) {
		t.Fatalf("%d of %d ids were stored", progress.StoredCount, len(contents))
	}
	n.oldClient.Crash()
	n.oldClient.Start()
	n.Run(2 * time.Second)
	n.renew(n.oldClient)
	if traffic.entryCount != 8*len(contents) || traffic.convertedCount != wire.DelegateCount*len(contents) {
		t.Errorf("the provider sent %d entries and had %d ids converted, expected %d and %d", traffic.entryCount, traffic.convertedCount, 8*len(contents), wire.DelegateCount*len(contents))
	}
	n.expectFound([][]byte{contents[0], contents[len(contents)-1]}, n.oldClient, n.newClient)
}

// editConversions makes servers pass each of their replies to a Convert through edit.
func editConversions(servers []*simulation.Node, edit func(server *simulation.Node, reply *wire.ConvertReply)) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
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
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	for _, corrupt := range []func(*wire.ConvertReply){
		func(reply *wire.ConvertReply) { reply.Conversions[len(reply.Conversions)-1].Position[31] ^= 1 },
		func(reply *wire.ConvertReply) { reply.Conversions[0].Key = make([]byte, len(keyspace.Position{})) },
		func(reply *wire.ConvertReply) { reply.Conversions[0].Tag = nil },
		func(reply *wire.ConvertReply) { reply.Conversions = reply.Conversions[1:] },
	} {
		faulty := map[*simulation.Node]bool{}
		editConversions(n.getServers(), func(server *simulation.Node, reply *wire.ConvertReply) {
			if len(faulty) < wire.DelegateCount-1 || faulty[server] {
				faulty[server] = true
				corrupt(reply)
			}
		})
		n.expectFound(slices.Concat(n.store(n.oldClient, 1), n.store(n.oldClient, 30)), n.oldClient, n.newClient)
	}
}

func TestRecordIsUnconfirmedUntilBridgesAgree(t *testing.T) {
	n := newNetwork(t, 8, 8, useProductionLifetime)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	isFaulty := true
	editConversions(n.getServers()[wire.DelegateCount-1:], func(server *simulation.Node, reply *wire.ConvertReply) {
		if isFaulty {
			reply.Conversions[0].Position = server.Key.ID().Position()
		}
	})
	single, bulk := n.newContents(1), n.newContents(announce.MaxCallSize+1)
	if results, err := n.oldClient.Provide(single...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v and error %v", results, err)
	}
	if progress := n.provideInBulk(n.oldClient, bulk); progress.StoredCount != 0 || progress.UnconfirmedCount != len(bulk) {
		t.Fatalf("%d ids were stored and %d unconfirmed, expected 0 and %d", progress.StoredCount, progress.UnconfirmedCount, len(bulk))
	}
	isFaulty = false
	if !n.WaitUntil(2*time.Minute, func() bool { return n.oldClient.Peer.GetStatus().Provider.UnconfirmedCount == 0 }) {
		t.Fatal("the backlog did not drain")
	}
	n.expectFound([][]byte{single[0], bulk[0], bulk[len(bulk)-1]}, n.oldClient, n.newClient)
}

// The region of the first bridges is silent to every Convert.
func TestSilentRegionOfBridgesBlocksNoAnnounce(t *testing.T) {
	n := newNetwork(t, 100, 100)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	var region *keyspace.Prefix
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isConvert := request.(*wire.Convert); isConvert {
				region = cmp.Or(region, &server.Peer.GetHolder(newVersion).Member.GetView().Prefix)
				if region.Contains(server.Key.ID().Position()) {
					return
				}
			}
			server.Peer.HandleRequest(caller, request, send)
		}))
	}
	n.expectHolders(newVersion, n.store(n.oldClient, 2*record.MaxBatchSize+2))
}

func TestSilentRegionOfHoldersBlocksNoOtherRecordOfAnOldProvider(t *testing.T) {
	n := newNetwork(t, 100, 100)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	var region keyspace.Prefix
	for _, server := range n.getServers() { // a sweep starts with this region
		if prefix := server.Peer.GetHolder(newVersion).Member.GetView().Prefix; prefix.Contains(keyspace.Position{}) {
			region = prefix
		}
	}
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isStore := request.(*wire.Store); !isStore || !region.Contains(server.Key.ID().Position()) {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	contents := n.newContents(2*record.MaxBatchSize + 2)
	results, err := n.oldClient.Provide(contents...)
	if err != nil || !slices.ContainsFunc(results, func(result announce.Result) bool { return result.IsStored }) {
		t.Fatalf("expected some STORED record, got the error %v", err)
	}
	for i, result := range results {
		if isSilent := region.Contains(simulation.GetScheme(newVersion).Locate(contents[i])); result.IsStored == isSilent {
			t.Fatalf("id %d has the result %+v, and its region is silent: %t", i, result, isSilent)
		}
	}
}

// A page takes three round trips of 600 ms, which is longer than its share of the interval.
func TestNewKeyspaceIsFilledWithinOneIntervalOverSlowLinks(t *testing.T) {
	runWithSeeds(t, []uint64{1, 3}, checkFillOverSlowLinks)
}

func checkFillOverSlowLinks(t *testing.T, seed uint64) {
	n := newSeededNetwork(t, seed, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 10*time.Minute, time.Minute })
	for range 4 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, newVersion)
	}
	contents := n.store(n.oldClient, 4000)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == n.oldClient.Endpoint || to == n.oldClient.Endpoint {
			return 300 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
	n.waitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval * 5 / 4)
	n.expectHolders(newVersion, contents)
}

// One faulty server copies an old provider's claims from its v1 store to wrong
// positions in v2. They must not pass for the converted records.
func TestMisplacedClaimsDoNotPassARenewal(t *testing.T) {
	n := newNetwork(t, 10, 10, useShortLifetime)
	provider, faulty := n.oldClient, n.getServers()[0]
	contents := n.store(provider, 40)
	var misplaced []record.Record
	if err := faulty.Disk.Stores[oldVersion].Scan(record.Range{}, 0, func(r *record.Record) bool {
		converted := record.NewRecord(simulation.GetScheme(newVersion), n.Config.ID, r.Entry.Key, r.Entry.Claim, r.Lease)
		position := keyspace.Position(converted.Entry.Key).FlipBit(keyspace.BitCount - 1)
		converted.Entry.Key = position[:]
		misplaced = append(misplaced, converted)
		return true
	}); err != nil || len(misplaced) != len(contents) {
		t.Fatalf("the server has %d of %d records, and error %v", len(misplaced), len(contents), err)
	}
	for _, server := range n.getServers()[1:] {
		if _, err := n.sendRequest(faulty, server, &wire.Store{Context: wire.Context{Keyspace: newVersion}, Batch: record.NewBatch(misplaced)}); err != nil {
			t.Fatal(err)
		}
	}
	provider.Crash()
	n.waitForPhase("prefer-new")
	provider.Start()
	n.Run(n.Config.GetHorizon() + n.Config.ReannounceInterval)
	n.expectFound(contents, provider, n.newClient)
}
