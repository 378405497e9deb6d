package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

// measureFirstAnnounceRate returns the bytes per second, in new-only, of an announce that began in prefer-new.
func measureFirstAnnounceRate(t *testing.T, maxRate, storedCount int, hasRestart bool) int {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
	provider := n.newClient
	n.store(provider, storedCount)
	n.restartAtRate(provider, maxRate)
	n.waitForPhase("prefer-new")
	n.execute(policy.CommandHold)
	n.waitForRequired(provider, oldVersion, newVersion)
	bulk := provider.Peer.GetProvider().NewBulk(10*time.Minute, func(announce.Progress) {})
	bulk.Add(n.newContents(2000), func(error) {})
	bulk.Close()
	if n.Run(2 * n.Config.ReannounceInterval); hasRestart { // a page has deferred the ids
		n.restartAtRate(provider, maxRate)
	}
	n.execute(policy.CommandResume)
	n.waitForRequired(provider, newVersion)
	return n.measureWriteRate(provider, time.Minute)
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
	runWithSeeds(t, []uint64{1, 16, 31}, testFillDeadlineAfterAFailedRenewal)
}

func testFillDeadlineAfterAFailedRenewal(t *testing.T, seed uint64) {
	for name, version := range map[string]keyspace.Version{"v1": oldVersion, "v2": newVersion} {
		for suffix, hasRestart := range map[string]bool{"/no restart": false, "/restart": true} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				const rate = 2_000
				n := newSeededNetwork(t, seed, 8, 8, useLowGates, useLifetime(10*time.Minute, 270*time.Second))
				provider := n.oldClient
				if version == oldVersion {
					n.execute(policy.CommandResume)
					n.waitForReportedPhase(migration.NewOnly)
				}
				contents := n.store(provider, 1500)
				expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
				n.restartAtRate(provider, rate)
				n.Run(5 * time.Second)
				n.Partition([]*simulation.Node{provider})
				n.Run(n.Config.ReannounceInterval + 30*time.Second)
				simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(time.Second, done) })
				if version == oldVersion {
					n.resumeOldWritesInServeBoth()
				} else {
					n.execute(policy.CommandResume)
					n.waitForReportedPhase(migration.NewOnly)
				}
				n.Heal()
				if n.waitForRequired(provider, version); hasRestart {
					n.restartAtRate(provider, rate)
				}
				t.Logf("%v until the expiry", expiry.Sub(n.Now()))
				n.Run(expiry.Sub(n.Now()))
				if missingCount := n.countLapsed(version, contents); missingCount > 0 || n.Now().After(expiry) {
					t.Errorf("v%d lacks %d ids at %v, expected 0 at %v", version, missingCount, n.Now(), expiry)
				}
			})
		}
	}
}

func TestFailedBestEffortWriteGetsAFillDeadline(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(time.Hour, 27*time.Minute))
	provider := n.newClient
	n.refuseStores(newVersion)
	contents := n.store(provider, 1500)
	n.Run(announce.DefaultTimeout)
	n.restartAtRate(provider, 100)
	n.acceptWrites()
	expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
	n.execute(policy.CommandResume)
	n.waitForRequired(provider, newVersion)
	n.Run(expiry.Sub(n.Now()))
	if missingCount := n.countLapsed(newVersion, contents); missingCount > 0 {
		t.Errorf("v2 lacks %d ids at their expiry in v1, expected 0", missingCount)
	}
}

func (n *network) startThrottledAnnounce(provider *simulation.Node, count, maxRate int) [][]byte {
	n.restartAtRate(provider, maxRate)
	n.Run(5 * time.Second)
	contents := n.newContents(count)
	bulk := provider.Peer.GetProvider().NewBulk(10*time.Minute, func(announce.Progress) {})
	bulk.Add(contents, func(error) {})
	bulk.Close()
	return contents
}

func TestRecordsOfAnAnnounceThatSpansBothStepsStayFindable(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
	contents := n.startThrottledAnnounce(n.newClient, 8000, 16_000)
	n.Run(time.Minute)
	found := slices.DeleteFunc(slices.Clone(contents[:300]), func(content []byte) bool { return n.oldClient.Find(content).Outcome != lookup.Found })
	n.waitForPhase("prefer-new")
	n.execute(policy.CommandHold)
	n.Run(3 * n.Config.ReannounceInterval) // the lap that began in serve-both ends
	n.execute(policy.CommandResume)
	n.waitForRequired(n.newClient, newVersion)
	t.Logf("%d ids were FOUND; the provider sends %d B/s", len(found), n.measureWriteRate(n.newClient, n.Config.RecordLifetime))
	if missingCount := n.countLapsed(newVersion, found); missingCount > 0 || len(found) == 0 {
		t.Errorf("v2 lacks %d of %d ids that were FOUND in serve-both and have expired in v1, expected 0", missingCount, len(found))
	}
}

func TestDeferredIDsWithRenewedLeasesDoNotRemoveTheRateLimit(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(10*time.Minute, 270*time.Second))
	n.startThrottledAnnounce(n.oldClient, 5000, 2_000)
	n.Run(n.Config.RecordLifetime)
	n.execute(policy.CommandResume)
	n.waitForRequired(n.oldClient, newVersion)
	peakRate := 0
	for range 120 {
		peakRate = max(peakRate, n.measureWriteRate(n.oldClient, time.Second))
	}
	if peakRate > 500_000 {
		t.Errorf("the provider sent %d B/s, expected at most 500000", peakRate)
	}
}

func TestInterruptedBestEffortWriteGetsAFillDeadline(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(time.Hour, 27*time.Minute))
	provider := n.newClient
	n.dropStores(newVersion)
	contents := n.store(provider, 1500)
	n.Run(200 * time.Millisecond) // the provider saves its state
	provider.Crash()
	n.acceptWrites()
	provider.MaxAnnounceRate = 100
	provider.Start()
	expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
	n.execute(policy.CommandResume)
	n.waitForRequired(provider, newVersion)
	n.Run(expiry.Sub(n.Now()))
	missingCount := n.countLapsed(newVersion, contents)
	if missingCount > 0 {
		t.Errorf("v2 lacks %d ids at their expiry in v1, expected 0", missingCount)
	}
}

// expectFilledAtExpiry steps to new-only, runs afterStep, and expects contents in v2 at their expiry in v1.
func (n *network) expectFilledAtExpiry(provider *simulation.Node, contents [][]byte, afterStep func()) {
	n.t.Helper()
	n.execute(policy.CommandResume)
	n.waitForRequired(provider, newVersion)
	afterStep()
	unfilledCount := n.countLapsed(newVersion, contents)
	n.Run(n.getStoredExpiry(oldVersion, contents[0]).Sub(n.Now()))
	if missingCount := n.countLapsed(newVersion, contents); unfilledCount == 0 || missingCount > 0 {
		n.t.Errorf("v2 lacks %d ids after the step and %d at their expiry in v1, expected some and 0", unfilledCount, missingCount)
	}
}

func TestBestEffortRecordsThatV2LacksGetAFillDeadline(t *testing.T) {
	t.Parallel()
	const rate = 100
	lifetime := useLifetime(4*time.Minute, 110*time.Second)
	t.Run("rate limit after the step", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, lifetime)
		n.dropStores(newVersion)
		contents := n.store(n.newClient, 1100)
		n.Run(200 * time.Millisecond) // the provider saves its state
		n.newClient.Crash()
		n.newClient.Start()
		n.expectFilledAtExpiry(n.newClient, contents, func() {
			n.restartAtRate(n.newClient, rate)
			n.acceptWrites()
		})
	})
	t.Run("confirmed by servers that have left", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, lifetime)
		contents := n.store(n.newClient, 1100)
		n.restartAtRate(n.newClient, rate)
		for _, server := range n.getServers() {
			n.runAll([]*simulation.Node{server}, (*simulation.Node).Downgrade)
			n.waitUntilReady()
		}
		for range 8 {
			n.AddPeer(config.RoleServer, newVersion)
		}
		n.execute(policy.CommandResume)
		n.waitForRequired(n.newClient, newVersion)
		n.Run(n.Config.GetHorizon() + 15*time.Second)
		n.expectFound(contents[:50], n.newClient, n.newClient)
	})
}

func TestRateLimitThatIsSetDuringTheRetryOfAFillKeepsItsDeadline(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(4*time.Minute, 110*time.Second))
	contents := n.store(n.oldClient, 600)
	n.refuseStores(newVersion)
	n.waitForPhase("prefer-new")
	n.waitForRequired(n.oldClient, oldVersion, newVersion)
	simulation.Await(n.Cluster, func(done func(announce.Progress)) { n.oldClient.Peer.GetProvider().Renew(time.Second, done) })
	n.expectFilledAtExpiry(n.oldClient, contents, func() {
		n.restartAtRate(n.oldClient, 200)
		n.acceptWrites()
	})
}

// findAlarm runs for duration, and returns the first status of provider that is at risk or has a past expiry, or nil.
func (n *network) findAlarm(provider *simulation.Node, duration time.Duration) *announce.Status {
	for end := n.Elapsed() + duration; n.Elapsed() < end; {
		n.Run(time.Second)
		if status := provider.Peer.GetProvider().GetStatus(); status.UnconfirmedCount == 0 {
			n.t.Fatalf("the announce has ended at %v, expected it to last for %v", n.Elapsed(), duration)
		} else if status.IsAtRisk || !status.EarliestExpiry.After(n.Now()) {
			return &status
		}
	}
	return nil
}

func TestLongFirstAnnounceIsAtRiskOnlyIfItsLeasesFail(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ software, required keyspace.Version }{
		"serve-both": {newVersion, oldVersion}, "new-only": {newVersion, newVersion}, "old provider in new-only": {oldVersion, newVersion},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
			provider := n.AddPeer(config.RoleClient, scenario.software)
			if scenario.required == newVersion {
				n.execute(policy.CommandResume)
				n.waitForRequired(provider, newVersion)
			}
			n.store(provider, 20)
			n.startThrottledAnnounce(provider, 3000, 8_000)
			if status := n.findAlarm(provider, 2*n.Config.RecordLifetime); status != nil {
				t.Fatalf("the status at %v is %+v, expected no risk", n.Now(), *status)
			}
			n.refuseWrites()
			if n.findAlarm(provider, n.Config.RecordLifetime*3/4) == nil {
				t.Error("the status shows no risk while servers refuse all leases")
			}
		})
	}
}

func TestLongFirstAnnounceThatSpansAStepIsNotAtRisk(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
	n.startThrottledAnnounce(n.newClient, 3000, 4_000)
	n.waitForPhase("prefer-new")
	status := n.findAlarm(n.newClient, 2*n.Config.RecordLifetime)
	knownbug.ExpectFailure(t, 238, func(t testing.TB) {
		if status != nil {
			t.Errorf("the status at %v is %+v, expected no risk", n.Now(), *status)
		}
	})
}

func TestDowngradeWithPendingIDsKeepsStoredRecords(t *testing.T) {
	t.Parallel()
	const idCount = 2000
	// Each returns stored ids, and leaves a pending serial that is at most theirs.
	for name, prepare := range map[string]func(*network) [][]byte{
		"failed renewal": func(n *network) [][]byte {
			contents := n.store(n.newClient, idCount)
			n.refuseWrites()
			simulation.Await(n.Cluster, func(done func(announce.Progress)) { n.newClient.Peer.GetProvider().Renew(time.Second, done) })
			return contents
		},
		"address change": func(n *network) [][]byte {
			contents := n.store(n.newClient, idCount)
			n.refuseWrites()
			n.newClient.Peer.GetProvider().SetAddresses([][]byte{n.oldClient.GetProviderAddress()}, func() {})
			return contents
		},
		"open stream": func(n *network) [][]byte {
			n.newClient.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}).Add(n.newContents(1), func(error) {})
			return n.store(n.newClient, idCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
			n.execute(policy.CommandResume)
			n.waitForRequired(n.newClient, newVersion)
			contents := prepare(n)
			n.newClient.Version = oldVersion
			n.restartAtRate(n.newClient, 1_000)
			n.acceptWrites()
			n.expectFindableFor(2*n.Config.RecordLifetime, contents[idCount-20:])
		})
	}
}

func TestDowngradeKeepsARateLimitThatSufficesForItsConversions(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(4*time.Minute, 110*time.Second))
	n.execute(policy.CommandResume)
	n.waitForRequired(n.newClient, newVersion)
	n.store(n.newClient, 1500)
	n.newClient.Version = oldVersion
	n.restartAtRate(n.newClient, 3_000) // the conversions take about 70 s
	rate := n.measureWriteRate(n.newClient, 20*time.Second)
	if rate == 0 {
		t.Fatal("the provider sent no conversion")
	}
	knownbug.ExpectFailure(t, 238, func(t testing.TB) {
		if rate > 4_500 {
			t.Errorf("the provider sent %d B/s, expected at most 4500", rate)
		}
	})
}

func TestMaxAnnounceRateHoldsWhenAnOldProviderRestartsWithUnconvertedIDs(t *testing.T) {
	const maxRate = 2_000
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(80*time.Second, 36*time.Second))
	n.execute(policy.CommandResume)
	n.waitForRequired(n.oldClient, newVersion)
	contents := n.store(n.oldClient, 20)
	n.startThrottledAnnounce(n.oldClient, 8000, maxRate)
	for range 2 {
		n.Run(n.Config.ReannounceInterval)
		n.restartAtRate(n.oldClient, maxRate)
	}
	if rate := n.measureWriteRate(n.oldClient, time.Minute); rate == 0 || rate > 3*maxRate/2 {
		t.Errorf("the provider sent %d B/s, expected 1 to %d", rate, 3*maxRate/2)
	}
	n.expectFound(contents, n.oldClient, n.newClient)
}
