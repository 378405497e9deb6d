package coordinator_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRaisedLeaseUnsettlesNoServerAndNoPolicy(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.StartHeld, p.StartNewOnly = false, true })
	before, err := n.GetStatus()
	if err != nil || before.InstalledPolicy.Sequence == 0 {
		t.Fatalf("the status is %+v with error %v, expected an installed policy", before, err)
	}
	for _, assignment := range []string{"membership_lease=5m", "membership_lease=8m", "membership_lease=3s"} {
		n.MustConfigure(simtest.NewChange(t, assignment))
		n.Run(time.Minute) // the coordinators take snapshots, and start from them
		simtest.Crash(n.Coordinators...)
		simtest.Start(n.Coordinators...)
		n.Run(5 * time.Second)
		n.Store(n.NewClient, 5)
		if after, err := n.GetStatus(); err != nil || after.InstalledPolicy.Sequence < before.InstalledPolicy.Sequence {
			t.Fatalf("after %s the status is %+v with error %v, expected policy %d", assignment, after, err, before.InstalledPolicy.Sequence)
		}
	}

	// Leases of 8 minutes may still be running.
	added := n.AddPeer(config.RoleServer, simtest.NewVersion)
	if n.WaitUntil(5*time.Minute, func() bool { return added.Peer.GetStatus().Keyspaces[0].IsSettled }) {
		t.Error("a server that joined under the long lease has settled within it")
	}
}
