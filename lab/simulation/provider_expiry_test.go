package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// expectTrueEarliestExpiry expects content to last as long as its provider's status says.
func (n *network) expectTrueEarliestExpiry(provider *simulation.Node, content []byte) {
	n.t.Helper()
	reported := provider.Peer.GetStatus().Provider.EarliestExpiry
	n.expectOutcome(provider, content, lookup.Found)
	var stored time.Time
	for _, server := range n.getServers() {
		for version := oldVersion; version <= server.Version; version++ {
			for _, r := range server.GetRecords(version, content) {
				if expiry := r.Lease.GetExpiryTime(); expiry.After(stored) {
					stored = expiry
				}
			}
		}
	}
	if reported.IsZero() || reported.After(stored) {
		n.t.Fatalf("at %v earliest_expiry is %v, and no copy lasts beyond %v", n.Elapsed(), reported, stored.UTC())
	}
}

func TestEarliestExpiryHoldsAfterTheClockIsSetBack(t *testing.T) {
	n := newNetwork(t, 12, 0)
	content := n.store(n.oldClient, 1)[0]
	n.oldClient.Host.SetClockOffset(time.Hour)
	n.Run(time.Minute)
	n.oldClient.Host.SetClockOffset(0)
	for range 24 {
		n.Run(30 * time.Second)
		n.expectTrueEarliestExpiry(n.oldClient, content)
	}
}

func TestEarliestExpiryIgnoresAFailedBestEffortRenewal(t *testing.T) {
	n := newNetwork(t, 12, 12)
	content, refusalCount := n.store(n.newClient, 1)[0], 0
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if extend, isExtend := request.(*wire.Extend); isExtend && extend.Context.Keyspace == newVersion {
				refusalCount++
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if !n.WaitUntil(2*recordLifetime, func() bool { return refusalCount > 2*len(n.getServers()) }) {
		t.Fatal("the provider did not renew three times in v2")
	}
	n.moveToNewOnly()
	for range 3 {
		n.expectTrueEarliestExpiry(n.newClient, content)
		n.Run(30 * time.Second)
	}
}
