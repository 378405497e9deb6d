package relay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

const linkDelay = 10 * time.Millisecond

// listedServers is a Topology in which lower indexes are nearer.
type listedServers []identity.Endpoint

func (s listedServers) FindListed(id identity.PeerID) (identity.Endpoint, bool) {
	for _, server := range s {
		if server.ID == id {
			return server, true
		}
	}
	return identity.Endpoint{}, false
}

func (s listedServers) ListRelays(identity.Endpoint, bool, *rand.Rand) (candidates []Candidate) {
	for index, server := range s {
		candidates = append(candidates, Candidate{server, time.Duration(index) * costJitter})
	}
	return candidates
}

func (listedServers) IsCongested() bool { return false }

func (listedServers) HasLateReplies() bool { return false }

func (listedServers) HasOverloadSigns() bool { return false }

func (listedServers) GetSilenceDelay(identity.Endpoint) time.Duration { return 5 * linkDelay }

// testPeer answers every request with Empty, after delay.
type testPeer struct {
	*Host
	identity.Endpoint
	virtual *virtual.Host
	delay   time.Duration
	callers []host.Caller
}

func (p *testPeer) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	if !p.ServeRequest(caller, request, reply) {
		p.callers = append(p.callers, caller)
		p.AfterFunc(p.delay, func() { reply(&wire.Empty{}) })
	}
}

type testNetwork struct {
	*virtual.Network
	t                   *testing.T
	client, coordinator *testPeer
	servers             []*testPeer
	cuts                map[[2]identity.Endpoint]bool
	// relayCount counts the Relay messages, and storeCount the Store messages, sealed or not.
	relayCount, storeCount int
}

func newTestNetwork(t *testing.T, serverCount int) *testNetwork {
	n := &testNetwork{Network: virtual.NewNetwork(1), t: t, cuts: map[[2]identity.Endpoint]bool{}}
	var endpoints []identity.Endpoint
	for index := range serverCount + 2 {
		endpoints = append(endpoints, virtual.NewEndpoint(virtual.NewKey(index), index))
	}
	network := &config.Network{Parameters: config.NewProductionParameters(), Coordinators: endpoints[1:2]}
	var peers []*testPeer
	for _, endpoint := range endpoints {
		p := &testPeer{Endpoint: endpoint, virtual: n.AddHost(endpoint)}
		p.Host = NewHost(p.virtual, network, endpoint.ID)
		p.Topology = listedServers(endpoints[2:])
		p.virtual.SetHandler(p)
		peers = append(peers, p)
	}
	n.client, n.coordinator, n.servers = peers[0], peers[1], peers[2:]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return linkDelay, !n.cuts[[2]identity.Endpoint{from, to}]
	}
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Relay:
			n.relayCount++
		case *wire.Store:
			n.storeCount++
		}
	}
	return n
}

// cut drops the messages in one direction.
func (n *testNetwork) cut(from, to *testPeer) {
	n.cuts[[2]identity.Endpoint{from.Endpoint, to.Endpoint}] = true
}

// cutWithFirstRelay cuts target off from the client, and from the next relay that it tries.
func (n *testNetwork) cutWithFirstRelay(target *testPeer) {
	n.cut(n.client, target)
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isRelay := message.(*wire.Relay); isRelay && len(n.cuts) == 1 {
			n.cuts[[2]identity.Endpoint{to, target.Endpoint}] = true
		}
	}
}

func (n *testNetwork) runCall(from *Host, to identity.Endpoint, request wire.Message) (elapsed time.Duration, err error) {
	n.t.Helper()
	start, doneCount := n.Elapsed(), 0
	from.Call(to, request, host.CallOptions{Timeout: 3 * time.Second}, func(_ wire.Message, callErr error) { elapsed, err, doneCount = n.Elapsed()-start, callErr, doneCount+1 })
	if n.Run(4 * time.Second); doneCount != 1 {
		n.t.Fatalf("done of %T ran %d times", request, doneCount)
	}
	return elapsed, err
}

func (n *testNetwork) mustCall(to *testPeer, request wire.Message) time.Duration {
	n.t.Helper()
	elapsed, err := n.runCall(n.client.Host, to.Endpoint, request)
	if err != nil {
		n.t.Fatalf("%T: %v", request, err)
	}
	return elapsed
}

func newQuery() *wire.Query { return &wire.Query{Context: wire.Context{Keyspace: 1}} }
func newStore() *wire.Store { return &wire.Store{Context: wire.Context{Keyspace: 1}} }

func TestRouteIsFoundRememberedReplacedAndDropped(t *testing.T) {
	for _, request := range []wire.Message{newQuery(), newStore()} {
		for _, losesReplies := range []bool{false, true} {
			n := newTestNetwork(t, 6)
			target := n.servers[5]
			if n.cut(n.servers[0], target); losesReplies {
				n.cut(target, n.client)
			} else {
				n.cut(n.client, target)
			}
			n.mustCall(target, request)
			expected := host.Caller{Address: n.client.Address, IsRelayed: true}
			if wire.IsAuthenticated(request) {
				expected.ID = n.client.ID
			}
			if !slices.Contains(target.callers, expected) {
				t.Errorf("%T: the callers are %v, expected %v", request, target.callers, expected)
			}
			if elapsed := n.mustCall(target, request); elapsed != 4*linkDelay {
				t.Errorf("%T took %s on a remembered route, expected %s", request, elapsed, 4*linkDelay)
			}
			n.servers[1].virtual.Crash()
			n.mustCall(target, request)
			clear(n.cuts)
			n.Run(maxRecheckInterval)
			n.mustCall(target, request)
			if elapsed := n.mustCall(target, request); elapsed != 2*linkDelay {
				t.Errorf("%T took %s after the link was repaired, expected %s", request, elapsed, 2*linkDelay)
			}
		}
	}
}

func TestNextCallTriesOtherRelays(t *testing.T) {
	n := newTestNetwork(t, maxRelayCount+3)
	for _, server := range n.servers[:maxRelayCount+1] {
		n.cut(server, n.coordinator)
	}
	n.cut(n.client, n.coordinator)
	if _, err := n.runCall(n.client.Host, n.coordinator.Endpoint, &wire.Ping{}); !errors.Is(err, host.ErrTimeout) {
		t.Fatalf("error through the nearest relays is %v, expected a timeout", err)
	}
	n.mustCall(n.coordinator, &wire.Ping{})
}

func TestRelayThatFailedIsAvoidedForTheNextTarget(t *testing.T) {
	n := newTestNetwork(t, 6)
	for _, target := range n.servers[4:] {
		n.cut(n.client, target)
		n.cut(n.servers[0], target)
		n.mustCall(target, newQuery())
	}
	if n.relayCount != 3 {
		t.Errorf("two calls made %d attempts, expected 2 and then 1", n.relayCount)
	}
}

func TestSlowOrDeadServerIsSentAWriteOnce(t *testing.T) {
	n := newTestNetwork(t, 6)
	slow, dead := n.servers[4], n.servers[5]
	slow.delay = 2 * time.Second
	if n.mustCall(slow, newStore()); n.storeCount != 1 || n.relayCount != 0 {
		t.Errorf("a slow server cost %d writes and %d relayed messages, expected 1 and 0", n.storeCount, n.relayCount)
	}
	dead.virtual.Crash()
	if elapsed, err := n.runCall(n.client.Host, dead.Endpoint, newStore()); !errors.Is(err, host.ErrTimeout) || elapsed != 3*time.Second || n.storeCount != 2 {
		t.Errorf("a dead server gave error %v after %s and cost %d writes, expected a timeout and 1", err, elapsed, n.storeCount-1)
	}
}

func TestSilenceExhaustsTheBudgetButNotThatOfLeases(t *testing.T) {
	const roundCount = 100
	n := newTestNetwork(t, 100)
	for _, server := range n.servers[50:] {
		server.virtual.Crash()
	}
	n.cut(n.client, n.coordinator)
	renewalErr := host.ErrTimeout
	n.AfterFunc(5*time.Second, func() {
		n.client.Call(n.coordinator.Endpoint, &wire.Leave{Disk: wire.Disk{Keyspace: 1}}, host.CallOptions{Timeout: 3 * time.Second}, func(_ wire.Message, err error) { renewalErr = err })
	})
	for range roundCount {
		for _, server := range n.servers {
			n.client.Call(server.Endpoint, newQuery(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		}
		n.Run(100 * time.Millisecond)
	}
	if n.Run(time.Minute); n.relayCount == 0 || n.relayCount > roundCount*len(n.servers)/10 || renewalErr != nil {
		t.Errorf("%d calls cost %d relayed attempts, expected at most a tenth; the call to the coordinator ended with error %v", roundCount*len(n.servers), n.relayCount, renewalErr)
	}
}

func TestOutageOfTheCoordinatorsCostsOneAttemptPerRenewal(t *testing.T) {
	const renewalCount = 40
	n := newTestNetwork(t, 20)
	n.coordinator.virtual.Crash()
	for range renewalCount {
		n.client.Call(n.coordinator.Endpoint, &wire.Leave{Disk: wire.Disk{Keyspace: 1}}, host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		n.Run(3 * time.Second)
	}
	if n.relayCount == 0 || n.relayCount > maxUnansweredCount+renewalCount {
		t.Errorf("%d calls cost %d relayed attempts, expected 1 to %d", renewalCount, n.relayCount, maxUnansweredCount+renewalCount)
	}
}

func TestLateRepliesDoNotDelayTheNextRoute(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.servers[10].delay = 4 * linkDelay
	for index := range 200 {
		n.client.Call(n.servers[index%len(n.servers)].Endpoint, newQuery(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		n.Run(linkDelay)
	}
	n.Run(time.Second)
	n.cut(n.client, n.servers[19])
	n.cut(n.servers[0], n.servers[19])
	if elapsed := n.mustCall(n.servers[19], newQuery()); n.relayCount < maxUnansweredCount || elapsed > time.Second {
		t.Errorf("a route took %s after %d attempts that direct replies overtook", elapsed, n.relayCount)
	}
}

type congestedServers struct{ Topology }

func (congestedServers) IsCongested() bool { return true }

func TestCongestionOnlyDelaysTheRelayOfAnAdmittedRead(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.client.Topology = congestedServers{n.client.Topology}
	target, read := n.servers[5], newQuery()
	n.cut(n.client, target)
	if _, err := n.runCall(n.client.Host, target.Endpoint, newQuery()); err == nil || n.relayCount > 0 {
		t.Errorf("a probe made %d attempts and ended with error %v, expected none and a timeout", n.relayCount, err)
	}
	read.Read = &wire.Read{ReaderVersion: 1}
	if elapsed := n.mustCall(target, read); elapsed < time.Second {
		t.Errorf("the read was relayed after %s, expected at least 1s", elapsed)
	}
	n.servers[0].virtual.Crash()
	if _, err := n.runCall(n.client.Host, target.Endpoint, newQuery()); err == nil || n.client.IsRelayed(target.Endpoint) {
		t.Errorf("a probe through a dead relay ended with error %v, expected a timeout that drops the route", err)
	}
}

func TestWritesToADeadServerDoNotDelayTheRouteOfAQuery(t *testing.T) {
	n := newTestNetwork(t, 20)
	dead, target := n.servers[18], n.servers[19]
	dead.virtual.Crash()
	for n.relayCount < maxUnansweredCount {
		n.client.Call(dead.Endpoint, newStore(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		n.Run(9 * time.Second)
	}
	n.cutWithFirstRelay(target)
	n.mustCall(target, newQuery())
}

func TestRemovedServersDoNotUseUpTheAttemptsOfLiveOnes(t *testing.T) {
	n := newTestNetwork(t, 20)
	all, _ := n.client.Topology.(listedServers)
	for _, server := range n.servers {
		server.Topology = all[:17]
	}
	for _, removed := range n.servers[17:] {
		removed.virtual.Crash()
		for range 20 { // the rest of a lookup
			n.client.Call(n.servers[0].Endpoint, newQuery(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
		}
		_, _ = n.runCall(n.client.Host, removed.Endpoint, newQuery())
	}
	n.cutWithFirstRelay(n.servers[16])
	n.mustCall(n.servers[16], newQuery())
}

func TestEachLookupMayTryOneRelayBesideDeadServers(t *testing.T) {
	n := newTestNetwork(t, 20)
	target := n.servers[10]
	n.cut(n.client, target)
	target.delay = time.Minute
	_, _ = n.runCall(n.client.Host, target.Endpoint, newQuery())
	target.delay = 0
	for _, dead := range n.servers[11:] {
		dead.virtual.Crash()
		_, _ = n.runCall(n.client.Host, dead.Endpoint, newQuery())
	}
	n.mustCall(target, newQuery())
}

func TestOnlyListedPeersAreTargetsRelaysAndDialBackCallers(t *testing.T) {
	n := newTestNetwork(t, 3)
	relay, target := n.servers[0], n.servers[1]
	sealed, _, _ := n.client.Seal(target.Endpoint, newQuery(), host.CallOptions{Timeout: time.Second})
	for name, refused := range map[string]struct {
		to      *testPeer
		request wire.Message
	}{
		"unlisted target":       {relay, &wire.Relay{Target: n.client.Endpoint, Timeout: 100, Sealed: sealed}},
		"other address":         {relay, &wire.Relay{Target: identity.Endpoint{ID: target.ID, Address: n.client.Address}, Timeout: 100, Sealed: sealed}},
		"through a coordinator": {n.coordinator, &wire.Relay{Target: target.Endpoint, Timeout: 100, Sealed: sealed}},
		"unlisted relay":        {target, &wire.Relayed{Origin: relay.Address, Sealed: sealed}},
		"dial-back":             {relay, &wire.DialBack{Target: target.Endpoint, Query: *newQuery()}},
	} {
		_, err := n.runCall(n.client.Host, refused.to.Endpoint, refused.request)
		if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
			t.Errorf("%s: error is %v, expected FailureForbidden", name, err)
		}
	}
	n.cut(n.client, n.servers[2])
	if _, err := n.runCall(n.client.Host, n.servers[2].Endpoint, &wire.Relay{Target: target.Endpoint, Timeout: 100, Sealed: sealed}); err == nil || len(target.callers) > 0 {
		t.Errorf("a request over two relays gave error %v, and the target served %d requests", err, len(target.callers))
	}
}

func TestOneCallerCannotFillARelay(t *testing.T) {
	n := newTestNetwork(t, 4)
	relay, dead, faulty, target := n.servers[0], n.servers[1], n.servers[2], n.servers[3]
	dead.virtual.Crash()
	for _, size := range []int{1 << 18, 1 << 10, 1} {
		for range maxPendingCount / max(size>>12, 1) {
			faulty.virtual.Call(relay.Endpoint, &wire.Relay{Target: dead.Endpoint, Timeout: 60_000, Sealed: make([]byte, size)}, host.CallOptions{Timeout: time.Minute}, func(wire.Message, error) {})
		}
	}
	n.Run(time.Second)
	n.cut(n.client, faulty)
	n.cut(n.client, target)
	n.mustCall(target, newQuery()) // only the first server can relay it
}

func TestPausedCallerSendsNothingAfterTheDeadline(t *testing.T) {
	n := newTestNetwork(t, 6)
	target := n.servers[0]
	n.cut(n.client, target)
	n.mustCall(target, newStore())
	relay := n.client.getRelay(target.Endpoint)
	n.cuts[[2]identity.Endpoint{n.client.Endpoint, relay}] = true
	n.client.Call(target.Endpoint, newStore(), host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) {})
	n.client.forgetRelay(target.Endpoint, relay) // as after another call's failure
	n.client.virtual.Pause()
	n.Run(time.Minute)

	clear(n.cuts)
	storeCount := n.storeCount
	n.client.virtual.Resume()
	if n.Run(time.Minute); n.storeCount != storeCount {
		t.Errorf("the caller sent %d requests after their deadline", n.storeCount-storeCount)
	}
}

func TestRelayForwardsOnlyForTheTimeThatItsCallerHasLeft(t *testing.T) {
	n := newTestNetwork(t, 2)
	relay, target := n.servers[0], n.servers[1]
	n.cut(relay, target)
	hasReplied := false
	request := &wire.Relay{Target: target.Endpoint, Timeout: 30_000, Sealed: []byte{1}}
	relay.ServeRequest(host.Caller{Address: n.client.Address, Timeout: time.Second}, request, func(wire.Message) { hasReplied = true })
	if n.Run(time.Second / 2); hasReplied {
		t.Fatal("the relay refused the request")
	}
	if n.Run(time.Second); !hasReplied {
		t.Error("the relay still forwards the request after its caller's deadline")
	}
}
