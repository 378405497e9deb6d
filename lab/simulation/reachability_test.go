package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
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
}
