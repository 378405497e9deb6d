package coordinator_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The server answers one query after queueDelay, and treats all later ones with intercept.
func TestOnlyAnOverloadedServerKeepsItsLeaseWhileItsReadsAreLate(t *testing.T) {
	dropQuery := func(*simtest.Network, func(), func(wire.Message)) {}
	for name, test := range map[string]struct {
		queueDelay                   time.Duration
		intercept                    func(n *simtest.Network, serve func(), send func(wire.Message))
		minLeaseCount, maxLeaseCount time.Duration
	}{
		"idle, then mute":       {0, dropQuery, 0, 2},
		"overloaded, then mute": {time.Second, dropQuery, 6, 8},
		"overloaded, then a failing store": {time.Second, func(_ *simtest.Network, _ func(), send func(wire.Message)) {
			send(wire.NewFailure(wire.FailureInternal, "injected failure"))
		}, 0, 2},
		"overloaded throughout": {time.Second, func(n *simtest.Network, serve func(), _ func(wire.Message)) {
			n.GetServers()[0].Host.AfterFunc(2*n.Config.RenewInterval, serve)
		}, 20, 21},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0)
			server, isDelayed := n.GetServers()[0], false
			simtest.InterceptRequests([]*simulation.Node{server}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
				_, isQuery := request.(*wire.Query)
				caller.QueueDelay = test.queueDelay
				if serve := func() { server.Peer.HandleRequest(caller, request, send) }; isQuery && isDelayed {
					test.intercept(n, serve, send)
				} else {
					isDelayed = isDelayed || isQuery
					serve()
				}
				return true
			})
			start, lease := n.Elapsed(), n.Config.MembershipLease
			n.RunUntil(20*lease, func() bool { return !server.Peer.GetHolder(simtest.OldVersion).Member.IsLeased() })
			if duration := n.Elapsed() - start; duration < test.minLeaseCount*lease || duration > test.maxLeaseCount*lease {
				t.Errorf("the server kept its lease for %v, expected %v to %v", duration, test.minLeaseCount*lease, test.maxLeaseCount*lease)
			}
		})
	}
}
