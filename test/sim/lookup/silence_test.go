package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// A contact times out once, and the reader gets a sign of overload while it probes that contact.
// The sign keeps further timeouts from counting.
func TestProbesOfASilentContactFailNoLookupAfterASignOfOverload(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 2, 3, 4}, func(t *testing.T, seed uint64) {
		n := simtest.NewSeededNetwork(t, seed, keyspace.ReplicaCount, 0, simtest.UseProductionTimers)
		contents, router, silent := n.Store(n.OldClient, 2), n.OldClient.Peer.Router, n.GetServers()[:1]
		n.ExpectAbsent(n.NewContents(3), n.OldClient)
		isSaturated := false
		for _, server := range n.GetServers()[1:] {
			server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
				server.Peer.HandleRequest(caller, request, func(message wire.Message) {
					if reply, isQueryReply := message.(*wire.QueryReply); isQueryReply && isSaturated {
						reply.Threshold = flow.Threshold(flow.ListBand.Lowest)
					}
					send(message)
				})
			}))
		}
		queryCount := 0
		simtest.InterceptRequests(silent, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
			query, isQuery := request.(*wire.Query)
			if isQuery && query.Read == nil && query.Sender == nil {
				queryCount++
			}
			return isQuery
		})
		router.SendQuery(silent[0].Endpoint, router.NewQuery(keyspace.BaseVersion, keyspace.Position{}), func(*routing.Reply, error) {})
		n.Run(router.Network.RequestTimeout + time.Second)
		isSaturated = true
		n.ExpectOutcome(n.OldClient, contents[0], lookup.Found)
		queryCount = 0
		if n.Run(4 * router.Network.RequestTimeout); !router.HasOverloadSigns() {
			t.Fatal("the reader has no sign of overload")
		}
		if queryCount > 1 {
			t.Errorf("the silent contact got %d more probes, expected at most 1", queryCount)
		}
		n.ExpectOutcome(n.OldClient, contents[1], lookup.Found)
	})
}
