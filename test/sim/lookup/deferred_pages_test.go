package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Every v2 replica has sent a digest, which waits behind the unanswered fetches of v1.
func TestLookupFetchesV2PagesAfterItsV1SearchStops(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseShortLifetime, simtest.UseGatesBelowASplit)
	reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	contents := n.Store(n.NewClient, 1)
	n.ExpectAbsent(n.NewContents(30), reader)
	busyEndTime := n.Elapsed() + 120*time.Millisecond
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		query, isQuery := request.(*wire.Query)
		if !isQuery || query.Read == nil {
			return false
		}
		if query.Context.Keyspace == simtest.NewVersion && n.Elapsed() < busyEndTime {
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
	n.AcceptWrites()
	n.MoveToNewOnly()
	n.OldClient.Crash()
	n.WaitUntilComplete(keyspace.NewVersions(simtest.NewVersion))
	reader.Host.Resume()
	if n.Run(lookup.DefaultTimeout); result.Outcome != lookup.Found {
		t.Errorf("the outcome is %q, expected %s", result.Outcome, lookup.Found)
	}
}
