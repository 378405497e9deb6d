package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

func (n *network) countNotFound(contents [][]byte) (missingCount int) {
	for _, content := range contents {
		if n.expectOutcome(n.newClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			missingCount++
		}
	}
	return missingCount
}

// The fill of v2 takes about two lifetimes at this rate.
func TestRecordsOutlastAFillThatIsSlowerThanTheirLeases(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(12_000, 1)
	n.moveToNewOnly()
	n.Run(n.Config.RecordLifetime)
	missingCount := n.countNotFound(contents[:50])
	if missingCount > 0 {
		t.Errorf("%d of 50 ids of a running provider are NOT_FOUND", missingCount)
	}
}

func TestOldProviderRenewsV2UntilItHasFilledV1(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1500)
	n.refuseStores(oldVersion)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(phase)
	}
	n.execute(policy.CommandResumeOldWrites)
	n.Run(n.Config.RecordLifetime + 5*time.Second)
	if unfilledCount, missingCount := n.countLapsed(oldVersion, contents), n.countNotFound(contents[:50]); unfilledCount == 0 || missingCount > 0 {
		t.Errorf("%d of 50 ids are NOT_FOUND while v1 lacks %d, expected none during an unfinished fill", missingCount, unfilledCount)
	}
	n.acceptWrites()
	n.Run(16 * n.Config.RecordLifetime)
	if unfilledCount, lapsedCount := n.countLapsed(oldVersion, contents), n.countLapsed(newVersion, contents); unfilledCount > 0 || lapsedCount != len(contents) {
		t.Errorf("v1 lacks %d ids and v2 lacks %d, expected 0 and %d", unfilledCount, lapsedCount, len(contents))
	}
}

// waitForCompleteV1 also gives readers the time to learn that policy.
func (n *network) waitForCompleteV1() {
	n.t.Helper()
	n.waitForPolicy("a complete v1", func(p *policy.Policy) bool { return p.Complete.Contains(oldVersion) })
	n.Run(2 * time.Second)
}

func TestRecordsOutlastAFillOfV1ThatExceedsTheHorizon(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	contents := n.store(n.oldClient, 1500)
	n.storeAtRate(2_000, 1)
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(phase)
	}
	n.execute(policy.CommandResumeOldWrites)
	n.Run(n.Config.GetHorizon() + 15*time.Second)
	n.waitForCompleteV1()
	newMissingCount, oldMissingCount := n.countNotFound(contents[:50]), 0
	for _, content := range contents[:50] {
		if n.expectOutcome(n.oldClient, content, lookup.Found, lookup.NotFound, lookup.Unavailable).Outcome == lookup.NotFound {
			oldMissingCount++
		}
	}
	if oldMissingCount > 0 || newMissingCount > 0 {
		t.Errorf("of 50 ids of a running provider, %d are NOT_FOUND for an old reader and %d for a new one", oldMissingCount, newMissingCount)
	}
}

// refuseStores lasts until acceptWrites.
func (n *network) refuseStores(version keyspace.Version) {
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		store, isStore := request.(*wire.Store)
		if isStore = isStore && store.Context.Keyspace == version; isStore {
			send(wire.NewFailure(wire.FailureInternal, "injected failure"))
		}
		return isStore
	})
}

func (n *network) restartAtRate(provider *simulation.Node, rate int) {
	n.Run(2 * n.Config.ProbeInterval) // the provider saves its state
	provider.Crash()
	provider.MaxAnnounceRate = rate
	provider.Start()
}

// waitForRequired returns when the policy of provider requires exactly versions.
func (n *network) waitForRequired(provider *simulation.Node, versions ...keyspace.Version) {
	n.t.Helper()
	if !n.WaitUntil(5*time.Minute, func() bool {
		return provider.Peer.Router.Directory.GetPolicy().Required == keyspace.NewVersions(versions...)
	}) {
		n.t.Fatalf("the policy of %s does not require %v under %s", provider.Name, versions, n.describePolicy())
	}
}

func (n *network) resumeOldWritesInServeBoth() {
	for _, phase := range []migration.Phase{migration.PreferNew, migration.ServeBoth} {
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(phase)
	}
	n.execute(policy.CommandResumeOldWrites)
}

// startFillAtRate returns 1,500 stored ids of provider when only version, which lacks them, has become required.
func (n *network) startFillAtRate(provider *simulation.Node, version keyspace.Version, rate int) [][]byte {
	if version == oldVersion {
		n.execute(policy.CommandResume)
		n.waitForReportedPhase(migration.NewOnly)
	}
	contents := n.store(provider, 1500)
	if n.restartAtRate(provider, rate); version == oldVersion {
		n.resumeOldWritesInServeBoth()
	} else {
		n.execute(policy.CommandResume)
	}
	n.waitForRequired(provider, version)
	return contents
}

func TestFillExceedsMaxAnnounceRateToEndBeforeTheExpiry(t *testing.T) {
	t.Parallel()
	const rate = 2_000
	faults := map[string]func(*network, *simulation.Node){
		"no fault": func(*network, *simulation.Node) {},
		"restart": func(n *network, provider *simulation.Node) {
			n.Run(30 * time.Second)
			n.restartAtRate(provider, rate)
		},
		"new ids": func(n *network, provider *simulation.Node) {
			provider.Peer.Provide(n.newContents(2000), 0, func([]announce.Result, error) {})
		},
		"address change": func(n *network, provider *simulation.Node) {
			n.setAddress(provider, n.getServers()[0].GetProviderAddress())
		},
		"restart after failed pages": func(n *network, provider *simulation.Node) {
			n.refuseWrites()
			simulation.Await(n.Cluster, func(done func(announce.Progress)) { provider.Peer.GetProvider().Renew(time.Second, done) })
			n.restartAtRate(provider, rate)
			n.acceptWrites()
		},
	}
	for fillName, fill := range map[string]struct{ software, filled keyspace.Version }{
		"old provider in v2": {oldVersion, newVersion}, "old provider in v1": {oldVersion, oldVersion}, "new provider in v1": {newVersion, oldVersion},
	} {
		for faultName, injectFault := range faults {
			t.Run(fillName+"/"+faultName, func(t *testing.T) {
				n := newNetwork(t, 8, 8, useLowGates, useLifetime(4*time.Minute, 110*time.Second))
				provider := n.oldClient
				if fill.software == newVersion {
					provider = n.newClient
				}
				contents := n.startFillAtRate(provider, fill.filled, rate)
				expiry := provider.Peer.GetStatus().Provider.EarliestExpiry
				injectFault(n, provider)
				n.Run(expiry.Sub(n.Now()))
				if missingCount := n.countLapsed(fill.filled, contents); missingCount > 0 || n.Now().After(expiry) {
					t.Errorf("v%d lacks %d ids at %v, expected 0 at %v", fill.filled, missingCount, n.Now(), expiry)
				}
			})
		}
	}
}

// measureWriteRate returns the bytes per second of the Stores and Converts that provider sends in duration.
func (n *network) measureWriteRate(provider *simulation.Node, duration time.Duration) int {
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
	lifetime := useLifetime(4*time.Minute, 110*time.Second)
	expectRate := func(n *network, duration time.Duration, maxRate int) {
		n.t.Helper()
		rate := n.measureWriteRate(n.oldClient, duration)
		if n.t.Logf("%d B/s", rate); rate == 0 || rate > maxRate {
			n.t.Errorf("the provider sent %d B/s for %v, expected 1 to %d", rate, duration, maxRate)
		}
	}
	t.Run("during and after a fill", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, lifetime)
		n.startFillAtRate(n.oldClient, oldVersion, 2_000)
		for range 4 { // 1.3 MB are due in about 140 s
			expectRate(n, 20*time.Second, 15_000)
		}
		n.Run(80 * time.Second)
		n.oldClient.Peer.Provide(n.newContents(2000), 0, func([]announce.Result, error) {})
		expectRate(n, 2*time.Minute, 3_000)
	})
	t.Run("while v1 is required too", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, lifetime)
		contents := n.store(n.oldClient, 1500)
		n.restartAtRate(n.oldClient, 500)
		n.waitForPhase("prefer-new")
		n.execute(policy.CommandHold)
		expectRate(n, 7*time.Minute, 700)
		n.expectFound(contents[:20], n.oldClient)
		n.execute(policy.CommandResume)
		n.waitForRequired(n.oldClient, newVersion)
		n.restartAtRate(n.oldClient, 100)
		unfilledCount := n.countLapsed(newVersion, contents)
		n.Run(n.Config.RecordLifetime)
		if missingCount := n.countLapsed(newVersion, contents); unfilledCount == 0 || missingCount > 0 {
			t.Errorf("v2 lacks %d ids when v1 writes stop and %d a lifetime later, expected some and 0", unfilledCount, missingCount)
		}
	})
}

func TestMaxAnnounceRateHoldsForAFillOfExpiredRecords(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(time.Minute, 27*time.Second))
	n.startFillAtRate(n.oldClient, oldVersion, 4_000)
	n.oldClient.Crash()
	n.Run(2 * n.Config.RecordLifetime)
	n.oldClient.Start()
	if rate := n.measureWriteRate(n.oldClient, time.Minute); rate == 0 || rate > 5_000 {
		t.Errorf("the provider sent %d B/s, expected 1 to 5000", rate)
	}
}

// The servers together accept one Store in 40 s, so the fill takes over two lifetimes at any max_announce_rate.
func TestRecordsOutlastAFillThatTheNetworkDelays(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]keyspace.Version{"v1": oldVersion, "v2": newVersion} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLowGates, useLifetime(time.Minute, 27*time.Second))
			contents := n.startFillAtRate(n.oldClient, version, 0)
			var nextStoreTime time.Duration
			interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) (isDropped bool) {
				_, isStore := request.(*wire.Store)
				if isDropped = isStore && n.Elapsed() < nextStoreTime; isStore && !isDropped {
					nextStoreTime = n.Elapsed() + 40*time.Second
				}
				return isDropped
			})
			n.Run(n.Config.GetHorizon() + 15*time.Second)
			reader, missingCount := n.newClient, 0
			if version == oldVersion {
				n.waitForCompleteV1()
				reader = n.oldClient
			}
			for _, content := range contents[:50] {
				if reader.Find(content).Outcome == lookup.NotFound {
					missingCount++
				}
			}
			knownbug.ExpectFailure(t, 202, func(t testing.TB) {
				if missingCount > 0 {
					t.Errorf("%d of 50 ids of a running provider are NOT_FOUND", missingCount)
				}
			})
		})
	}
}
