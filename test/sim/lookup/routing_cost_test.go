package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// countQueries returns the queries of sender that match while action runs.
func countQueries(n *simtest.Network, sender *simulation.Node, matches func(*wire.Query) bool, action func()) (count int) {
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); isQuery && from == sender.Endpoint && matches(query) {
			count++
		}
	}
	action()
	n.Observe = nil
	return count
}

func needsView(query *wire.Query) bool { return query.NeedsView }

func TestSaturatedServersGetFewRequestsForAView(t *testing.T) {
	const maxRequestCount = 2
	n := simtest.NewNetwork(t, 90, 0, simtest.UseProductionTimers)
	reader := n.OldClient
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
				queryReply, isQueryReply := reply.(*wire.QueryReply)
				if !isQueryReply || caller.Address != reader.Endpoint.Address {
					send(reply)
				} else if queryReply.Threshold = flow.Saturated; queryReply.Context.View == nil {
					send(reply)
				} else {
					server.Host.AfterFunc(n.Config.RequestTimeout/2, func() { send(reply) })
				}
			})
		}))
	}
	var content []byte
	for content == nil || reader.Peer.Router.Directory.FindView(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content)) != nil {
		content = n.NewContents(1)[0]
	}
	if count := countQueries(n, reader, needsView, func() { n.ExpectOutcome(reader, content, lookup.NotFound) }); count == 0 || count > maxRequestCount {
		t.Errorf("the lookup asked for the view %d times, expected 1 to %d", count, maxRequestCount)
	}
}

func TestFailedHeartbeatsCostFewQueries(t *testing.T) {
	const maxQueryCount = 2 * quorum.MinHolderCount
	n := simtest.NewNetwork(t, 40, 0, simtest.UseProductionTimers)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isHeartbeat := request.(*wire.Heartbeat)
		return isHeartbeat
	})
	const roundCount = 4
	count := countQueries(n, n.OldClient, needsView, func() { n.Run(roundCount * n.Config.HeartbeatInterval) })
	if count == 0 || count > roundCount*maxQueryCount {
		t.Errorf("%d rounds of heartbeats took %d queries for the view, expected 1 to %d each", roundCount, count, maxQueryCount)
	}
}

func TestFirstLookupAfterTheStoresHaveFilledSendsFewShortPrefixes(t *testing.T) {
	const emptyLength, maxShortCount = 5, 7
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, keyspace.ReplicaCount, simtest.UseProductionTimers)
	reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(1), reader)
	for _, server := range n.GetServers() {
		editReadReplies(server, func(reply *wire.QueryReply) { reply.PrefixLength = emptyLength + 4 })
	}
	n.Run(5 * time.Second)
	isShort := func(query *wire.Query) bool {
		return query.Read != nil && query.Context.Keyspace == simtest.OldVersion && query.Prefix.Len() <= emptyLength
	}
	if count := countQueries(n, reader, isShort, func() { n.ExpectAbsent(n.NewContents(1), reader) }); count == 0 || count > maxShortCount {
		t.Errorf("%d reads had the prefix length of the empty stores, expected 1 to %d", count, maxShortCount)
	}
}
