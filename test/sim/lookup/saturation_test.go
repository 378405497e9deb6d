package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// saturateServers makes all servers answer queries after delay, and name flow.Saturated.
func saturateServers(n *simtest.Network, delay time.Duration) {
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isQueryReply := message.(*wire.QueryReply); isQueryReply {
					reply.Threshold = flow.Saturated
					server.Host.AfterFunc(delay, func() { send(reply) })
				} else {
					send(message)
				}
			})
		}))
	}
}

func TestSaturatedServersGetOneReadEach(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
	contents, quorum := n.Store(n.OldClient, 10), n.Config.GetQuorums().GetSourceQuorum()
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	saturateServers(n, 0)
	n.Run(time.Second)
	for _, content := range contents[:5] {
		if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); result.IsPartial || result.RequestCount > keyspace.ReplicaCount+1 {
			t.Errorf("IsPartial is %t after %d requests, expected false after at most %d", result.IsPartial, result.RequestCount, keyspace.ReplicaCount+1)
		}
	}
	n.ExpectAbsent(n.NewContents(3), n.OldClient)
	simtest.Crash(n.GetServers()[quorum:]...)
	for _, content := range contents[5:] {
		if !n.ExpectOutcome(n.OldClient, content, lookup.Found).IsPartial {
			t.Errorf("the result is not partial although only %d replicas are running", quorum)
		}
	}
}

func TestExcessLookupsEndQuicklyUnlessTheirTimeoutIsLong(t *testing.T) {
	const lookupCount = 40
	for _, timeout := range []time.Duration{lookup.DefaultTimeout, 2 * time.Minute} {
		t.Run(timeout.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
			n.ExpectAbsent(n.NewContents(5), n.OldClient)
			saturateServers(n, 300*time.Millisecond)
			counts, maxDuration := map[lookup.Outcome]int{}, time.Duration(0)
			for _, content := range n.NewContents(lookupCount) {
				startTime := n.Elapsed()
				n.OldClient.Peer.Find(content, lookup.Options{Timeout: timeout}, func(result lookup.Result) {
					counts[result.Outcome]++
					maxDuration = max(maxDuration, n.Elapsed()-startTime)
				})
				n.Run(100 * time.Millisecond)
			}
			n.Run(timeout)
			if timeout > lookup.DefaultTimeout && counts[lookup.NotFound] != lookupCount {
				t.Errorf("the outcomes are %v, expected only NOT_FOUND", counts)
			}
			if timeout == lookup.DefaultTimeout && (counts[lookup.Unavailable] < lookupCount/2 || maxDuration > timeout/3) {
				t.Errorf("the outcomes are %v after up to %v, expected mostly UNAVAILABLE within %v", counts, maxDuration, timeout/3)
			}
			n.ExpectAbsent(n.NewContents(1), n.OldClient) // a single lookup is no excess
		})
	}
}

// Otherwise the lookups of a calm period would sustain an overload in which no reply arrives.
func TestUnansweredLookupSendsFewerQueriesThanACalmOne(t *testing.T) {
	n := simtest.NewNetwork(t, 60, 0, simtest.UseProductionLeases)
	n.ExpectAbsent(n.NewContents(10), n.OldClient)
	stallQueries(n, n.OldClient, time.Minute, nil)
	queryCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isQuery := message.(*wire.Query); isQuery && from == n.OldClient.Endpoint {
			queryCount++
		}
	}
	if n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.Unavailable); queryCount >= keyspace.ReplicaCount {
		t.Errorf("the reader sent %d queries, expected fewer than %d", queryCount, keyspace.ReplicaCount)
	}
}
