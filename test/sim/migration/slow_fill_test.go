package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func countNotFound(n *simtest.Network, contents [][]byte) (missingCount int) {
	for _, content := range contents {
		if n.ExpectOutcome(n.NewClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			missingCount++
		}
	}
	return missingCount
}

// The fill of v2 takes about two lifetimes at this rate.
func TestRecordsOutlastAFillThatIsSlowerThanTheirLeases(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(time.Minute, 27*time.Second))
	contents := n.Store(n.OldClient, 1500)
	n.StoreAtRate(12_000, 1)
	waiveProvider(n, n.OldClient.Key)
	n.MoveToNewOnly()
	n.Run(n.Config.RecordLifetime)
	missingCount := countNotFound(n, contents[:50])
	if missingCount > 0 {
		t.Errorf("%d of 50 ids of a running provider are NOT_FOUND", missingCount)
	}
}

func TestOldProviderRenewsV2UntilItHasFilledV1(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(time.Minute, 27*time.Second))
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.Store(n.OldClient, 1500)
	refuseStores(n, simtest.OldVersion)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(phase)
	}
	n.MustExecute(policy.CommandResumeOldWrites)
	n.Run(n.Config.RecordLifetime + 5*time.Second)
	if unfilledCount, missingCount := n.CountLapsed(simtest.OldVersion, contents), countNotFound(n, contents[:50]); unfilledCount == 0 || missingCount > 0 {
		t.Errorf("%d of 50 ids are NOT_FOUND while v1 lacks %d, expected none during an unfinished fill", missingCount, unfilledCount)
	}
	n.AcceptWrites()
	n.Run(16 * n.Config.RecordLifetime)
	if unfilledCount, lapsedCount := n.CountLapsed(simtest.OldVersion, contents), n.CountLapsed(simtest.NewVersion, contents); unfilledCount > 0 || lapsedCount != len(contents) {
		t.Errorf("v1 lacks %d ids and v2 lacks %d, expected 0 and %d", unfilledCount, lapsedCount, len(contents))
	}
}

// waitForCompleteV1 also gives readers the time to learn that policy.
func waitForCompleteV1(n *simtest.Network) {
	n.T.Helper()
	n.WaitForPolicy("a complete v1", func(p *policy.Policy) bool { return p.Complete.Contains(simtest.OldVersion) })
	n.Run(2 * time.Second)
}

func TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(time.Minute, 27*time.Second))
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.Store(n.OldClient, 1500)
	n.StoreAtRate(2_000, 1)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(phase)
	}
	n.MustExecute(policy.CommandResumeOldWrites)
	n.Run(n.Config.GetHorizon() + 15*time.Second)
	waitForCompleteV1(n)
	newMissingCount, oldMissingCount := countNotFound(n, contents[:50]), 0
	for _, content := range contents[:50] {
		if n.ExpectOutcome(n.OldClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			oldMissingCount++
		}
	}
	if oldMissingCount > 0 || newMissingCount > 0 {
		t.Errorf("of 50 ids of a running provider, %d are NOT_FOUND for an old reader and %d for a new one", oldMissingCount, newMissingCount)
	}
}

// refuseStores lasts until AcceptWrites.
func refuseStores(n *simtest.Network, version keyspace.Version) {
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		store, isStore := request.(*wire.Store)
		if isStore = isStore && store.Context.Keyspace == version; isStore {
			send(wire.NewFailure(wire.FailureInternal, "injected failure"))
		}
		return isStore
	})
}

func restartAtRate(n *simtest.Network, provider *simulation.Node, rate int) {
	n.Run(2 * n.Config.ProbeInterval) // the provider saves its state
	provider.Crash()
	provider.MaxAnnounceRate = rate
	provider.Start()
}

// waitForRequired returns when the policy of provider requires exactly versions.
func waitForRequired(n *simtest.Network, provider *simulation.Node, versions ...keyspace.Version) {
	n.T.Helper()
	if !n.WaitUntil(5*time.Minute, func() bool {
		return provider.Peer.Router.Directory.GetPolicy().Required == keyspace.NewVersions(versions...)
	}) {
		n.T.Fatalf("the policy of %s does not require %v under %s", provider.Name, versions, n.DescribePolicy())
	}
}

func resumeOldWritesInServeBoth(n *simtest.Network) {
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(phase)
	}
	n.MustExecute(policy.CommandResumeOldWrites)
}

// startFillAtRate returns 1,500 stored ids of provider when only version, which lacks them, has become required.
func startFillAtRate(n *simtest.Network, provider *simulation.Node, version keyspace.Version, rate int) [][]byte {
	if version == simtest.OldVersion {
		n.MustExecute(policy.CommandResume)
		n.WaitForReportedPhase(migration.NewOnly)
	}
	contents := n.Store(provider, 1500)
	if restartAtRate(n, provider, rate); version == simtest.OldVersion {
		resumeOldWritesInServeBoth(n)
	} else {
		n.MustExecute(policy.CommandResume)
	}
	waitForRequired(n, provider, version)
	return contents
}

func TestFillExceedsMaxAnnounceRateToEndBeforeTheExpiry(t *testing.T) {
	t.Parallel()
	const rate = 2_000
	faults := map[string]func(*simtest.Network, *simulation.Node){
		"no fault": func(*simtest.Network, *simulation.Node) {},
		"restart": func(n *simtest.Network, provider *simulation.Node) {
			n.Run(30 * time.Second)
			restartAtRate(n, provider, rate)
		},
		"new ids": func(n *simtest.Network, provider *simulation.Node) {
			provider.Peer.Provide(n.NewContents(2000), 0, func([]announce.Result, error) {})
		},
		"address change": func(n *simtest.Network, provider *simulation.Node) {
			n.SetAddress(provider, n.GetServers()[0].GetProviderAddress())
		},
		"restart after failed pages": func(n *simtest.Network, provider *simulation.Node) {
			n.RefuseWrites()
			simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(time.Second, done) })
			restartAtRate(n, provider, rate)
			n.AcceptWrites()
		},
	}
	for fillName, fill := range map[string]struct{ software, filled keyspace.Version }{
		"old provider in v2": {simtest.OldVersion, simtest.NewVersion}, "old provider in v1": {simtest.OldVersion, simtest.OldVersion}, "new provider in v1": {simtest.NewVersion, simtest.OldVersion},
	} {
		for faultName, injectFault := range faults {
			t.Run(fillName+"/"+faultName, func(t *testing.T) {
				n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(4*time.Minute, 110*time.Second))
				provider := n.OldClient
				if fill.software == simtest.NewVersion {
					provider = n.NewClient
				}
				if fill.filled == simtest.NewVersion {
					waiveProvider(n, provider.Key)
				}
				contents := startFillAtRate(n, provider, fill.filled, rate)
				expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
				injectFault(n, provider)
				n.Run(expiry.Sub(n.Now()))
				if missingCount := n.CountLapsed(fill.filled, contents); missingCount > 0 || n.Now().After(expiry) {
					t.Errorf("v%d lacks %d ids at %v, expected 0 at %v", fill.filled, missingCount, n.Now(), expiry)
				}
			})
		}
	}
}

// measureWriteRate returns the bytes per second of the Stores and Converts that provider sends in duration.
func measureWriteRate(n *simtest.Network, provider *simulation.Node, duration time.Duration) int {
	size := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, encoded []byte) {
		_, isConversion := message.(*wire.Convert)
		if _, isStore := message.(*wire.Store); (isStore || isConversion) && from == provider.Endpoint {
			size += len(encoded)
		}
	}
	n.Run(duration)
	n.Observe = nil
	return int(float64(size) / duration.Seconds())
}

func TestMaxAnnounceRateIsExceededOnlyAsFarAsAFillNeeds(t *testing.T) {
	t.Parallel()
	lifetime := simtest.UseLifetime(4*time.Minute, 110*time.Second)
	expectRate := func(n *simtest.Network, duration time.Duration, maxRate int) {
		n.T.Helper()
		rate := measureWriteRate(n, n.OldClient, duration)
		if n.T.Logf("%d B/s", rate); rate == 0 || rate > maxRate {
			n.T.Errorf("the provider sent %d B/s for %v, expected 1 to %d", rate, duration, maxRate)
		}
	}
	t.Run("during and after a fill", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, lifetime)
		startFillAtRate(n, n.OldClient, simtest.OldVersion, 2_000)
		for range 4 { // 1.3 MB are due in about 140 s
			expectRate(n, 20*time.Second, 15_000)
		}
		n.Run(80 * time.Second)
		n.OldClient.Peer.Provide(n.NewContents(2000), 0, func([]announce.Result, error) {})
		expectRate(n, 2*time.Minute, 3_000)
	})
	t.Run("while v1 is required too", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, lifetime)
		contents := n.Store(n.OldClient, 1500)
		restartAtRate(n, n.OldClient, 500)
		waiveProvider(n, n.OldClient.Key)
		n.WaitForPhase("prefer-new")
		n.MustExecute(policy.CommandHold)
		expectRate(n, 7*time.Minute, 700)
		n.ExpectFound(contents[:20], n.OldClient)
		n.MustExecute(policy.CommandResume)
		waitForRequired(n, n.OldClient, simtest.NewVersion)
		restartAtRate(n, n.OldClient, 100)
		unfilledCount := n.CountLapsed(simtest.NewVersion, contents)
		n.Run(n.Config.RecordLifetime)
		if missingCount := n.CountLapsed(simtest.NewVersion, contents); unfilledCount == 0 || missingCount > 0 {
			t.Errorf("v2 lacks %d ids when v1 writes stop and %d a lifetime later, expected some and 0", unfilledCount, missingCount)
		}
	})
}

func TestMaxAnnounceRateHoldsForAFillOfExpiredRecords(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(time.Minute, 27*time.Second))
	startFillAtRate(n, n.OldClient, simtest.OldVersion, 4_000)
	n.OldClient.Crash()
	n.Run(2 * n.Config.RecordLifetime)
	n.OldClient.Start()
	if rate := measureWriteRate(n, n.OldClient, time.Minute); rate == 0 || rate > 5_000 {
		t.Errorf("the provider sent %d B/s, expected 1 to 5000", rate)
	}
}

// The servers together accept one Store in 40 s, so the fill takes over two lifetimes at any max_announce_rate.
func TestRecordsOutlastAFillThatTheNetworkDelays(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]keyspace.Version{"v1": simtest.OldVersion, "v2": simtest.NewVersion} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(time.Minute, 27*time.Second))
			contents := startFillAtRate(n, n.OldClient, version, 0)
			var nextStoreTime time.Duration
			simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) (isDropped bool) {
				_, isStore := request.(*wire.Store)
				if isDropped = isStore && n.Elapsed() < nextStoreTime; isStore && !isDropped {
					nextStoreTime = n.Elapsed() + 40*time.Second
				}
				return isDropped
			})
			n.Run(n.Config.GetHorizon() + 15*time.Second)
			expectNoneMissing := func(reader *simulation.Node) {
				t.Helper()
				missingCount := 0
				for _, content := range contents[:50] {
					if reader.Find(content).Outcome == lookup.NotFound {
						missingCount++
					}
				}
				if missingCount > 0 {
					t.Errorf("%d of 50 ids of a running provider are NOT_FOUND at %v", missingCount, n.Elapsed())
				}
			}
			if version == simtest.NewVersion {
				expectNoneMissing(n.NewClient)
				return
			}
			for range 3 { // the mark of v1 is due in the first
				n.Run(n.Config.GetHorizon())
				expectNoneMissing(n.OldClient)
			}
			n.AcceptWrites()
			waitForCompleteV1(n)
			expectNoneMissing(n.OldClient)
		})
	}
}
