package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// expectTrueEarliestExpiry expects content to last as long as its provider's status says.
func expectTrueEarliestExpiry(n *simtest.Network, provider *simulation.Node, content []byte) {
	n.T.Helper()
	reported := provider.Peer.GetStatus().Provider.EarliestExpiry
	n.ExpectOutcome(provider, content, lookup.Found)
	var stored time.Time
	for _, server := range n.GetServers() {
		for version := simtest.OldVersion; version <= server.Version; version++ {
			for _, r := range server.GetRecords(version, content) {
				if expiry := r.Lease.GetExpiryTime(); expiry.After(stored) {
					stored = expiry
				}
			}
		}
	}
	if reported.IsZero() || reported.After(stored) {
		n.T.Fatalf("at %v earliest_expiry is %v, and no copy lasts beyond %v", n.Elapsed(), reported, stored.UTC())
	}
}

func TestEarliestExpiryHoldsAfterTheClockIsSetBack(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	content := n.Store(n.OldClient, 1)[0]
	n.OldClient.Host.SetClockOffset(time.Hour)
	n.Run(time.Minute)
	n.OldClient.Host.SetClockOffset(0)
	for range 24 {
		n.Run(30 * time.Second)
		expectTrueEarliestExpiry(n, n.OldClient, content)
	}
}

func TestEarliestExpiryIgnoresAFailedBestEffortRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12)
	content, refusalCount := n.Store(n.NewClient, 1)[0], 0
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if extend, isExtend := request.(*wire.Extend); isExtend && extend.Context.Keyspace == simtest.NewVersion {
				refusalCount++
				send(wire.NewFailure(wire.FailureInternal, "injected failure"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if !n.WaitUntil(2*simtest.RecordLifetime, func() bool { return refusalCount > 2*len(n.GetServers()) }) {
		t.Fatal("the provider did not renew three times in v2")
	}
	n.MoveToNewOnly()
	for range 3 {
		expectTrueEarliestExpiry(n, n.NewClient, content)
		n.Run(30 * time.Second)
	}
}
