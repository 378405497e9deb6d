package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// seedCoordinator answers every request with the endpoints of maxSeedCount servers.
type seedCoordinator struct{ network *testNetwork }

func (c seedCoordinator) HandleRequest(_ host.Caller, _ wire.Message, send func(wire.Message)) {
	seeds := &wire.Seeds{}
	for _, server := range c.network.servers[:maxSeedCount] {
		seeds.Servers = append(seeds.Servers, server.endpoint)
	}
	send(seeds)
}

// Queries to the old addresses compete with the probes of seeds for the retry budget and the upkeep queue.
func TestClientRejoinsAfterAllServersChangeAddress(t *testing.T) {
	for name, walkInterval := range map[string]time.Duration{"busy": 100 * time.Millisecond, "mostly idle": 20 * time.Second} {
		t.Run(name, func(t *testing.T) { testRejoin(t, walkInterval) })
	}
}

func walkRepeatedly(client *testPeer, interval time.Duration) {
	client.Revalidate(oldVersion, keyspace.NewRandomPosition(client.network.Random(), keyspace.Prefix{}), func(*view.View, []identity.Endpoint) {})
	client.AfterFunc(interval, func() { walkRepeatedly(client, interval) })
}

// moveServers restarts every server on a new address.
func (n *testNetwork) moveServers() {
	for index, server := range n.servers {
		moved := identity.Endpoint{ID: server.endpoint.ID, Address: n.newEndpoint(keyspace.Prefix{}).Address}
		n.servers[index] = n.addPeer(identity.Contact{Endpoint: moved, Versions: server.GetSelf().Versions}, moved)
		n.servers[index].host.SetHandler(n.servers[index])
	}
}

func testRejoin(t *testing.T, walkInterval time.Duration) {
	n := newTestNetwork(t, 10, 1)
	client := n.addClient()
	n.AddHost(n.config.Coordinators[0]).SetHandler(seedCoordinator{n})
	for _, server := range n.servers {
		server.host.Crash()
	}
	walkRepeatedly(client, walkInterval)
	n.Run(time.Minute) // exhausts the budget's burst

	startTime, queryCount, seedRequestCount := n.Elapsed(), 0, 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isQuery := message.(*wire.Query); isQuery && from == client.endpoint {
			queryCount++
		} else if _, isSeedRequest := message.(*wire.GetSeeds); isSeedRequest {
			seedRequestCount++
		}
	}
	n.Run(time.Minute)
	if maxCount := int(client.RetryBudget.Rate*(n.Elapsed()-startTime).Seconds()) + 2; queryCount > maxCount {
		t.Errorf("the silent client sent %d queries in a minute, expected at most %d", queryCount, maxCount)
	}
	if maxCount := len(client.spaces) * int(time.Minute/(2*n.config.RequestTimeout)); seedRequestCount > maxCount {
		t.Errorf("the silent client asked for seeds %d times in a minute, expected at most %d", seedRequestCount, maxCount)
	}
	t.Logf("%d queries and %d requests for seeds in a minute", queryCount, seedRequestCount)

	n.moveServers()
	hasRejoined := func() bool { return slices.ContainsFunc(n.servers, client.hasLiveContact) }
	if timeout := 4 * n.config.RequestTimeout; !n.RunUntil(timeout, hasRejoined) {
		t.Errorf("the client has no live contact %v after the servers returned on new addresses", timeout)
	}
	t.Logf("rejoined after %v", n.Elapsed()-startTime-time.Minute)
}

func TestClientThatStartsDuringAnOutageRejoinsWithinTheBound(t *testing.T) {
	n := newTestNetwork(t, 10, 1)
	n.AddHost(n.config.Coordinators[0]).SetHandler(seedCoordinator{n})
	for _, server := range n.servers {
		server.host.Crash()
	}
	var clients []*testPeer
	for range 20 {
		client := n.addClient()
		clients = append(clients, client)
		walkRepeatedly(client, time.Second)
		n.Run(time.Second)
	}
	n.Run(n.config.ProbeInterval)
	if slices.ContainsFunc(clients, func(client *testPeer) bool { return !client.rejoin.isRunning }) {
		t.Error("a client that has never had a reply does not try to rejoin")
	}
	n.moveServers()
	startTime, isAlone := n.Elapsed(), func(client *testPeer) bool { return !slices.ContainsFunc(n.servers, client.hasLiveContact) }
	n.RunUntil(time.Hour, func() bool { return !slices.ContainsFunc(clients, isAlone) })
	elapsed, timeout := n.Elapsed()-startTime, 4*n.config.RequestTimeout
	if t.Logf("rejoined after %v", elapsed); elapsed > min(timeout, GetRejoinBound(&n.config.Parameters)) {
		t.Errorf("the last client rejoined after %v, expected at most %v", elapsed, timeout)
	}
}
