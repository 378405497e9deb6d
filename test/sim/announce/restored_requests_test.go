package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRequestOnARestoredCatalogSurvivesARestart(t *testing.T) {
	for name, test := range map[string]struct {
		copyDisk    func(*simulation.Disk) simulation.Disk
		clockOffset time.Duration
	}{
		"undetected restore":            {copyDisk: (*simulation.Disk).Clone},
		"detected restore":              {copyDisk: (*simulation.Disk).CopyFiles},
		"withdrawal under a fast clock": {copyDisk: (*simulation.Disk).CopyFiles, clockOffset: 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime, func(p *config.Parameters) { p.ClockTolerance = 5 * time.Minute })
			provider := n.NewClient
			contents := n.Store(provider, 4)
			n.Run(3 * n.Config.ProbeInterval)
			backup := test.copyDisk(&provider.Disk)
			provider.Host.SetClockOffset(test.clockOffset)
			withdrawAndWait(n, provider, contents)
			n.Partition([]*simulation.Node{provider})
			restoreCatalog(provider, backup)
			if _, err := provider.Provide(contents[0]); err != nil {
				t.Fatal(err)
			}
			provider.Crash()
			provider.Start()
			n.Heal()
			n.Run(time.Minute)
			n.SetAddress(provider, provider.GetProviderAddress()) // renews the catalog
			n.Run(time.Minute)
			n.ExpectFound(contents[:1], provider)
			n.ExpectAbsent(contents[1:])
		})
	}
}

func TestRequestInABackupDoesNotUndoALaterWithdrawal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 4)
	provider.Crash()
	provider.Start()
	provideAgain(n, provider, contents)
	backup := takeBackup(n, provider)
	withdrawAndWait(n, provider, contents[:2])
	restoreCatalog(provider, backup)
	n.Run(2 * n.Config.RecordLifetime)
	n.ExpectAbsent(contents[:2])
	n.ExpectFound(contents[2:], provider)
}

func stepBackToV1Writes(n *simtest.Network) {
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(phase)
	}
	n.MustExecute(policy.CommandResumeOldWrites)
	n.WaitForPolicy("v1 alone is required", func(p *policy.Policy) bool { return p.Required == keyspace.NewVersions(simtest.OldVersion) })
	n.Run(2 * n.Config.MembershipLease)
}

func dropV2Writes(n *simtest.Network) {
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		switch request := request.(type) {
		case *wire.Extend:
			return request.Context.Keyspace == simtest.NewVersion
		case *wire.Store:
			return request.Context.Keyspace == simtest.NewVersion
		}
		return false
	})
}

// restoreOldProviderAfterStepsBack withdraws half of some ids in new-only, and restores their catalog in serve-both.
func restoreOldProviderAfterStepsBack(n *simtest.Network, copyDisk func(*simulation.Disk) simulation.Disk) (withdrawn, kept [][]byte) {
	n.WaitForNewOnly()
	n.Run(2 * n.Config.MembershipLease)
	provider := n.OldClient
	contents := n.Store(provider, 6)
	n.Run(3 * n.Config.ProbeInterval)
	backup := copyDisk(&provider.Disk)
	withdrawAndWait(n, provider, contents[:3])
	provider.Crash()
	stepBackToV1Writes(n)
	provider.Disk = backup
	provider.Start()
	return contents[:3], contents[3:]
}

func TestRestoredOldProviderAdoptsWithdrawalsThatOnlyV2Has(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	withdrawn, kept := restoreOldProviderAfterStepsBack(n, (*simulation.Disk).CopyFiles)
	n.Run(time.Minute)
	expectNoLiveCopy(n, withdrawn)
	n.ExpectFound(kept, n.OldClient)
}

func TestUndetectedRestoreAdoptsWithdrawalsThatOnlyV2Has(t *testing.T) {
	for name, isCutOff := range map[string]bool{"connected": false, "cut off at the start": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
			withdrawn, kept := restoreOldProviderAfterStepsBack(n, (*simulation.Disk).Clone)
			if isCutOff {
				n.Partition([]*simulation.Node{n.OldClient})
				n.Run(30 * time.Second)
				n.Heal()
			}
			n.Run(2 * n.Config.ReannounceInterval)
			expectNoLiveCopy(n, withdrawn)
			n.ExpectFound(kept, n.OldClient)
		})
	}
}

// v2 answers no write for 10 s.
func TestRestoredOldProviderWritesNoWithdrawnIDToV1(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	withdrawn, _ := restoreOldProviderAfterStepsBack(n, (*simulation.Disk).CopyFiles)
	dropV2Writes(n)
	hasLiveCopy := n.RunUntil(10*time.Second, func() bool { return countLiveCopies(n, withdrawn) > 0 })
	knownbug.ExpectFailure(t, 386, func(t testing.TB) {
		if hasLiveCopy {
			t.Error("a withdrawn id had a live copy before its withdrawal was adopted")
		}
	})
}

// The pass over v2 is repeated for a record lifetime, since v2 answers no write. Backups would count as old for that long.
func TestRestartDuringTheFillOfV1DoesNotCountAsARestore(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	n.Run(2 * n.Config.MembershipLease)
	n.Store(n.OldClient, 6)
	n.Run(3 * n.Config.ProbeInterval)
	n.OldClient.Crash()
	stepBackToV1Writes(n)
	dropV2Writes(n)
	n.OldClient.Start()
	if n.RunUntil(10*time.Second, n.OldClient.Peer.GetProvider().IsAdoptingWithdrawals) {
		t.Error("IsAdoptingWithdrawals returned true for a catalog that was never restored")
	}
}
