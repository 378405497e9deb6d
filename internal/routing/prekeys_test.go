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

// expectWalksWithPrekeys requires that each query of client's walks has a prekey that its server holds.
func (n *testNetwork) expectWalksWithPrekeys(client *testPeer) {
	n.t.Helper()
	hosts := map[identity.Endpoint]*testPeer{}
	for _, server := range n.servers {
		hosts[server.endpoint] = server
	}
	var prekey identity.Prekey
	queryCount := 0
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) { prekey = options.Prekey }
	n.Observe = func(from, to identity.Endpoint, message wire.Message, _ []byte) {
		if _, isQuery := message.(*wire.Query); isQuery && from == client.endpoint {
			if queryCount++; !hosts[to].host.HasPrekey(prekey) {
				n.t.Errorf("query %d has the prekey %+v, which its server lacks", queryCount, prekey)
			}
		}
	}
	n.expectExactWalks(client, oldVersion, keyspace.Prefix{}, 5)
	n.Observe, n.ObserveCall = nil, nil
}

func TestWalksHavePrekeysAcrossRotations(t *testing.T) {
	n := newTestNetwork(t, 120, 1)
	client := n.addClient()
	for range 3 {
		n.expectWalksWithPrekeys(client)
		n.Run(identity.PrekeyLifetime * 3 / 4)
	}
}

func TestServerPassesOnOnlyPrekeysFromTheirOwners(t *testing.T) {
	n := newTestNetwork(t, 3, 1)
	server, owner, stranger := n.servers[0], n.servers[1], n.newEndpoint(keyspace.Prefix{})
	forged := identity.Prekey{Expiry: identity.NewPrekeyExpiry(n.Now())}
	server.recordPrekeys(n.servers[2].endpoint.ID, &wire.QueryReply{Contacts: []wire.Referral{
		{Contact: identity.Contact{Endpoint: owner.endpoint}, Prekey: forged},
		{Contact: identity.Contact{Endpoint: stranger}, Prekey: forged},
	}})
	if shared := server.findSharedPrekey(owner.endpoint.ID, n.Now()); shared != owner.GetPrekey() {
		t.Errorf("the server passes on %+v, expected the owner's %+v", shared, owner.GetPrekey())
	}
	if shared := server.findSharedPrekey(stranger.ID, n.Now()); shared.Expiry != 0 {
		t.Errorf("the server passes on the referred prekey %+v", shared)
	}
}

func TestClientKeepsThePrekeysBesideAView(t *testing.T) {
	n := newTestNetwork(t, 3, 1)
	client, member := n.addClient(), n.newEndpoint(keyspace.Prefix{})
	prekey := n.AddHost(member).GetPrekey()
	context := wire.Context{View: &view.View{Members: []view.Member{view.NewMember(member, 1)}}}
	client.recordPrekeys(n.servers[0].endpoint.ID, &wire.QueryReply{Context: context, MemberPrekeys: []identity.Prekey{prekey}})
	if known := client.findPrekey(member.ID, n.Now()); known.Prekey != prekey {
		t.Errorf("the client uses %+v, expected %+v", known.Prekey, prekey)
	}
}

func TestPrekeyWithADistantExpiryIsIgnored(t *testing.T) {
	n := newTestNetwork(t, 3, 1)
	client, owner := n.addClient(), n.servers[1]
	forged := identity.Prekey{Expiry: identity.NewPrekeyExpiry(n.Now().Add(2 * identity.PrekeyInterval))}
	client.recordPrekeys(n.servers[2].endpoint.ID, &wire.QueryReply{Contacts: []wire.Referral{{Contact: identity.Contact{Endpoint: owner.endpoint}, Prekey: forged}}})
	if known := client.findPrekey(owner.endpoint.ID, n.Now()); known.Prekey != owner.GetPrekey() {
		t.Errorf("the client uses %+v, expected %+v", known.Prekey, owner.GetPrekey())
	}
}

func TestClientReplacesAPrekeyThatCostAHandshake(t *testing.T) {
	n := newTestNetwork(t, 3, 1)
	client, owner := n.addClient(), n.servers[1]
	client.prekeys.set(owner.endpoint.ID, knownPrekey{Prekey: identity.Prekey{Expiry: identity.NewPrekeyExpiry(n.Now())}}, client.Uptime())
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) {
		if options.Prekey.Expiry != 0 && options.Prekey.PublicKey == [32]byte{} {
			options.SetupTime.Store(1)
		}
	}
	for range 2 {
		client.probe(owner.endpoint)
		n.Run(time.Second)
	}
	if known := client.findPrekey(owner.endpoint.ID, n.Now()); known.Prekey != owner.GetPrekey() {
		t.Errorf("the client uses %+v, expected %+v", known.Prekey, owner.GetPrekey())
	}
}

func TestRoundTripExcludesTheHandshakeAndTimersAllowForIt(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	n := newLinkedNetwork(t, 3, 1, func(_, _ identity.Endpoint) (time.Duration, bool) { return roundTrip / 2, true })
	client, server := n.addClient(), n.addServer(newVersion, keyspace.Prefix{})
	if delay := client.GetOverdueDelay(server.endpoint); delay < 2*roundTrip {
		t.Errorf("a server without a known prekey is overdue after %v, expected at least %v", delay, 2*roundTrip)
	}
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return roundTrip, true }
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) {
		if options.SetupTime != nil {
			options.SetupTime.Store(int64(roundTrip))
		}
	}
	client.probe(server.endpoint)
	n.Run(time.Second)
	if measured, _ := client.GetMeasuredRoundTrip(server.endpoint); measured != roundTrip {
		t.Errorf("the round trip is %v, expected %v", measured, roundTrip)
	}
	if delay := client.GetOverdueDelay(server.endpoint); delay >= 2*roundTrip {
		t.Errorf("a server with a known prekey is overdue after %v, expected less than %v", delay, 2*roundTrip)
	}
}
