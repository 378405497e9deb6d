package simulation_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// refuseWrites makes every server fail Store and Extend until acceptWrites.
func (n *network) refuseWrites() {
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			switch request.(type) {
			case *wire.Store, *wire.Extend:
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			default:
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
}

func (n *network) acceptWrites() {
	for _, server := range n.getServers() {
		server.Host.SetHandler(server.Peer)
	}
}

func (n *network) setAddress(provider *simulation.Node, address []byte) {
	simulation.Await(n.Cluster, func(done func(bool)) {
		provider.Peer.GetProvider().SetAddresses([][]byte{address}, func() { done(true) })
	})
}

// expectAddress expects the new client to get only address for each of contents.
func (n *network) expectAddress(contents [][]byte, address []byte) {
	n.t.Helper()
	for _, content := range contents {
		if providers := n.expectOutcome(n.newClient, content, lookup.Found).Providers; !slices.EqualFunc(providers[0].Addresses, [][]byte{address}, bytes.Equal) {
			n.t.Fatalf("the lookup at %v returned the addresses %x, expected %x", n.Elapsed(), providers[0].Addresses, address)
		}
	}
}

// Kubo's reprovide repeats its ids in random order, in calls of 100.
func TestRepeatedCallsShareLeasesThatDoNotInterleave(t *testing.T) {
	for _, c := range []struct{ withdrawnCount, maxLeaseCount int }{{0, 2}, {1500, 12}} {
		t.Run(fmt.Sprint(c.withdrawnCount, " withdrawn"), func(t *testing.T) {
			n := newNetwork(t, 8, 0, useProductionLifetime)
			contents := n.store(n.oldClient, 3000)
			n.Random().Shuffle(len(contents), func(a, b int) { contents[a], contents[b] = contents[b], contents[a] })
			withdrawn, kept := contents[:c.withdrawnCount], contents[c.withdrawnCount:]
			n.withdraw(n.oldClient, withdrawn)
			firstExpiry := n.getStoredExpiry(oldVersion, kept[0])
			n.Run(2 * time.Second)
			n.oldClient.Crash()
			n.oldClient.Start()
			traffic := n.observeWrites(n.oldClient)
			for call := range slices.Chunk(kept, 100) {
				results, err := n.oldClient.Provide(call...)
				if err != nil || !results[0].IsStored || !results[0].Expiry.After(firstExpiry) || results[0].Expiry.After(n.getStoredExpiry(oldVersion, call[0])) {
					t.Fatalf("a repeated call returned %+v and %v, expected STORED beyond %v", results[:1], err, firstExpiry)
				}
			}
			if len(traffic.leases) > c.maxLeaseCount {
				t.Errorf("%d calls had %d leases, expected at most %d", len(kept)/100, len(traffic.leases), c.maxLeaseCount)
			}
			for _, content := range withdrawn {
				if expiry := n.getStoredExpiry(oldVersion, content); !expiry.Equal(firstExpiry) {
					t.Fatalf("a withdrawn id lasts until %v, expected %v", expiry, firstExpiry)
				}
			}
		})
	}
}
