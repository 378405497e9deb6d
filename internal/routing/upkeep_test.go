package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// sendQueries sends count concurrent queries for contacts, and waits for the
// probes that their timeouts cause.
func (p *testPeer) sendQueries(to *testPeer, count int) {
	for range count {
		query := p.NewQuery(oldVersion, keyspace.Position{})
		query.NeedsContacts = true
		p.SendQuery(to.endpoint, query, func(*Reply, error) {})
	}
	p.network.Run(3 * p.Network.RequestTimeout)
}

// An outbound-only server looks the same to others. It must not be a referral either.
func TestMuteServerEntersNoTable(t *testing.T) {
	n := newTestNetwork(t, 30, 1)
	mute := n.addServer(newVersion, keyspace.Prefix{})
	mute.ignores = ignoreAll
	n.Run(settleTime)
	for _, p := range append(n.servers, n.addClient()) {
		if slices.ContainsFunc(p.spaces, func(s *space) bool { return s.table.entries[mute.endpoint.ID] != nil }) {
			t.Fatalf("%s has a server that sends queries but answers none", p.endpoint)
		}
	}
	if !mute.IsReady() {
		t.Error("expected the mute server to have joined, so that others heard from it")
	}
}

func TestOneLostExchangeEvictsNobody(t *testing.T) {
	n := newTestNetwork(t, 10, 1)
	p, server := n.servers[0], n.servers[1]
	p.OnNeighborChange = func(keyspace.Version) { t.Errorf("a contact changed its state at %v", n.Elapsed()) }
	for range 2 * evictionFailureCount {
		// Concurrent calls share one outage.
		outageEnd := n.Elapsed() + time.Second
		server.ignores = func(*wire.Query) bool { return n.Elapsed() < outageEnd }
		if p.sendQueries(server, 10); !p.hasLiveContact(server) {
			t.Fatal("one lost exchange made a contact dead")
		}
	}
}

func TestUnresponsiveServerIsWithheldAndLaterEvicted(t *testing.T) {
	for name, ignores := range map[string]func(*wire.Query) bool{
		"mute":      ignoreAll,
		"ping only": func(query *wire.Query) bool { return query.NeedsContacts },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 10, 1)
			p, server := n.addClient(), n.servers[5]
			server.ignores = ignores
			if p.sendQueries(server, 1); !p.IsDead(oldVersion, server.endpoint) || !p.IsDead(newVersion, server.endpoint) {
				t.Fatal("expected a timeout and a failed check to make the contact dead in both keyspaces")
			}
			for _, e := range p.getSpace(oldVersion).table.selectClosest(keyspace.Prefix{}) {
				if e.contact.Endpoint == server.endpoint {
					t.Error("a reply lists a dead contact")
				}
			}
			if !n.RunUntil(time.Hour, func() bool { return !p.HasContact(oldVersion, server.endpoint.ID) }) {
				t.Error("the dead contact was not evicted within an hour")
			}
		})
	}
}

func TestPeerRejoinsAfterLongIsolation(t *testing.T) {
	n := newTestNetwork(t, 30, 1)
	client, server := n.addClient(), n.servers[10]
	n.config.Bootstrap = nil // only their own tables can lead them back
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, from != client.endpoint && to != client.endpoint && from != server.endpoint && to != server.endpoint
	}
	if n.Run(2 * time.Hour); client.IsReady() || server.IsReady() || client.IsConnected() {
		t.Fatal("an isolated peer reports that it is ready or connected")
	}
	n.Link = nil
	if n.Run(settleTime); !client.IsReady() || !server.IsReady() {
		t.Fatal("a peer is not ready after the isolation has ended")
	}
	n.expectExactWalks(client, newVersion, keyspace.Prefix{}, 50)
}

func TestContactFollowsDowngradeAndNewAddress(t *testing.T) {
	n := newTestNetwork(t, 10, 1)
	p, server := n.servers[0], n.servers[5]
	server.host.Crash()
	moved := identity.Endpoint{ID: server.endpoint.ID, Address: n.newEndpoint(keyspace.Prefix{}).Address}
	restarted := n.addPeer(identity.Contact{Endpoint: moved, Versions: keyspace.NewVersions(oldVersion)}, moved)
	restarted.host.SetHandler(restarted)
	if n.Run(n.config.ProbeInterval); !p.hasLiveContact(restarted) || p.HasContact(newVersion, moved.ID) {
		t.Errorf("expected the server at its new address, and in v1 only; v1 has %v", p.GetLiveContacts(oldVersion, keyspace.Prefix{}))
	}
}

func TestClientFillsItsTableFromFewServers(t *testing.T) {
	n := newTestNetwork(t, 300, 1000)
	contacted := map[identity.Endpoint]bool{}
	n.Observe = func(from, to identity.Endpoint, _ wire.Message, _ []byte) {
		if !slices.ContainsFunc(n.servers, func(p *testPeer) bool { return p.endpoint == from }) {
			contacted[to] = true
		}
	}
	client := n.addClient()
	if n.Observe = nil; !client.IsReady() || len(contacted) > 4*keyspace.ReplicaCount {
		t.Errorf("IsReady is %t after contacting %d servers, expected true after at most %d", client.IsReady(), len(contacted), 4*keyspace.ReplicaCount)
	}
	if count := len(client.getSpace(oldVersion).table.entries); count < 128 {
		t.Errorf("the table has %d entries, expected at least 128", count)
	}
}

func TestIdleUpkeepIsBounded(t *testing.T) {
	n := newTestNetwork(t, 100, 2)
	client := n.addClient()
	n.Run(n.config.RefreshInterval)
	totalCount, clientCount := 0, 0
	n.Observe = func(from, to identity.Endpoint, _ wire.Message, encoded []byte) {
		if totalCount += len(encoded); from == client.endpoint || to == client.endpoint {
			clientCount += len(encoded)
		}
	}
	n.Run(n.config.RefreshInterval)
	seconds := int(n.config.RefreshInterval.Seconds())
	if serverRate, clientRate := totalCount/seconds/len(n.servers), clientCount/seconds; serverRate > 40 || clientRate > 30 {
		t.Errorf("the payloads of upkeep are %d B/s per server and %d B/s per client, expected at most 40 and 30", serverRate, clientRate)
	}
}

// Timeouts mark no contact dead under overload, and a silent peer sends one query per request timeout.
func TestProbesOfASilentContactDoNotStarveOtherQueriesAfterAnOverloadSign(t *testing.T) {
	n := newTestNetwork(t, 10, 1)
	client, dead, live := n.addClient(), n.servers[1], n.servers[2]
	dead.ignores = ignoreAll
	client.SendQuery(dead.endpoint, client.newProbeQuery(), func(*Reply, error) {})
	n.Run(n.config.RequestTimeout + time.Second)
	if e := client.findEntry(dead.endpoint); e.failureCount != 1 {
		t.Fatalf("the contact has %d failures, expected 1", e.failureCount)
	}
	client.recordOverloadSign()
	probeCount := n.countRequests(5*n.config.RequestTimeout, func(from, to identity.Endpoint) bool { return from == client.endpoint && to == dead.endpoint })
	if probeCount > 1 {
		t.Errorf("the client has probed the silent contact %d more times, expected at most once", probeCount)
	}
	hasReply := false
	client.SendQuery(live.endpoint, client.newProbeQuery(), func(reply *Reply, _ error) { hasReply = reply != nil })
	if n.Run(n.config.RequestTimeout); !hasReply {
		t.Error("a query to a live server has had no reply")
	}
}
