package relay

import (
	"testing"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// The caller reaches no coordinator, and only the last of the servers that it tries reaches the target.
func TestAttemptsThroughCoordinatorsCostNoAttemptThroughAServer(t *testing.T) {
	const serverCount = 8
	n := newTestNetwork(t, serverCount)
	network := n.client.network
	for index := serverCount + 2; len(network.Coordinators) < 5; index++ { // no host has these endpoints
		network.Coordinators = append(network.Coordinators[:len(network.Coordinators):len(network.Coordinators)], virtual.NewEndpoint(virtual.NewKey(index), index))
	}
	n.cut(n.client, n.coordinator)
	triedServers := map[identity.Endpoint]bool{}
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isRelay := message.(*wire.Relay); isRelay && !n.client.isCoordinator(to.ID) {
			triedServers[to] = true
			n.cuts[[2]identity.Endpoint{n.client.Endpoint, to}] = len(triedServers) < maxRelayCount
		}
	}
	var err error
	isDone := false
	n.client.Call(n.coordinator.Endpoint, &wire.Ping{}, host.CallOptions{Timeout: 2 * network.RenewInterval}, func(_ wire.Message, callErr error) { err, isDone = callErr, true })
	if n.Run(3 * network.RenewInterval); !isDone || err != nil {
		t.Errorf("the call failed after attempts through %d servers, expected a reply through server %d: %v", len(triedServers), maxRelayCount, err)
	}
}
