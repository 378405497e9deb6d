package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/faulty"
)

func TestMemberThatBecomesUnreachableIsRemoved(t *testing.T) {
	n := newNetwork(t, 12, 0)
	closed, isBlocked := n.getServers()[0].Endpoint, false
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
	n.expectClientCount(3)
}

func TestRestartedUnhealthyServerIsNotCountedAsAClient(t *testing.T) {
	n := newNetwork(t, 12, 0)
	server := n.getServers()[0]
	server.Faults.SetBehavior(faulty.PingOnly)
	n.Run(2 * n.Config.MembershipLease)
	server.Crash()
	server.WipeDisk()
	server.Start()
	server.Faults.SetBehavior(faulty.PingOnly)
	n.expectClientCount(2)
}

// expectClientCount waits until the census has settled.
func (n *network) expectClientCount(expected float64) {
	n.t.Helper()
	n.Run(6 * n.Config.MembershipLease)
	if count := n.getMigrationStatus().ClientCount; count != expected {
		n.t.Errorf("the census has %g clients, expected %g", count, expected)
	}
}
