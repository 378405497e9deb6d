package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func editFailures(servers []*simulation.Node, edit func(*wire.Failure)) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if failure, isFailure := message.(*wire.Failure); isFailure {
					edit(failure)
				}
				send(message)
			})
		}))
	}
}

// Each run without a saved catalog gives an id a new serial, and so a new entry.
func TestProviderWithoutACatalogIsConfirmedAfterAnyNumberOfRestarts(t *testing.T) {
	const maxEntriesPerKey = 4
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	for _, server := range n.GetServers() {
		server.Crash()
		server.Disk.Stores[simtest.OldVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Disk.Stores[simtest.NewVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Start()
		n.WaitUntilReady()
	}
	provideAcrossRestarts := func(provider *simulation.Node) {
		contents := n.NewContents(3)
		for run := range uint16(3 * maxEntriesPerKey) {
			provider.Crash()
			provider.WipeDisk()
			restartAtPort(provider, run+1)
			results, err := provider.Provide(append(n.NewContents(1), contents...)...)
			for index := range len(contents) + 1 {
				if err != nil || !results[index].IsStored {
					t.Fatalf("run %d got %+v and error %v, expected STORED", run, results, err)
				}
			}
			n.Run(2 * time.Second)
			n.ExpectAddress(contents, provider.GetProviderAddress())
		}
		n.ExpectFindableFor(2*n.Config.RecordLifetime, contents)
		n.WithdrawAtExpiry(provider, contents)
		n.Run(n.Config.RecordLifetime + 2*n.Config.ClockTolerance)
		n.ExpectOutcome(n.NewClient, contents[0], lookup.NotFound)
	}
	provideAcrossRestarts(n.OldClient)
	n.MoveToNewOnly()
	provideAcrossRestarts(n.OldClient)
}

func TestFalseStoredClaimRevivesNoWithdrawnRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.SetQuota(store.Quota{MaxEntriesPerKey: 1}, n.GetServers()...)
	contents := n.Store(n.OldClient, 2)
	n.WithdrawAtExpiry(n.OldClient, contents)
	expiry, other := n.GetStoredExpiry(simtest.OldVersion, contents[1]), n.GetServers()[0].GetRecords(simtest.OldVersion, contents[1])[0].Entry.Claim
	editFailures(n.GetServers(), func(failure *wire.Failure) {
		failure.StoredClaims = &wire.StoredClaimList{{Serial: other.Serial, Signature: other.Signature}, {EntryIndex: 1000}}
	})
	n.Run(time.Minute)
	if results, err := n.OldClient.Provide(contents[0]); err != nil || results[0].IsStored {
		t.Errorf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	if actual := n.GetStoredExpiry(simtest.OldVersion, contents[1]); !actual.Equal(expiry) {
		t.Errorf("the withdrawn record lasts until %v, expected %v", actual, expiry)
	}
}
