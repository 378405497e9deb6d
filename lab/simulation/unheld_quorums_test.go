package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

// findLateWrite looks up, on the near side, a record that the far side takes after two horizons.
func (n *network) findLateWrite() lookup.Result {
	n.t.Helper()
	n.Run(2 * n.Config.GetHorizon())
	return n.getServers()[0].Find(n.provideBeyondSplit())
}

// The backups precede the leaves, and the 3 others are too few for a hold beyond the horizon.
func TestRecordOnRestoredServersThatHadLeftIsNotMissing(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	crash(farSide[6:9]...)
	runningCount := 6
	var restores []func()
	for _, server := range farSide[:6] {
		backup := server.Disk.Clone()
		restores = append(restores, func() { server.Disk = backup })
		server.Stop(func(error) { runningCount-- })
	}
	n.Run(time.Second) // for their removal, but not that of the others
	n.Partition(farSide)
	if !n.WaitUntil(5*time.Minute, func() bool { return runningCount == 0 }) {
		t.Fatalf("%d servers have not stopped", runningCount)
	}
	for _, restore := range restores {
		restore()
	}
	start(farSide[:9]...)
	result := n.findLateWrite()
	knownbug.ExpectFailure(t, 211, func(t testing.TB) { expectOutcomeOrReport(t, result, lookup.Unavailable) })
}

// Each election restarts the leases, so the removal follows the joins by more than an expiry window.
func TestHoldOfAListingQuorumOutlastsJoinsBeforeALateRemoval(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	n.Partition(farSide)
	for range 3 {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.Partition(farSide)
	for range 5 {
		n.Run(2 * time.Second)
		crash(n.Coordinators...)
		start(n.Coordinators...)
	}
	if count := len(n.getServers()[0].Peer.GetHolder(newVersion).Member.GetView().Members); count != 20 {
		t.Fatalf("the view has %d members, expected 20", count)
	}
	expectOutcomeOrReport(t, n.findLateWrite(), lookup.Unavailable)
}

func TestHoldOfThreeCrashesEndsAtTheHorizonAfterAnElection(t *testing.T) {
	n, servers := newLongSplitNetwork(t, 1)
	crash(servers[:3]...)
	n.Run(3 * n.Config.MembershipLease)
	n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.Unavailable)
	crash(n.Coordinators...)
	start(n.Coordinators...)
	n.Run(n.Config.GetHorizon())
	n.expectAbsent(n.newContents(5), n.newClient)
}

func TestHoldOfThreeCrashesEndsAfterARollingRestartAndAnElection(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 16, 3*time.Second)
	servers := n.getServers()
	for _, server := range servers[:13] {
		if err := n.leave(server, time.Minute); err != nil {
			t.Fatal(err)
		}
		server.Crash()
		server.Start()
		n.waitUntilReady()
	}
	n.Run(2 * n.Config.MembershipLease)
	crash(servers[13:]...)
	n.Run(3 * n.Config.MembershipLease)
	crash(n.Coordinators...)
	start(n.Coordinators...)
	n.Run(3 * n.Config.GetHorizon())
	n.expectAbsent(n.newContents(5), n.newClient)
}

// The 9 suspects are a listing quorum only until the split heals.
func TestHoldOfThreeCrashesEndsAfterAnOverlappingSplitAndAnElection(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 16, 3*time.Second)
	servers := n.getServers()
	crash(servers[13:]...)
	n.Partition(servers[:6])
	n.Run(5 * n.Config.MembershipLease)
	n.Heal()
	n.Run(2 * n.Config.MembershipLease)
	n.expectHoldToEndAfterElection()
}

// The 3 were a listing quorum of their first view, but have reported a larger one.
func TestHoldOfTheThreeOldestServersEndsAfterAnElection(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 8, 3*time.Second)
	for range 8 {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.waitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	crash(n.getServers()[:3]...)
	n.Run(3 * n.Config.MembershipLease)
	n.expectHoldToEndAfterElection()
}

func (n *network) expectHoldToEndAfterElection() {
	n.t.Helper()
	n.expectOutcome(n.newClient, n.newContents(1)[0], lookup.Unavailable)
	crash(n.Coordinators...)
	start(n.Coordinators...)
	n.Run(n.Config.GetHorizon() + 3*n.Config.MembershipLease)
	n.expectAbsent(n.newContents(5), n.newClient)
}
