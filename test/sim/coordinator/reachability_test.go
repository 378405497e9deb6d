package coordinator_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestMemberThatBecomesUnreachableIsRemoved(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	closed, isBlocked := n.GetServers()[0].Endpoint, false
	n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
		switch message.(type) {
		case *wire.Query, *wire.Heartbeat, *wire.Reconcile, *wire.Store, *wire.Extend:
			isBlocked = to == closed
		default:
			isBlocked = false
		}
	}
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !isBlocked || from == to
	}
	n.Run(6*n.Config.ProbeInterval + 2*n.Config.MembershipLease)
	if status, err := n.GetStatus(); err != nil || status.Keyspaces[0].MemberCount != 11 {
		t.Errorf("the status is %+v, %v, expected 11 members", status, err)
	}
	expectClientCount(n, 3)
}

func TestRestartedUnhealthyServerIsNotCountedAsAClient(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0)
	server := n.GetServers()[0]
	server.Faults.SetBehavior(faulty.PingOnly)
	n.Run(2 * n.Config.MembershipLease)
	server.Crash()
	server.WipeDisk()
	server.Start()
	server.Faults.SetBehavior(faulty.PingOnly)
	expectClientCount(n, 2)
}

// expectClientCount waits until the census has settled.
func expectClientCount(n *simtest.Network, expected float64) {
	n.T.Helper()
	n.Run(6 * n.Config.MembershipLease)
	if count := n.GetMigrationStatus().ClientCount; count != expected {
		n.T.Errorf("the census has %g clients, expected %g", count, expected)
	}
}
