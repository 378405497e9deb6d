package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// TestRecordWhoseHoldersAreAllRestoredIsNotReportedMissing, with backups of files.
func TestServersThatAreAllRestoredFromFilesProveNoAbsenceUntilAWaiver(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.DisableTimedRepair)
	servers, earlier := n.GetServers(), n.Store(n.NewClient, 5)
	lost := restoreDuringCoordinatorOutage(n, servers)
	for _, server := range servers {
		server.Disk = server.Disk.CopyFiles()
	}
	simtest.Start(servers...)
	expectNeverMissing(n, lost, 10*n.Config.MembershipLease)
	n.ExpectFound(earlier, n.NewClient, n.OldClient)
	n.MustExecute(policy.CommandWaive)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

// TestRenewalOnRestoredServersThatHadLeftIsNotMissing, with backups of files.
func TestLeaversThatAreRestoredFromFilesRenewNothingBeyondASplit(t *testing.T) {
	n, farSide := simtest.NewLongSplitNetwork(t, 1)
	content, leavers := n.Store(n.NewClient, 1)[0], farSide[:6]
	n.Partition(farSide[6:])
	restoreLeaversBeyondSplit(n, leavers, farSide)
	simtest.Crash(leavers...)
	for _, server := range leavers {
		server.Disk = server.Disk.CopyFiles()
	}
	simtest.Start(leavers...)
	n.Run(2 * n.Config.GetHorizon())
	result, holderCount := n.GetServers()[0].Find(content), len(n.GetHolders(simtest.NewVersion, content))
	if holderCount >= 3 && result.Outcome == lookup.NotFound {
		t.Errorf("the outcome is NOT_FOUND for a record with %d holders", holderCount)
	}
	n.Heal()
	n.Run(n.Config.RecordLifetime/2 + time.Second)
	n.ExpectOutcome(n.GetServers()[0], content, lookup.Found)
}
