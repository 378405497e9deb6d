package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
)

// saturateServers makes all servers answer queries after delay, and name flow.Saturated.
func (n *network) saturateServers(delay time.Duration) {
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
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
	n := newNetwork(t, 20, 0, useProductionLeases)
	contents, quorum := n.store(n.oldClient, 10), n.Config.GetQuorums().GetSourceQuorum()
	n.expectAbsent(n.newContents(3), n.oldClient)
	n.saturateServers(0)
	n.Run(time.Second)
	for _, content := range contents[:5] {
		if result := n.expectOutcome(n.oldClient, content, lookup.Found); result.IsPartial || result.RequestCount > keyspace.ReplicaCount+1 {
			t.Errorf("IsPartial is %t after %d requests, expected false after at most %d", result.IsPartial, result.RequestCount, keyspace.ReplicaCount+1)
		}
	}
	n.expectAbsent(n.newContents(3), n.oldClient)
	crash(n.getServers()[quorum:]...)
	for _, content := range contents[5:] {
		if !n.expectOutcome(n.oldClient, content, lookup.Found).IsPartial {
			t.Errorf("the result is not partial although only %d replicas are running", quorum)
		}
	}
}

func TestExcessLookupsEndQuicklyUnlessTheirTimeoutIsLong(t *testing.T) {
	const lookupCount = 40
	for _, timeout := range []time.Duration{lookup.DefaultTimeout, 2 * time.Minute} {
		t.Run(timeout.String(), func(t *testing.T) {
			n := newNetwork(t, 20, 0, useProductionLeases)
			n.expectAbsent(n.newContents(5), n.oldClient)
			n.saturateServers(300 * time.Millisecond)
			counts, maxDuration := map[lookup.Outcome]int{}, time.Duration(0)
			for _, content := range n.newContents(lookupCount) {
				startTime := n.Elapsed()
				n.oldClient.Peer.Find(content, lookup.Options{Timeout: timeout}, func(result lookup.Result) {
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
			n.expectAbsent(n.newContents(1), n.oldClient) // a single lookup is no excess
		})
	}
}

// Otherwise the lookups of a calm period would sustain an overload in which no reply arrives.
func TestUnansweredLookupSendsFewerQueriesThanACalmOne(t *testing.T) {
	n := newNetwork(t, 60, 0, useProductionLeases)
	n.expectAbsent(n.newContents(10), n.oldClient)
	n.stallQueries(n.oldClient, time.Minute, nil)
	queryCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isQuery := message.(*wire.Query); isQuery && from == n.oldClient.Endpoint {
			queryCount++
		}
	}
	if n.expectOutcome(n.oldClient, n.newContents(1)[0], lookup.Unavailable); queryCount >= keyspace.ReplicaCount {
		t.Errorf("the reader sent %d queries, expected fewer than %d", queryCount, keyspace.ReplicaCount)
	}
}
