package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func editFailures(servers []*simulation.Node, edit func(*wire.Failure)) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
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
	n := newNetwork(t, 8, 8, useShortLifetime)
	for _, server := range n.getServers() {
		server.Crash()
		server.Disk.Stores[oldVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Disk.Stores[newVersion] = memory.NewRecords(store.Quota{MaxEntriesPerKey: maxEntriesPerKey})
		server.Start()
		n.waitUntilReady()
	}
	provideAcrossRestarts := func(provider *simulation.Node) {
		contents := n.newContents(3)
		for run := range uint16(3 * maxEntriesPerKey) {
			provider.Crash()
			provider.WipeDisk()
			restartAtPort(provider, run+1)
			results, err := provider.Provide(append(n.newContents(1), contents...)...)
			for index := range len(contents) + 1 {
				if err != nil || !results[index].IsStored {
					t.Fatalf("run %d got %+v and error %v, expected STORED", run, results, err)
				}
			}
			n.Run(2 * time.Second)
			n.expectAddress(contents, provider.GetProviderAddress())
		}
		n.expectFindableFor(2*n.Config.RecordLifetime, contents)
		n.withdraw(provider, contents)
		n.Run(n.Config.RecordLifetime + 2*n.Config.ClockTolerance)
		n.expectOutcome(n.newClient, contents[0], lookup.NotFound)
	}
	provideAcrossRestarts(n.oldClient)
	n.moveToNewOnly()
	provideAcrossRestarts(n.oldClient)
}

func TestFalseStoredClaimRevivesNoWithdrawnRecord(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.setQuota(store.Quota{MaxEntriesPerKey: 1}, n.getServers()...)
	contents := n.store(n.oldClient, 2)
	n.withdraw(n.oldClient, contents)
	expiry, other := n.getStoredExpiry(oldVersion, contents[1]), n.getServers()[0].GetRecords(oldVersion, contents[1])[0].Entry.Claim
	editFailures(n.getServers(), func(failure *wire.Failure) {
		failure.StoredClaims = &wire.StoredClaimList{{Serial: other.Serial, Signature: other.Signature}, {EntryIndex: 1000}}
	})
	n.Run(time.Minute)
	if results, err := n.oldClient.Provide(contents[0]); err != nil || results[0].IsStored {
		t.Errorf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	if actual := n.getStoredExpiry(oldVersion, contents[1]); !actual.Equal(expiry) {
		t.Errorf("the withdrawn record lasts until %v, expected %v", actual, expiry)
	}
}
