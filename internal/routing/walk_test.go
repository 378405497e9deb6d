package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestWalkFindsTrueClosestInBothKeyspaces(t *testing.T) {
	for _, size := range []struct{ serverCount, upgradeStride int }{{1, 1}, {2, 2}, {19, 3}, {21, 1}, {25, 20}, {500, 20}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			n := newTestNetwork(t, size.serverCount, size.upgradeStride)
			client := n.addClient()
			n.expectExactWalks(client, oldVersion, keyspace.Prefix{}, 200)
			n.expectExactWalks(client, newVersion, keyspace.Prefix{}, 200)
		})
	}
}

func TestWalkFindsTrueClosestAmongClusteredIDs(t *testing.T) {
	n := newTestNetwork(t, 60, 1)
	cluster := keyspace.NewPrefix(keyspace.Position{0xa5, 0x50}, 12)
	for range 150 {
		n.addServer(newVersion, cluster)
		n.Run(joinInterval)
	}
	n.Run(settleTime)
	client := n.addClient()
	for _, prefix := range []keyspace.Prefix{cluster, keyspace.NewPrefix(cluster.First(), 8), {}} {
		n.expectExactWalks(client, newVersion, prefix, 100)
	}
}

func TestWalkRevealsOnlyShortPrefix(t *testing.T) {
	n := newTestNetwork(t, 200, 1)
	client, target := n.addClient(), keyspace.NewRandomPosition(n.Random(), keyspace.Prefix{})
	result := client.walk(WalkOptions{Version: newVersion, Target: target, OnSend: func(_ identity.Endpoint, query *Query) {
		if expected := keyspace.NewPrefix(target, 8); query.Prefix != expected {
			t.Errorf("a query has prefix %s, expected the suggested %s", query.Prefix, expected)
		}
	}})
	if result.RequestCount < keyspace.ReplicaCount {
		t.Errorf("the walk sent %d requests, expected at least %d", result.RequestCount, keyspace.ReplicaCount)
	}
}

func TestWalkPassesOverMuteServersBeforeTheirTimeout(t *testing.T) {
	n := newTestNetwork(t, 200, 1)
	client, target := n.addClient(), keyspace.Position{}
	for index, server := range n.servers {
		if index%5 < 3 {
			server.ignores = ignoreAll
		}
	}
	start := n.Elapsed()
	result := client.walk(WalkOptions{Version: oldVersion, Target: target})
	if elapsed := n.Elapsed() - start; elapsed >= n.config.RequestTimeout {
		t.Errorf("the walk took %v, expected less than one request timeout", elapsed)
	}
	// Replies list mute servers too, so only the closest of the others are certain to be named.
	if expected := n.findTrueClosest(oldVersion, target)[:5]; len(result.Closest) < 5 || !slices.Equal(result.Closest[:5], expected) {
		t.Errorf("got %v, expected a list that starts with %v", result.Closest, expected)
	}
}

func TestWalkEndsWhenServersInventContacts(t *testing.T) {
	n := newTestNetwork(t, 30, 1)
	client := n.addClient()
	for _, server := range n.servers {
		server.edit = func(reply *wire.QueryReply) {
			for len(reply.Contacts) < wire.MaxContactCount-1 {
				reply.Contacts = append(reply.Contacts, wire.Referral{Contact: identity.Contact{Endpoint: n.newEndpoint(keyspace.Prefix{}), Versions: reply.Versions}})
			}
		}
	}
	result := client.walk(WalkOptions{Version: oldVersion, WaitsForSlow: true})
	if len(result.Closest) == 0 || result.RequestCount > maxWalkRequestCount {
		t.Errorf("got %d servers in %d requests, expected some in at most %d", len(result.Closest), result.RequestCount, maxWalkRequestCount)
	}
	if count := len(client.GetLiveContacts(oldVersion, keyspace.Prefix{})); count > len(n.servers) {
		t.Errorf("the table has %d contacts, expected only the %d real servers", count, len(n.servers))
	}
}

func TestStoppedWalkSendsNothingMore(t *testing.T) {
	n := newTestNetwork(t, 50, 1)
	sentCount := 0
	var walk *Walk
	walk = n.addClient().StartWalk(WalkOptions{
		Version: oldVersion,
		OnSend:  func(identity.Endpoint, *Query) { sentCount++ },
		OnReply: func(identity.Endpoint, *Query, *Reply, error) { walk.Stop() },
		OnDone:  func(WalkResult) { t.Error("a stopped walk called OnDone") },
	})
	if n.Run(settleTime); sentCount != concurrency {
		t.Errorf("the walk sent %d queries, expected only the first %d", sentCount, concurrency)
	}
}
