package relay

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// countMessages returns the number of messages of type M that are sent from now on.
func countMessages[M wire.Message](n *testNetwork) *int {
	count, observe := 0, n.Observe
	n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
		if _, isCounted := message.(M); isCounted {
			count++
		}
		observe(from, to, message, encoded)
	}
	return &count
}

func TestWritesToSlowServersCostFewPings(t *testing.T) {
	const writeCount, duration = 200, 20 * time.Second
	n := newTestNetwork(t, 20)
	pingCount := countMessages[*wire.Ping](n)
	for index := range writeCount {
		server := n.servers[index%len(n.servers)]
		server.delay = 2 * time.Second
		n.client.Call(server.Endpoint, newStore(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		n.Run(duration / writeCount)
	}
	if n.Run(3 * time.Second); *pingCount > 2*needlessSearchCount {
		t.Errorf("%d slow writes caused %d pings, expected at most %d", writeCount, *pingCount, 2*needlessSearchCount)
	}
	n.Run(2 * searchPeriodCount * n.client.network.RequestTimeout)
	target := n.servers[0]
	target.delay = 0
	n.cut(n.client, target)
	n.mustCall(target, newStore())
}

func TestRelayForwardsLittleToASilentTarget(t *testing.T) {
	const requestCount, duration = 200, 20 * time.Second
	n := newTestNetwork(t, 2)
	relay, target := n.servers[0], n.servers[1]
	forwardedCount := countMessages[*wire.Relayed](n)
	sendRequest := func(done func(wire.Message, error)) {
		sealed, _, err := n.client.virtual.Seal(target.Endpoint, newQuery(), host.CallOptions{Timeout: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		n.client.virtual.Call(relay.Endpoint, &wire.Relay{Target: target.Endpoint, Timeout: 750, Sealed: sealed}, host.CallOptions{Timeout: time.Second}, done)
	}
	n.cut(target, relay)
	for range requestCount {
		sendRequest(func(wire.Message, error) {})
		n.Run(duration / requestCount)
	}
	if *forwardedCount > requestCount/3 {
		t.Errorf("the relay forwarded %d of %d requests, expected at most a third", *forwardedCount, requestCount)
	}
	clear(n.cuts)
	n.Run(n.client.network.RequestTimeout + time.Second)
	isAnswered := false
	sendRequest(func(_ wire.Message, err error) { isAnswered = err == nil })
	if n.Run(time.Second); !isAnswered {
		t.Error("the relay does not forward once the target answers again")
	}
}

func TestCallStopsAfterTwoRelaysThatDoNotReachItsTarget(t *testing.T) {
	n := newTestNetwork(t, 8)
	target := n.servers[7]
	for _, relay := range n.servers[:7] {
		relay.recordForwardTimeout(target.Endpoint)
	}
	target.virtual.Crash()
	if _, err := n.runCall(n.client.Host, target.Endpoint, newQuery()); err == nil || n.relayCount != maxRefusalCount {
		t.Errorf("the call had error %v after %d relays, expected a timeout after %d", err, n.relayCount, maxRefusalCount)
	}
}

func TestQueriesToSlowServersTryFewRelays(t *testing.T) {
	const queryCount, maxRelayedCount = 600, 25
	n := newTestNetwork(t, 20)
	for index := range queryCount {
		server := n.servers[index%len(n.servers)]
		server.delay = time.Duration(index%7) * 40 * time.Millisecond
		n.client.Call(server.Endpoint, newQuery(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		n.Run(50 * time.Millisecond)
	}
	if n.Run(3 * time.Second); n.relayCount > maxRelayedCount {
		t.Errorf("%d slow queries caused %d requests to relays, expected at most %d", queryCount, n.relayCount, maxRelayedCount)
	}
	target := n.servers[0]
	target.delay = 0
	n.cut(n.client, target)
	if elapsed := n.mustCall(target, newQuery()); elapsed > time.Second {
		t.Errorf("a query over a broken link then took %v, expected at most 1s", elapsed)
	}
}
