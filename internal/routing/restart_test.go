package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

// restart crashes p and starts it with contact self and its saved contacts.
func (p *testPeer) restart(self identity.Contact) *testPeer {
	savedContacts := p.ListFastestContacts(64)
	p.host.Crash()
	restarted := p.network.addPeer(self, p.endpoint, savedContacts...)
	if index := slices.Index(p.network.servers, p); index >= 0 {
		restarted.host.SetHandler(restarted)
		p.network.servers[index] = restarted
	}
	return restarted
}

// countRequests runs the network for duration, and counts the requests that match.
func (n *testNetwork) countRequests(duration time.Duration, matches func(from, to identity.Endpoint) bool) (count int) {
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isReply := message.(*wire.QueryReply); !isReply && matches(from, to) {
			count++
		}
	}
	n.Run(duration)
	n.Observe = nil
	return count
}

func TestRestartedClientBuildsItsTablesInFewRequests(t *testing.T) {
	const clientCount, maxRequestCount = 10, 20
	n := newLinkedNetwork(t, 300, 1, linkSites)
	for _, server := range n.servers {
		server.edit = func(reply *wire.QueryReply) { reply.ServerCount = len(n.servers) }
	}
	totalCount := 0
	for range clientCount {
		client := n.addClient()
		client = client.restart(client.GetSelf())
		totalCount += n.countRequests(n.config.ProbeInterval, func(from, _ identity.Endpoint) bool { return from == client.endpoint })
		for _, s := range client.spaces {
			if count := len(s.table.entries); !client.IsReady() || count < 64 {
				t.Errorf("IsReady is %t with %d entries in v%d, expected true and at least 64", client.IsReady(), count, s.version)
			}
		}
	}
	if totalCount > clientCount*maxRequestCount {
		t.Errorf("%d restarts took %d requests, expected at most %d each", clientCount, totalCount, maxRequestCount)
	}
}

func TestRestartedPeerSeedsSoonIfItsFastestContactsAreGone(t *testing.T) {
	n := newTestNetwork(t, 60, 1)
	client := n.addClient()
	savedContacts := client.ListFastestContacts(maxSeedCount)
	n.config.Bootstrap = nil
	for _, server := range n.servers {
		if slices.Contains(savedContacts, server.endpoint) {
			server.ignores = ignoreAll
		} else if len(n.config.Bootstrap) == 0 {
			n.config.Bootstrap = append(n.config.Bootstrap, server.endpoint)
		}
	}
	client = client.restart(client.GetSelf())
	if !n.RunUntil(n.config.RequestTimeout, client.HasJoined) {
		t.Error("no server has answered within a request timeout")
	}
}

func TestUpgradedServerIsNotProbedByAllTablesAtOnce(t *testing.T) {
	n := newTestNetwork(t, 300, 2)
	server := n.servers[101]
	listers := slices.DeleteFunc(slices.Clone(n.servers), func(p *testPeer) bool {
		return !p.hasLiveContact(server) || p.getSpace(newVersion).table.hasRoom(server.position)
	})
	upgraded := identity.Contact{Endpoint: server.endpoint, Versions: keyspace.NewVersions(oldVersion, newVersion)}
	server = server.restart(upgraded)
	for _, p := range listers {
		if p.Offer(upgraded) {
			t.Fatalf("%s probes a live contact for which its table of v2 has no room", p.endpoint)
		}
	}
	n.Run(2 * n.config.ProbeInterval)
	for _, p := range listers {
		if e := p.getSpace(oldVersion).table.entries[server.endpoint.ID]; e != nil && e.contact != upgraded {
			t.Errorf("%s has the contact %+v after 2 probe intervals, expected %+v", p.endpoint, e.contact, upgraded)
		}
	}
	if len(listers) == 0 {
		t.Error("no table lists the server")
	}
}

// markSaturated makes all replies name a threshold, or none.
func (n *testNetwork) markSaturated(isSaturated bool) {
	for _, server := range n.servers {
		server.edit = func(reply *wire.QueryReply) {
			if isSaturated {
				reply.Threshold = flow.Saturated
			}
		}
	}
}

func TestPeersThatRestartUnderLoadCompleteTheirTablesAfterIt(t *testing.T) {
	n := newTestNetwork(t, 300, 1000)
	client, server := n.addClient(), n.servers[101]
	client, server = client.restart(client.GetSelf()), server.restart(server.GetSelf())
	n.markSaturated(true)
	getSizes := func() (clientSize, bucketSize int) {
		return len(client.getSpace(oldVersion).table.entries), countLive(server.getSpace(oldVersion).table.getBucket(0))
	}
	n.Run(2 * n.config.ProbeInterval)
	if clientSize, bucketSize := getSizes(); !client.IsReady() || !server.IsReady() || clientSize > 100 || bucketSize >= keyspace.ReplicaCount {
		t.Errorf("under load, the client has %d entries and the server's first bucket %d, expected ready peers with at most 100, and under 20", clientSize, bucketSize)
	}
	n.markSaturated(false)
	n.Run(settleTime)
	if clientSize, bucketSize := getSizes(); clientSize < 128 || bucketSize != keyspace.ReplicaCount {
		t.Errorf("after the load, the client has %d entries and the server's first bucket %d, expected at least 128, and 20", clientSize, bucketSize)
	}
}
