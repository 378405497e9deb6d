package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// measureFirstAnnounceRate returns the bytes per second, in new-only, of an announce that began in prefer-new.
func measureFirstAnnounceRate(t *testing.T, maxRate, storedCount int, hasRestart bool) int {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
	provider := n.NewClient
	n.Store(provider, storedCount)
	restartAtRate(n, provider, maxRate)
	n.WaitForPhase("prefer-new")
	n.MustExecute(policy.CommandHold)
	waitForRequired(n, provider, simtest.OldVersion, simtest.NewVersion)
	bulk := provider.Peer.GetProvider().NewBulk(10*time.Minute, func(announce.Progress) {})
	bulk.Add(n.NewContents(2000), func(error) {})
	bulk.Close()
	if n.Run(2 * n.Config.ReannounceInterval); hasRestart { // a page has deferred the ids
		restartAtRate(n, provider, maxRate)
	}
	waiveProvider(n, provider.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, provider, simtest.NewVersion)
	return measureWriteRate(n, provider, time.Minute)
}

func TestMaxAnnounceRateHoldsForAFirstAnnounceAtNewOnly(t *testing.T) {
	t.Parallel()
	for name, storedCount := range map[string]int{"empty catalog": 0, "filled catalog": 20} {
		t.Run(name, func(t *testing.T) {
			rate := measureFirstAnnounceRate(t, 4_000, storedCount, false)
			if rate == 0 || rate > 6_000 {
				t.Errorf("the provider of %d stored ids sent %d B/s, expected 1 to 6000", storedCount, rate)
			}
		})
	}
}

func TestMaxAnnounceRateHoldsForARestartedFirstAnnounceAtNewOnly(t *testing.T) {
	rate := measureFirstAnnounceRate(t, 4_000, 0, true)
	if rate > 6_000 {
		t.Errorf("the provider sent %d B/s, expected at most 6000", rate)
	}
}

func TestFailedRenewalDoesNotPostponeTheFillDeadline(t *testing.T) {
	simtest.RunWithSeeds(t, []uint64{1, 16, 31}, testFillDeadlineAfterAFailedRenewal)
}

func testFillDeadlineAfterAFailedRenewal(t *testing.T, seed uint64) {
	for name, version := range map[string]keyspace.Version{"v1": simtest.OldVersion, "v2": simtest.NewVersion} {
		for suffix, hasRestart := range map[string]bool{"/no restart": false, "/restart": true} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				const rate = 2_000
				n := simtest.NewSeededNetwork(t, seed, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
				provider := n.OldClient
				if version == simtest.OldVersion {
					n.MustExecute(policy.CommandResume)
					n.WaitForReportedPhase(migration.NewOnly)
				}
				contents := n.Store(provider, 1500)
				expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
				restartAtRate(n, provider, rate)
				n.Run(5 * time.Second)
				n.Partition([]*simulation.Node{provider})
				n.Run(n.Config.ReannounceInterval + 30*time.Second)
				simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(time.Second, done) })
				if version == simtest.OldVersion {
					resumeOldWritesInServeBoth(n)
				} else {
					n.MustExecute(policy.CommandResume)
					n.WaitForReportedPhase(migration.NewOnly)
				}
				n.Heal()
				if waitForRequired(n, provider, version); hasRestart {
					restartAtRate(n, provider, rate)
				}
				t.Logf("%v until the expiry", expiry.Sub(n.Now()))
				n.Run(expiry.Sub(n.Now()))
				if missingCount := n.CountLapsed(version, contents); missingCount > 0 || n.Now().After(expiry) {
					t.Errorf("v%d lacks %d ids at %v, expected 0 at %v", version, missingCount, n.Now(), expiry)
				}
			})
		}
	}
}

func TestFailedBestEffortWriteGetsAFillDeadline(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(time.Hour, 27*time.Minute))
	provider := n.NewClient
	refuseStores(n, simtest.NewVersion)
	contents := n.Store(provider, 1500)
	n.Run(announce.DefaultTimeout)
	restartAtRate(n, provider, 100)
	n.AcceptWrites()
	expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
	waiveProvider(n, provider.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, provider, simtest.NewVersion)
	n.Run(expiry.Sub(n.Now()))
	if missingCount := n.CountLapsed(simtest.NewVersion, contents); missingCount > 0 {
		t.Errorf("v2 lacks %d ids at their expiry in v1, expected 0", missingCount)
	}
}

func startThrottledAnnounce(n *simtest.Network, provider *simulation.Node, count, maxRate int) [][]byte {
	restartAtRate(n, provider, maxRate)
	n.Run(5 * time.Second)
	contents := n.NewContents(count)
	bulk := provider.Peer.GetProvider().NewBulk(10*time.Minute, func(announce.Progress) {})
	bulk.Add(contents, func(error) {})
	bulk.Close()
	return contents
}

func TestRecordsOfAnAnnounceThatSpansBothStepsStayFindable(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
	contents := startThrottledAnnounce(n, n.NewClient, 8000, 16_000)
	n.Run(time.Minute)
	found := slices.DeleteFunc(slices.Clone(contents[:300]), func(content []byte) bool { return n.OldClient.Find(content).Outcome != lookup.Found })
	n.WaitForPhase("prefer-new")
	n.MustExecute(policy.CommandHold)
	n.Run(3 * n.Config.ReannounceInterval) // the lap that began in serve-both ends
	waiveProvider(n, n.NewClient.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, n.NewClient, simtest.NewVersion)
	t.Logf("%d ids were FOUND; the provider sends %d B/s", len(found), measureWriteRate(n, n.NewClient, n.Config.RecordLifetime))
	if missingCount := n.CountLapsed(simtest.NewVersion, found); missingCount > 0 || len(found) == 0 {
		t.Errorf("v2 lacks %d of %d ids that were FOUND in serve-both and have expired in v1, expected 0", missingCount, len(found))
	}
}

func TestDeferredIDsWithRenewedLeasesDoNotRemoveTheRateLimit(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
	startThrottledAnnounce(n, n.OldClient, 5000, 2_000)
	n.Run(n.Config.RecordLifetime)
	waiveProvider(n, n.OldClient.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, n.OldClient, simtest.NewVersion)
	peakRate := 0
	for range 120 {
		peakRate = max(peakRate, measureWriteRate(n, n.OldClient, time.Second))
	}
	if peakRate > 500_000 {
		t.Errorf("the provider sent %d B/s, expected at most 500000", peakRate)
	}
}

func TestInterruptedBestEffortWriteGetsAFillDeadline(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(time.Hour, 27*time.Minute))
	provider := n.NewClient
	dropStores(n, simtest.NewVersion)
	contents := n.Store(provider, 1500)
	n.Run(200 * time.Millisecond) // the provider saves its state
	provider.Crash()
	n.AcceptWrites()
	provider.MaxAnnounceRate = 100
	provider.Start()
	expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
	waiveProvider(n, provider.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, provider, simtest.NewVersion)
	n.Run(expiry.Sub(n.Now()))
	missingCount := n.CountLapsed(simtest.NewVersion, contents)
	if missingCount > 0 {
		t.Errorf("v2 lacks %d ids at their expiry in v1, expected 0", missingCount)
	}
}

// expectFilledAtExpiry steps to new-only, runs afterStep, and expects contents in v2 at their expiry in v1.
func expectFilledAtExpiry(n *simtest.Network, provider *simulation.Node, contents [][]byte, afterStep func()) {
	n.T.Helper()
	waiveProvider(n, provider.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, provider, simtest.NewVersion)
	afterStep()
	unfilledCount := n.CountLapsed(simtest.NewVersion, contents)
	n.Run(n.GetStoredExpiry(simtest.OldVersion, contents[0]).Sub(n.Now()))
	if missingCount := n.CountLapsed(simtest.NewVersion, contents); unfilledCount == 0 || missingCount > 0 {
		n.T.Errorf("v2 lacks %d ids after the step and %d at their expiry in v1, expected some and 0", unfilledCount, missingCount)
	}
}

func TestBestEffortRecordsThatV2LacksGetAFillDeadline(t *testing.T) {
	t.Parallel()
	const rate = 100
	lifetime := simtest.UseLifetime(4*time.Minute, 110*time.Second)
	t.Run("rate limit after the step", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, lifetime)
		dropStores(n, simtest.NewVersion)
		contents := n.Store(n.NewClient, 1100)
		n.Run(200 * time.Millisecond) // the provider saves its state
		n.NewClient.Crash()
		n.NewClient.Start()
		expectFilledAtExpiry(n, n.NewClient, contents, func() {
			restartAtRate(n, n.NewClient, rate)
			n.AcceptWrites()
		})
	})
	t.Run("confirmed by servers that have left", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, lifetime)
		contents := n.Store(n.NewClient, 1100)
		restartAtRate(n, n.NewClient, rate)
		for _, server := range n.GetServers() {
			n.RunAll([]*simulation.Node{server}, (*simulation.Node).Downgrade)
			n.WaitUntilReady()
		}
		for range 8 {
			n.AddPeer(config.RoleServer, simtest.NewVersion)
		}
		waiveProvider(n, n.NewClient.Key)
		n.MustExecute(policy.CommandResume)
		waitForRequired(n, n.NewClient, simtest.NewVersion)
		n.Run(n.Config.GetHorizon() + 15*time.Second)
		n.ExpectFound(contents[:50], n.NewClient, n.NewClient)
	})
}

func TestRateLimitThatIsSetDuringTheRetryOfAFillKeepsItsDeadline(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(4*time.Minute, 110*time.Second))
	contents := n.Store(n.OldClient, 600)
	refuseStores(n, simtest.NewVersion)
	n.WaitForPhase("prefer-new")
	waitForRequired(n, n.OldClient, simtest.OldVersion, simtest.NewVersion)
	simulation.Await(n.Cluster, func(done func(announce.Progress)) { n.OldClient.Peer.GetProvider().Renew(time.Second, done) })
	expectFilledAtExpiry(n, n.OldClient, contents, func() {
		restartAtRate(n, n.OldClient, 200)
		n.AcceptWrites()
	})
}

// findAlarm runs for duration, and returns the first status of provider that is at risk or has a past expiry, or nil.
func findAlarm(n *simtest.Network, provider *simulation.Node, duration time.Duration) *announce.Status {
	for end := n.Elapsed() + duration; n.Elapsed() < end; {
		n.Run(time.Second)
		if status := provider.Peer.GetProvider().GetStatus(); status.UnconfirmedCount == 0 {
			n.T.Fatalf("the announce has ended at %v, expected it to last for %v", n.Elapsed(), duration)
		} else if status.IsAtRisk || !status.EarliestExpiry.After(n.Now()) {
			return &status
		}
	}
	return nil
}

func TestLongFirstAnnounceIsAtRiskOnlyIfItsLeasesFail(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ software, required keyspace.Version }{
		"serve-both": {simtest.NewVersion, simtest.OldVersion}, "new-only": {simtest.NewVersion, simtest.NewVersion}, "old provider in new-only": {simtest.OldVersion, simtest.NewVersion},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
			provider := n.AddPeer(config.RoleClient, scenario.software)
			if scenario.required == simtest.NewVersion {
				waiveProvider(n, provider.Key)
				n.MustExecute(policy.CommandResume)
				waitForRequired(n, provider, simtest.NewVersion)
			}
			n.Store(provider, 20)
			startThrottledAnnounce(n, provider, 3000, 8_000)
			if status := findAlarm(n, provider, 2*n.Config.RecordLifetime); status != nil {
				t.Fatalf("the status at %v is %+v, expected no risk", n.Now(), *status)
			}
			n.RefuseWrites()
			if findAlarm(n, provider, n.Config.RecordLifetime*3/4) == nil {
				t.Error("the status shows no risk while servers refuse all leases")
			}
		})
	}
}

func TestLongFirstAnnounceThatSpansAStepIsNotAtRisk(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
	startThrottledAnnounce(n, n.NewClient, 3000, 4_000)
	n.WaitForPhase("prefer-new")
	status := findAlarm(n, n.NewClient, 2*n.Config.RecordLifetime)
	if status != nil {
		t.Errorf("the status at %v is %+v, expected no risk", n.Now(), *status)
	}
}

func TestDowngradeWithPendingIDsKeepsStoredRecords(t *testing.T) {
	t.Parallel()
	const idCount = 2000
	// Each returns stored ids, and leaves a pending serial that is at most theirs.
	for name, prepare := range map[string]func(*simtest.Network) [][]byte{
		"failed renewal": func(n *simtest.Network) [][]byte {
			contents := n.Store(n.NewClient, idCount)
			n.RefuseWrites()
			simulation.Await(n.Cluster, func(done func(announce.Progress)) { n.NewClient.Peer.GetProvider().Renew(time.Second, done) })
			return contents
		},
		"address change": func(n *simtest.Network) [][]byte {
			contents := n.Store(n.NewClient, idCount)
			n.RefuseWrites()
			n.NewClient.Peer.GetProvider().SetAddresses([][]byte{n.OldClient.GetProviderAddress()}, func() {})
			return contents
		},
		"open stream": func(n *simtest.Network) [][]byte {
			n.NewClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}).Add(n.NewContents(1), func(error) {})
			return n.Store(n.NewClient, idCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
			waiveProvider(n, n.NewClient.Key)
			n.MustExecute(policy.CommandResume)
			waitForRequired(n, n.NewClient, simtest.NewVersion)
			contents := prepare(n)
			n.NewClient.Version = simtest.OldVersion
			restartAtRate(n, n.NewClient, 1_000)
			n.AcceptWrites()
			n.ExpectFindableFor(2*n.Config.RecordLifetime, contents[idCount-20:])
		})
	}
}

func TestDowngradeKeepsARateLimitThatSufficesForItsConversions(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(4*time.Minute, 110*time.Second))
	waiveProvider(n, n.NewClient.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, n.NewClient, simtest.NewVersion)
	n.Store(n.NewClient, 1500)
	n.NewClient.Version = simtest.OldVersion
	restartAtRate(n, n.NewClient, 3_000) // the conversions take about 70 s
	rate := measureWriteRate(n, n.NewClient, 20*time.Second)
	if rate == 0 || rate > 4_500 {
		t.Errorf("the provider sent %d B/s, expected 1 to 4500", rate)
	}
}

func TestMaxAnnounceRateHoldsWhenAnOldProviderRestartsWithUnconvertedIDs(t *testing.T) {
	const maxRate = 2_000
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(80*time.Second, 36*time.Second))
	waiveProvider(n, n.OldClient.Key)
	n.MustExecute(policy.CommandResume)
	waitForRequired(n, n.OldClient, simtest.NewVersion)
	contents := n.Store(n.OldClient, 20)
	startThrottledAnnounce(n, n.OldClient, 8000, maxRate)
	for range 2 {
		n.Run(n.Config.ReannounceInterval)
		restartAtRate(n, n.OldClient, maxRate)
	}
	if rate := measureWriteRate(n, n.OldClient, time.Minute); rate == 0 || rate > 3*maxRate/2 {
		t.Errorf("the provider sent %d B/s, expected 1 to %d", rate, 3*maxRate/2)
	}
	n.ExpectFound(contents, n.OldClient, n.NewClient)
}
