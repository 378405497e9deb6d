package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
)

// Every v2 replica has sent a digest, which waits behind the unanswered fetches of v1.
func TestLookupFetchesV2PagesAfterItsV1SearchStops(t *testing.T) {
	n := newNetwork(t, 10, 10, useShortLifetime, useGatesBelowASplit)
	reader := n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	contents := n.store(n.newClient, 1)
	n.expectAbsent(n.newContents(30), reader)
	busyEndTime := n.Elapsed() + 120*time.Millisecond
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		query, isQuery := request.(*wire.Query)
		if !isQuery || query.Read == nil {
			return false
		}
		if query.Context.Keyspace == newVersion && n.Elapsed() < busyEndTime {
			send(wire.NewFailure(wire.FailureBusy, "the server is busy"))
			return true
		}
		return !query.Read.NeedsDigests
	})
	var result lookup.Result
	reader.Peer.Find(contents[0], lookup.Options{Timeout: time.Hour}, func(finished lookup.Result) { result = finished })
	n.Run(n.Config.RequestTimeout * 9 / 10)
	if result.Outcome != "" {
		t.Fatalf("the lookup ended %s before the pause", result.Outcome)
	}
	reader.Host.Pause()
	n.acceptWrites()
	n.moveToNewOnly()
	n.oldClient.Crash()
	n.waitUntilComplete(keyspace.NewVersions(newVersion))
	reader.Host.Resume()
	if n.Run(lookup.DefaultTimeout); result.Outcome != lookup.Found {
		t.Errorf("the outcome is %q, expected %s", result.Outcome, lookup.Found)
	}
}
