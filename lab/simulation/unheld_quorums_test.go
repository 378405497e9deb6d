package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// findLateWrite looks up, on the near side, a record that the far side takes after two horizons.
func (n *network) findLateWrite() lookup.Result {
	n.t.Helper()
	n.Run(2 * n.Config.GetHorizon())
	return n.getServers()[0].Find(n.provideBeyondSplit())
}

// restoreLeaversBeyondSplit stops leavers, cuts off farSide, and starts them from backups that precede their leaves.
func (n *network) restoreLeaversBeyondSplit(leavers, farSide []*simulation.Node) {
	n.t.Helper()
	runningCount := len(leavers)
	var restores []func()
	for _, server := range leavers {
		backup := server.Disk.Clone()
		restores = append(restores, func() { server.Disk = backup })
		server.Stop(func(error) { runningCount-- })
	}
	if !n.WaitUntil(5*time.Minute, func() bool { return runningCount == 0 }) {
		n.t.Fatalf("%d servers have not stopped", runningCount)
	}
	for _, restore := range restores {
		restore()
	}
	n.Partition(farSide)
	start(leavers...)
}

// The 3 servers that have not left are too few for a hold beyond the horizon.
func TestRecordOnRestoredServersThatHadLeftIsNotMissing(t *testing.T) {
	for name, hasCrashes := range map[string]bool{"restarted suspects": true, "running suspects": false} {
		t.Run(name, func(t *testing.T) {
			n, farSide := newLongSplitNetwork(t, 1)
			if n.Partition(farSide[6:]); hasCrashes {
				crash(farSide[6:9]...)
			}
			if n.restoreLeaversBeyondSplit(farSide[:6], farSide); hasCrashes {
				start(farSide[6:9]...)
			}
			n.Run(2 * n.Config.GetHorizon())
			content := n.newContents(1)[0]
			if _, err := n.newClient.Provide(content); err != nil {
				t.Fatal(err)
			}
			if count := len(n.GetHolders(newVersion, content)); count > 0 {
				t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
			}
			n.Heal()
			n.Run(n.Config.RecordLifetime / 2)
			n.expectOutcome(n.getServers()[0], content, lookup.Found)
		})
	}
}

// The far side receives the same messages as in TestRecordsAreRenewedOnEverySurvivorOfAnOutage.
func TestRenewalOnRestoredServersThatHadLeftIsNotMissing(t *testing.T) {
	n, farSide := newLongSplitNetwork(t, 1)
	content := n.store(n.newClient, 1)[0]
	n.Partition(farSide[6:])
	n.restoreLeaversBeyondSplit(farSide[:6], farSide)
	n.Run(2 * n.Config.GetHorizon())
	result, holderCount := n.getServers()[0].Find(content), len(n.GetHolders(newVersion, content))
	knownbug.ExpectFailure(t, 211, func(t testing.TB) {
		if holderCount >= 3 && result.Outcome == lookup.NotFound {
			t.Errorf("the outcome is NOT_FOUND for a record with %d holders", holderCount)
		}
	})
}

// The 9 are a listing quorum of 17 members, but one of them has the view with 20.
func TestListingCheckUsesTheNewestViewOfItsReplies(t *testing.T) {
	n := newShortHorizonNetwork(t, 1, 17, 15*time.Second)
	farSide := n.getServers()[8:]
	n.Partition(farSide[1:])
	for range 3 {
		n.AddPeer(config.RoleServer, newVersion)
	}
	n.Partition(farSide[1:])
	n.waitForMemberCount(farSide[0], 20)
	crash(n.Coordinators...)
	n.Run(2 * n.Config.RenewInterval)
	n.Partition(farSide)
	content := n.newContents(1)[0]
	if _, err := farSide[1].Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(newVersion, content)); count > 0 {
		t.Errorf("the record has %d holders, expected 0", count)
	}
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
