package lookup_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func requireStored(n *simtest.Network, provider *simulation.Node, content []byte) {
	n.T.Helper()
	if results, err := provider.Provide(content); err != nil || !results[0].IsStored {
		n.T.Fatalf("the announce by %s returned %+v and error %v, expected STORED", provider.Name, results, err)
	}
}

// The servers have run for over an hour, and renew before the visits of the crashed providers, whose records therefore expire later.
func TestListAtItsLimitIncludesTheRunningProviders(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.UseProductionTimers, func(p *config.Parameters) {
		p.RecordLifetime, p.ReannounceInterval = 2*time.Hour, 30*time.Minute
	})
	content, servers := n.NewContents(1)[0], n.GetServers()
	for _, server := range servers {
		requireStored(n, server, content)
	}
	n.Run(time.Hour + n.Config.ReannounceInterval)
	for range 2 * lookup.DefaultLimit {
		n.PlantUntil(content, servers, n.Now().Add(n.Config.RecordLifetime))
	}
	countOmittedServers := func(result lookup.Result) int {
		return len(slices.DeleteFunc(slices.Clone(servers), func(server *simulation.Node) bool {
			return slices.ContainsFunc(result.Providers, func(provider lookup.Provider) bool { return provider.ID == server.Key.ID() })
		}))
	}
	if count := countOmittedServers(findWithOptions(n, n.OldClient, content, lookup.Options{Limit: 3 * lookup.DefaultLimit})); count > 0 {
		t.Fatalf("a list below its limit omits %d running providers, expected 0", count)
	}
	for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
		result := n.ExpectOutcome(reader, content, lookup.Found)
		if len(result.Providers) != lookup.DefaultLimit || !result.IsPartial {
			t.Fatalf("got %d providers with IsPartial %t, expected a partial list of %d", len(result.Providers), result.IsPartial, lookup.DefaultLimit)
		}
		if count := countOmittedServers(result); count > 0 {
			t.Errorf("for %s, crashed providers displace %d of %d running ones, expected 0", reader.Name, count, len(servers))
		}
	}
}

// The reader's nearest replica misses the writes of the provider's new address.
func TestFirstStreamedProviderHasItsConfirmedAddress(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
	provider, reader, staleServers := n.NewClient, n.OldClient, n.GetServers()[:1]
	content := n.Store(provider, 1)[0]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		if from == reader.Endpoint && to != staleServers[0].Endpoint {
			return 100 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
	n.ExpectAbsent(n.NewContents(8), reader) // the reader measures its round trips
	n.Run(time.Second)
	simtest.InterceptRequests(staleServers, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isQuery := request.(*wire.Query)
		return !isQuery // no reply
	})
	provider.Crash()
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Start()
	n.Run(5 * time.Second)
	requireStored(n, provider, content)

	var streamed []lookup.Provider
	result := findWithOptions(n, reader, content, lookup.Options{OnProvider: func(found lookup.Provider) { streamed = append(streamed, found) }})
	expected := provider.GetProviderAddress()
	if len(streamed) == 0 || len(result.Providers) != 1 || !bytes.Equal(result.Providers[0].Addresses[0], expected) {
		t.Fatalf("got %+v after %d streamed providers, expected one provider with the address %x", result.Providers, len(streamed), expected)
	}
	knownbug.ExpectFailure(t, 24, func(t testing.TB) {
		if address := streamed[0].Addresses[0]; !bytes.Equal(address, expected) {
			t.Errorf("the first streamed provider has the address %x, expected %x", address, expected)
		}
	})
}
