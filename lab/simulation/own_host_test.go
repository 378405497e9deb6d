package simulation_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// A firewall drops the requests to one server, except those of an event loop on its own host.
func TestRequestsFromItsOwnHostKeepNoServerListed(t *testing.T) {
	n := newNetwork(t, 12, 0)
	server, isBlocked := n.getServers()[0], false
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Query, *wire.Heartbeat, *wire.Reconcile, *wire.Store, *wire.Extend:
			isBlocked = to == server.Endpoint
		default:
			isBlocked = false
		}
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !isBlocked || from == to
	}
	loop := host.Caller{Address: netip.AddrPortFrom(server.Endpoint.Address.Addr(), 50000)}
	for end := n.Elapsed() + 6*n.Config.ProbeInterval + 2*n.Config.MembershipLease; n.Elapsed() < end; n.Run(100 * time.Millisecond) {
		server.Peer.HandleRequest(loop, &wire.Query{Context: wire.Context{Keyspace: oldVersion}}, func(wire.Message) {})
	}
	if status, err := n.GetStatus(); err != nil || status.Keyspaces[0].MemberCount != 11 {
		t.Errorf("the status is %+v, %v, expected 11 members", status, err)
	}
}
