package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// addHandshakes sets link, and ends all sessions: the first request from one peer to another
// waits for a round trip, and so do the requests that follow it within that time.
func (n *network) addHandshakes(link func(from, to identity.Endpoint) (time.Duration, bool)) {
	sessionTimes, isRequest := map[[2]identity.Endpoint]time.Duration{}, false
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Query, *wire.Ping, *wire.Renew, *wire.DialBack, *wire.Relay, *wire.Relayed, *wire.Store, *wire.Reserve, *wire.Reconcile, *wire.GetSeeds:
			isRequest = true
		default:
			isRequest = false
		}
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		delay, isDelivered := link(from, to)
		pair := [2]identity.Endpoint{from, to}
		if !isRequest || !isDelivered {
			return delay, isDelivered
		}
		if _, hasSession := sessionTimes[pair]; !hasSession {
			sessionTimes[pair] = n.Elapsed() + 2*delay
		}
		return max(sessionTimes[pair]-n.Elapsed(), 0) + delay, true
	}
}

// Every round trip takes 300 ms, and the new peers reach 3 servers only through relays.
func TestFirstContactsOverDistantAndBrokenLinks(t *testing.T) {
	n := newNetwork(t, 20, 0, useProductionLeases)
	var added []identity.Endpoint
	cutServers := n.getServers()[:3]
	isCut := func(from, to identity.Endpoint) bool {
		return slices.Contains(added, from) && slices.ContainsFunc(cutServers, func(server *simulation.Node) bool { return server.Endpoint == to })
	}
	content := n.newContents(1)[0]
	n.plant(content, cutServers)
	n.addHandshakes(func(from, to identity.Endpoint) (time.Duration, bool) {
		return 150 * time.Millisecond, !isCut(from, to) && !isCut(to, from)
	})
	client := n.AddPeer(config.RoleClient, oldVersion)
	added = append(added, client.Endpoint)
	n.waitUntilReady()
	n.expectOutcome(client, content, lookup.Found)
	n.expectAbsent(n.newContents(1), client)
	n.store(client, 1)
	added = append(added, n.AddPeer(config.RoleServer, oldVersion).Endpoint)
	n.waitUntilReady()
}
