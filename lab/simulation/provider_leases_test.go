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

func TestOneRepeatedIDExtendsNoOther(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	contents := n.store(n.oldClient, 100)
	expiry := n.getStoredExpiry(oldVersion, contents[0])
	n.Run(2 * time.Second)
	n.oldClient.Crash()
	n.oldClient.Start()
	if results, err := n.oldClient.Provide(contents[50]); err != nil || !results[0].IsStored || !results[0].Expiry.After(expiry) {
		t.Fatalf("the repeated call returned %+v and %v, expected STORED beyond %v", results, err, expiry)
	}
	if other := n.getStoredExpiry(oldVersion, contents[0]); !other.Equal(expiry) {
		t.Errorf("another id now lasts until %v, expected %v", other, expiry)
	}
}

// The ids of one region of v1 are scattered over v2, and over the catalog's serials.
func TestRetryOfAFailedPageResendsNoRecord(t *testing.T) {
	n := newNetwork(t, 45, 45, useLifetime(20*time.Minute, 3*time.Minute))
	n.store(n.newClient, 400)
	n.Run(5 * time.Second)
	getCount := func() int { return n.newClient.Peer.GetStatus().Provider.UnconfirmedCount }
	n.Partition([]*simulation.Node{n.newClient})
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return getCount() > 0 }) || getCount() == 400 {
		t.Fatalf("%d ids are unconfirmed, expected those of one region", getCount())
	}
	n.Heal()
	traffic := n.observeWrites(n.newClient)
	if !n.WaitUntil(time.Minute, func() bool { return getCount() == 0 }) || traffic.entryCount > 0 {
		t.Errorf("%d ids are unconfirmed after %d entries were sent, expected none", getCount(), traffic.entryCount)
	}
}
