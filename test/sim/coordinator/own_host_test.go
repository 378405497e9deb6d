package coordinator_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// runBehindFirewall drops the requests to the first server, except those of an event loop on its
// own host with the address loopIP, until the server is due to be unlisted.
func runBehindFirewall(n *simtest.Network, loopIP netip.Addr) {
	server, isBlocked := n.GetServers()[0], false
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
	loop := host.Caller{Address: netip.AddrPortFrom(loopIP, 50000)}
	for end := n.Elapsed() + 6*n.Config.ProbeInterval + 2*n.Config.MembershipLease; n.Elapsed() < end; n.Run(100 * time.Millisecond) {
		server.Peer.HandleRequest(loop, &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}}, func(wire.Message) {})
	}
}

func expectListedCount(n *simtest.Network, t testing.TB, expected int) {
	t.Helper()
	if status, err := n.GetStatus(); err != nil || status.Keyspaces[0].MemberCount != expected {
		t.Errorf("the status is %+v, %v, expected %d members", status, err, expected)
	}
}

func TestRequestsFromItsOwnHostKeepNoServerListed(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	runBehindFirewall(n, n.GetServers()[0].Endpoint.Address.Addr())
	expectListedCount(n, t, 11)
}
