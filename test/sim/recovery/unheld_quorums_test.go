package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// findLateWrite looks up, on the near side, a record that the far side takes after two horizons.
func findLateWrite(n *simtest.Network) lookup.Result {
	n.T.Helper()
	n.Run(2 * n.Config.GetHorizon())
	return n.GetServers()[0].Find(provideBeyondSplit(n))
}

// restoreLeaversBeyondSplit stops leavers, cuts off farSide, and starts them from backups that precede their leaves.
func restoreLeaversBeyondSplit(n *simtest.Network, leavers, farSide []*simulation.Node) {
	n.T.Helper()
	runningCount := len(leavers)
	var restores []func()
	for _, server := range leavers {
		backup := server.Disk.Clone()
		restores = append(restores, func() { server.Disk = backup })
		server.Stop(func(error) { runningCount-- })
	}
	if !n.WaitUntil(5*time.Minute, func() bool { return runningCount == 0 }) {
		n.T.Fatalf("%d servers have not stopped", runningCount)
	}
	for _, restore := range restores {
		restore()
	}
	n.Partition(farSide)
	simtest.Start(leavers...)
}

// The 3 servers that have not left are too few for a hold beyond the horizon.
func TestRecordOnRestoredServersThatHadLeftIsNotMissing(t *testing.T) {
	for name, hasCrashes := range map[string]bool{"restarted suspects": true, "running suspects": false} {
		t.Run(name, func(t *testing.T) {
			n, farSide := simtest.NewLongSplitNetwork(t, 1)
			if n.Partition(farSide[6:]); hasCrashes {
				simtest.Crash(farSide[6:9]...)
			}
			if restoreLeaversBeyondSplit(n, farSide[:6], farSide); hasCrashes {
				simtest.Start(farSide[6:9]...)
			}
			n.Run(2 * n.Config.GetHorizon())
			content := n.NewContents(1)[0]
			if _, err := n.NewClient.Provide(content); err != nil {
				t.Fatal(err)
			}
			if count := len(n.GetHolders(simtest.NewVersion, content)); count > 0 {
				t.Errorf("the record has %d holders that no reader waits for, expected 0", count)
			}
			n.Heal()
			n.Run(n.Config.RecordLifetime / 2)
			n.ExpectOutcome(n.GetServers()[0], content, lookup.Found)
		})
	}
}

// The far side receives the same messages as in TestRecordsAreRenewedOnEverySurvivorOfAnOutage.
func TestRenewalOnRestoredServersThatHadLeftIsNotMissing(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	content := n.Store(n.NewClient, 1)[0]
	n.Partition(farSide[6:])
	restoreLeaversBeyondSplit(n, farSide[:6], farSide)
	n.Run(2 * n.Config.GetHorizon())
	result, holderCount := n.GetServers()[0].Find(content), len(n.GetHolders(simtest.NewVersion, content))
	knownbug.ExpectFailure(t, 211, func(t testing.TB) {
		if holderCount >= 3 && result.Outcome == lookup.NotFound {
			t.Errorf("the outcome is NOT_FOUND for a record with %d holders", holderCount)
		}
	})
}

// The 9 are a listing quorum of 17 members, but one of them has the view with 20.
func TestListingCheckUsesTheNewestViewOfItsReplies(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 17, 15*time.Second)
	farSide := n.GetServers()[8:]
	n.Partition(farSide[1:])
	for range 3 {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.Partition(farSide[1:])
	waitForMemberCount(n, farSide[0], 20)
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.RenewInterval)
	n.Partition(farSide)
	content := n.NewContents(1)[0]
	if _, err := farSide[1].Provide(content); err != nil {
		t.Fatal(err)
	}
	if count := len(n.GetHolders(simtest.NewVersion, content)); count > 0 {
		t.Errorf("the record has %d holders, expected 0", count)
	}
}

// Each election restarts the leases, so the removal follows the joins by more than an expiry window.
func TestHoldOfAListingQuorumOutlastsJoinsBeforeALateRemoval(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	n.Partition(farSide)
	for range 3 {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.Partition(farSide)
	for range 5 {
		n.Run(2 * time.Second)
		simtest.Crash(n.Coordinators...)
		simtest.Start(n.Coordinators...)
	}
	if count := len(n.GetServers()[0].Peer.GetHolder(simtest.NewVersion).Member.GetView().Members); count != 20 {
		t.Fatalf("the view has %d members, expected 20", count)
	}
	simtest.ExpectOutcomeOrReport(t, findLateWrite(n), lookup.Unavailable)
}

func TestHoldOfThreeCrashesEndsAtTheHorizonAfterAnElection(t *testing.T) {
	n, servers := simtest.NewLongSplitNetwork(t, 1)
	simtest.Crash(servers[:3]...)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectOutcome(n.NewClient, n.NewIntendedContent(), lookup.Unavailable)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(n.Config.GetHorizon())
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}

func TestHoldOfThreeCrashesEndsAfterARollingRestartAndAnElection(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 16, 3*time.Second)
	servers := n.GetServers()
	for _, server := range servers[:13] {
		if err := leave(n, server, time.Minute); err != nil {
			t.Fatal(err)
		}
		server.Crash()
		server.Start()
		n.WaitUntilReady()
	}
	n.Run(2 * n.Config.MembershipLease)
	simtest.Crash(servers[13:]...)
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(3 * n.Config.GetHorizon())
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}

// The 9 suspects are a listing quorum only until the split heals.
func TestHoldOfThreeCrashesEndsAfterAnOverlappingSplitAndAnElection(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 16, 3*time.Second)
	servers := n.GetServers()
	simtest.Crash(servers[13:]...)
	n.Partition(servers[:6])
	n.Run(5 * n.Config.MembershipLease)
	n.Heal()
	n.Run(2 * n.Config.MembershipLease)
	expectHoldToEndAfterElection(n)
}

// The 3 were a listing quorum of their first view, but have reported a larger one.
func TestHoldOfTheThreeOldestServersEndsAfterAnElection(t *testing.T) {
	n := simtest.NewShortHorizonNetwork(t, 1, 8, 3*time.Second)
	for range 8 {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.WaitUntilReady()
	n.Run(3 * n.Config.MembershipLease)
	simtest.Crash(n.GetServers()[:3]...)
	n.Run(3 * n.Config.MembershipLease)
	expectHoldToEndAfterElection(n)
}

func expectHoldToEndAfterElection(n *simtest.Network) {
	n.T.Helper()
	n.ExpectOutcome(n.NewClient, n.NewIntendedContent(), lookup.Unavailable)
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.Run(n.Config.GetHorizon() + 3*n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(5), n.NewClient)
}
