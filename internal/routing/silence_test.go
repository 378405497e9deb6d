package routing

import (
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

// Queries to the old addresses compete with the probes of seeds for the retry budget.
func TestBusyClientRejoinsAfterAllServersChangeAddress(t *testing.T) {
	n := newTestNetwork(t, 10, 1)
	client := n.addClient()
	n.AddHost(n.config.Coordinators[0]).SetHandler(seedCoordinator{n})
	for _, server := range n.servers {
		server.host.Crash()
	}
	var startWalk func()
	startWalk = func() {
		client.Revalidate(oldVersion, keyspace.NewRandomPosition(n.Random(), keyspace.Prefix{}), func(*view.View, []identity.Endpoint) {})
		client.AfterFunc(100*time.Millisecond, startWalk)
	}
	startWalk()
	n.Run(time.Minute) // exhausts the budget's burst

	startTime, queryCount := n.Elapsed(), 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isQuery := message.(*wire.Query); isQuery && from == client.endpoint {
			queryCount++
		}
	}
	n.Run(time.Minute)
	if maxCount := int(client.RetryBudget.Rate*(n.Elapsed()-startTime).Seconds()) + 2; queryCount > maxCount {
		t.Errorf("the silent client sent %d queries in a minute, expected at most %d", queryCount, maxCount)
	}

	for index, server := range n.servers {
		moved := identity.Endpoint{ID: server.endpoint.ID, Address: n.newEndpoint(keyspace.Prefix{}).Address}
		n.servers[index] = n.addPeer(identity.Contact{Endpoint: moved, Versions: server.GetSelf().Versions}, moved)
		n.servers[index].host.SetHandler(n.servers[index])
	}
	if timeout := 4 * n.config.RequestTimeout; !n.RunUntil(timeout, client.IsReady) {
		t.Errorf("the client has no live contact %v after the servers returned on new addresses", timeout)
	}
}
