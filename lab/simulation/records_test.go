package simulation_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestEveryPairingFindsContent(t *testing.T) {
	for _, size := range [][2]int{{8, 4}, {21, 21}, {40, 0}, {40, 2}, {40, 20}, {130, 50}} {
		t.Run(fmt.Sprintf("%d servers, %d upgraded", size[0], size[1]), func(t *testing.T) {
			n := newNetwork(t, size[0], size[1])
			for _, provider := range []*simulation.Node{n.oldClient, n.newClient, n.getServers()[0]} {
				contents := n.store(provider, 20)
				n.expectFound(contents, provider, n.oldClient, n.newClient, n.getServers()[1])
				if n.expectHolders(oldVersion, contents); provider.Version == newVersion {
					n.expectHolders(newVersion, contents)
				}
			}
			n.expectAbsent(n.newContents(20))
		})
	}
}

func TestTooFewServersConfirmNothing(t *testing.T) {
	n := newNetwork(t, 7, 0)
	contents := n.newContents(1)
	if results, err := n.oldClient.Provide(contents...); err != nil || results[0].IsStored || results[0].HolderCounts[oldVersion] != 7 {
		t.Fatalf("expected UNCONFIRMED on 7 holders, got %+v, %v", results, err)
	}
	n.expectFound(contents, n.oldClient)
}

func TestAllProvidersOfOneKeyAreFound(t *testing.T) {
	n := newNetwork(t, 30, 30)
	content := n.newContents(1)[0]
	const providerCount = 90 // more than one page
	for i := range providerCount {
		provider := n.AddPeer(config.RoleClient, []keyspace.Version{oldVersion, newVersion}[i%2])
		if results, err := provider.Provide(content); err != nil || !results[0].IsStored {
			t.Fatalf("expected STORED, got %+v, %v", results, err)
		}
		provider.Crash()
	}
	for _, reader := range []*simulation.Node{n.oldClient, n.newClient} {
		if count := len(n.expectOutcome(reader, content, lookup.Found).Providers); count != providerCount {
			t.Errorf("%s: expected %d providers, got %d", reader.Name, providerCount, count)
		}
	}
	n.expectAbsent(n.newContents(50)) // some share a prefix with the popular key
}

func TestRecordExpiresWithoutItsProvider(t *testing.T) {
	n := newNetwork(t, 25, 25, func(p *config.Parameters) { p.RecordLifetime = time.Minute })
	provider := n.AddPeer(config.RoleClient, newVersion)
	contents := n.store(provider, 5)
	provider.Crash()
	n.Run(55 * time.Second)
	n.expectFound(contents, provider)
	n.Run(5 * time.Second)
	n.expectAbsent(contents)
	n.Run(2*n.Config.ClockTolerance + n.Config.RepairInterval)
	for _, server := range n.getServers() {
		if count := server.Disk.Stores[oldVersion].GetCount() + server.Disk.Stores[newVersion].GetCount(); count != 0 {
			t.Fatalf("%s still has %d entries", server.Name, count)
		}
	}
}

func useShortLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 48*time.Second, 22*time.Second
}

func TestRenewalSendsNoEntriesAndOmitsWithdrawnContent(t *testing.T) {
	n := newNetwork(t, 25, 25, useShortLifetime)
	contents := n.store(n.newClient, 200)
	withdrawn, kept := contents[:100:100], contents[100:]
	for i := 0; i < 100; i += 2 { // fragment the serials over several leases
		withdrawn[i], kept[i] = kept[i], withdrawn[i]
	}
	simulation.Await(n.Cluster, func(done func(int)) { n.newClient.Peer.Withdraw(withdrawn, func(count int, _ error) { done(count) }) })
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == n.newClient.Endpoint {
			t.Error("the renewal of an unchanged set sent entries")
		}
	}
	n.Run(n.Config.RecordLifetime)
	n.expectAbsent(withdrawn)
	n.Run(n.Config.RecordLifetime)
	n.expectFound(kept, n.newClient)
}

func TestRestartedProviderAnnouncesItsNewAddress(t *testing.T) {
	n := newNetwork(t, 25, 12)
	provider := n.AddPeer(config.RoleClient, oldVersion)
	contents := n.store(provider, 30)
	provider.Crash()
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Upgrade()
	n.Run(5 * time.Second)
	n.expectFound(contents, provider)
	n.expectHolders(newVersion, contents)
}

func TestUnconfirmedRecordIsRetried(t *testing.T) {
	n := newNetwork(t, 25, 0)
	n.Partition([]*simulation.Node{n.oldClient})
	contents := n.newContents(3)
	if results, err := n.oldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v, %v", results, err)
	}
	n.Heal()
	n.Run(10 * time.Second)
	n.expectFound(contents, n.oldClient)
}

func TestNewKeyspaceNeverCarriesTheMultihash(t *testing.T) {
	n := newNetwork(t, 60, 40, useShortLifetime)
	secrets, baseCount := [][]byte{simulation.NewContent(1), simulation.NewContent(2)}, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if !slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(encoded, secret[2:]) }) {
			return
		}
		var context wire.Context
		switch message := message.(type) {
		case *wire.Store:
			context = message.Context
		case *wire.ReconcileReply:
			context = message.Context
		}
		if baseCount++; context.Keyspace != oldVersion {
			t.Errorf("%T from %s has the multihash", message, from.ID)
		}
	}
	contents := n.store(n.newClient, 1)
	n.AddPeer(config.RoleServer, newVersion)
	n.Run(time.Minute)
	n.expectFound(contents, n.newClient, n.newClient)
	if n.expectAbsent(n.newContents(1), n.newClient); baseCount == 0 {
		t.Error("the probe did not see the multihash in the old keyspace")
	}
}

func TestReaderWithSkewedClockIsUnavailable(t *testing.T) {
	n := newNetwork(t, 25, 25)
	contents := n.store(n.oldClient, 1)
	for _, offset := range []time.Duration{-time.Minute, 2 * recordLifetime} {
		n.newClient.Host.SetClockOffset(offset)
		n.expectOutcome(n.newClient, contents[0], lookup.Unavailable)
	}
	n.newClient.Host.SetClockOffset(n.Config.ClockTolerance / 2)
	n.getReplicas(oldVersion, contents[0])[0].Host.SetClockOffset(time.Minute)
	n.expectFound(contents, n.oldClient)
}

func TestServersWhoseClocksJumpAheadKeepTheirRecords(t *testing.T) {
	n := newNetwork(t, 40, 0)
	contents := n.store(n.oldClient, 1)
	replicas := n.getReplicas(oldVersion, contents[0])[:3]
	for _, replica := range replicas {
		replica.Host.SetClockOffset(2 * recordLifetime)
	}
	for range 2 * n.Config.RepairInterval / time.Second {
		n.Run(time.Second)
		n.expectHolders(oldVersion, contents)
	}
}

func TestSlowReaderIsNotVouchedForByItsOwnStore(t *testing.T) {
	n := newNetwork(t, 25, 0, useShortLifetime)
	reader := n.getReplicas(oldVersion, simulation.NewContent(1))[0]
	reader.Host.SetClockOffset(-10 * n.Config.ClockTolerance)
	n.Run(time.Second)
	n.plantUntil(simulation.NewContent(1), []*simulation.Node{reader}, n.Now().Add(-5*n.Config.ClockTolerance))
	n.expectOutcome(reader, simulation.NewContent(1), lookup.Unavailable)
}
