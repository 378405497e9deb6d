package lookup_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestEveryPairingFindsContent(t *testing.T) {
	for _, size := range [][2]int{{8, 4}, {21, 21}, {40, 0}, {40, 2}, {40, 20}, {130, 50}} {
		t.Run(fmt.Sprintf("%d servers, %d upgraded", size[0], size[1]), func(t *testing.T) {
			n := simtest.NewNetwork(t, size[0], size[1])
			for _, provider := range []*simulation.Node{n.OldClient, n.NewClient, n.GetServers()[0]} {
				contents := n.Store(provider, 20)
				n.ExpectFound(contents, provider, n.OldClient, n.NewClient, n.GetServers()[1])
				if n.ExpectHolders(simtest.OldVersion, contents); provider.Version == simtest.NewVersion {
					n.ExpectHolders(simtest.NewVersion, contents)
				}
			}
			n.ExpectAbsent(n.NewContents(20))
		})
	}
}

func TestTooFewServersConfirmNothing(t *testing.T) {
	n := simtest.NewNetwork(t, 7, 0)
	contents := n.NewContents(1)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored || results[0].HolderCounts[simtest.OldVersion] != 7 {
		t.Fatalf("expected UNCONFIRMED on 7 holders, got %+v, %v", results, err)
	}
	n.ExpectFound(contents, n.OldClient)
}

func TestAllProvidersOfOneKeyAreFound(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30)
	content := n.NewContents(1)[0]
	const providerCount = 90 // more than one page
	for i := range providerCount {
		provider := n.AddPeer(config.RoleClient, []keyspace.Version{simtest.OldVersion, simtest.NewVersion}[i%2])
		if results, err := provider.Provide(content); err != nil || !results[0].IsStored {
			t.Fatalf("expected STORED, got %+v, %v", results, err)
		}
		provider.Crash()
	}
	for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
		if count := len(n.ExpectOutcome(reader, content, lookup.Found).Providers); count != providerCount {
			t.Errorf("%s: expected %d providers, got %d", reader.Name, providerCount, count)
		}
	}
	n.ExpectAbsent(n.NewContents(50)) // some share a prefix with the popular key
}

func TestRecordExpiresWithoutItsProvider(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25, func(p *config.Parameters) { p.RecordLifetime = time.Minute })
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	contents := n.Store(provider, 5)
	provider.Crash()
	n.Run(55 * time.Second)
	n.ExpectFound(contents, provider)
	n.Run(5 * time.Second)
	n.ExpectAbsent(contents)
	n.Run(2*n.Config.ClockTolerance + n.Config.RepairInterval)
	for _, server := range n.GetServers() {
		if count := server.Disk.Stores[simtest.OldVersion].GetCount() + server.Disk.Stores[simtest.NewVersion].GetCount(); count != 0 {
			t.Fatalf("%s still has %d entries", server.Name, count)
		}
	}
}

func TestRenewalSendsNoEntriesAndOmitsWithdrawnContent(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25, simtest.UseShortLifetime)
	contents := n.Store(n.NewClient, 200)
	withdrawn, kept := contents[:100:100], contents[100:]
	for i := 0; i < 100; i += 2 { // fragment the serials over several leases
		withdrawn[i], kept[i] = kept[i], withdrawn[i]
	}
	simulation.Await(n.Cluster, func(done func(int)) {
		n.NewClient.Peer.WithdrawAtExpiry(withdrawn, func(count int, _ error) { done(count) })
	})
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isStore := message.(*wire.Store); isStore && from == n.NewClient.Endpoint {
			t.Error("the renewal of an unchanged set sent entries")
		}
	}
	n.Run(n.Config.RecordLifetime)
	n.ExpectAbsent(withdrawn)
	n.Run(n.Config.RecordLifetime)
	n.ExpectFound(kept, n.NewClient)
}

func TestRestartedProviderAnnouncesItsNewAddress(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 12)
	provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
	contents := n.Store(provider, 30)
	provider.Crash()
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Upgrade()
	n.Run(5 * time.Second)
	n.ExpectFound(contents, provider)
	n.ExpectHolders(simtest.NewVersion, contents)
}

func TestUnconfirmedRecordIsRetried(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 0)
	n.Partition([]*simulation.Node{n.OldClient})
	contents := n.NewContents(3)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v, %v", results, err)
	}
	n.Heal()
	n.Run(10 * time.Second)
	n.ExpectFound(contents, n.OldClient)
}

func TestNewKeyspaceNeverCarriesTheMultihash(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 40, simtest.UseShortLifetime)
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
		if baseCount++; context.Keyspace != simtest.OldVersion {
			t.Errorf("%T from %s has the multihash", message, from.ID)
		}
	}
	contents := n.Store(n.NewClient, 1)
	n.AddPeer(config.RoleServer, simtest.NewVersion)
	n.Run(time.Minute)
	n.ExpectFound(contents, n.NewClient, n.NewClient)
	if n.ExpectAbsent(n.NewContents(1), n.NewClient); baseCount == 0 {
		t.Error("the probe did not see the multihash in the old keyspace")
	}
}

func TestReaderWithSkewedClockIsUnavailable(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 25)
	contents := n.Store(n.OldClient, 1)
	for _, offset := range []time.Duration{-time.Minute, 2 * simtest.RecordLifetime} {
		n.NewClient.Host.SetClockOffset(offset)
		n.ExpectOutcome(n.NewClient, contents[0], lookup.Unavailable)
	}
	n.NewClient.Host.SetClockOffset(n.Config.ClockTolerance / 2)
	n.GetReplicas(simtest.OldVersion, contents[0])[0].Host.SetClockOffset(time.Minute)
	n.ExpectFound(contents, n.OldClient)
}

func TestServersWhoseClocksJumpAheadKeepTheirRecords(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0)
	contents := n.Store(n.OldClient, 1)
	replicas := n.GetReplicas(simtest.OldVersion, contents[0])[:3]
	for _, replica := range replicas {
		replica.Host.SetClockOffset(2 * simtest.RecordLifetime)
	}
	for range 2 * n.Config.RepairInterval / time.Second {
		n.Run(time.Second)
		n.ExpectHolders(simtest.OldVersion, contents)
	}
}

func TestSlowReaderIsNotVouchedForByItsOwnStore(t *testing.T) {
	n := simtest.NewNetwork(t, 25, 0, simtest.UseShortLifetime)
	reader := n.GetReplicas(simtest.OldVersion, simulation.NewContent(1))[0]
	reader.Host.SetClockOffset(-10 * n.Config.ClockTolerance)
	n.Run(time.Second)
	n.PlantUntil(simulation.NewContent(1), []*simulation.Node{reader}, n.Now().Add(-5*n.Config.ClockTolerance))
	n.ExpectOutcome(reader, simulation.NewContent(1), lookup.Unavailable)
}
