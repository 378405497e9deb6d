package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func stopAtPreferNew(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 1 }

func countPendingWithdrawals(provider *simulation.Node) int {
	return provider.Peer.GetStatus().Provider.PendingWithdrawalCount
}

func restartAs(provider *simulation.Node, version keyspace.Version) {
	provider.Crash()
	provider.Version = version
	provider.Start()
}

func stepBackToServeBoth(n *simtest.Network) {
	n.MustExecute(policy.CommandStepBack)
	n.WaitForPolicy("v2 is not required", func(p *policy.Policy) bool { return !p.Required.Contains(simtest.NewVersion) })
	n.Run(time.Minute)
}

func listUpgradedServers(n *simtest.Network) []*simulation.Node {
	return slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return server.Version != simtest.NewVersion })
}

func expectCopiesIn(n *simtest.Network, version keyspace.Version, content []byte) {
	n.T.Helper()
	if !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool { return len(server.GetRecords(version, content)) > 0 }) {
		n.T.Fatalf("no server has a copy in v%d, expected some", version)
	}
}

func TestOldProviderWithdrawsInV2AfterAStepBack(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseProductionLifetime, stopAtPreferNew)
	provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.WaitForPhase("prefer-new")
	contents := n.Store(provider, 6)
	stepBackToServeBoth(n)
	withdrawAndWait(n, provider, contents[:3])
	expectNoLiveCopy(n, contents[:3])
	restartAs(provider, simtest.OldVersion)
	withdrawAndWait(n, provider, contents[3:])
	expectNoLiveCopy(n, contents)
}

// The provider misses all of prefer-new, and restarts with its stale policy.
func TestWithdrawalReachesTheCopiesThatHoldersHaveConverted(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseProductionLifetime, stopAtPreferNew)
	contents, provider := n.StoreAndExit(simtest.OldVersion, 3)
	n.WaitForPhase("prefer-new")
	for _, content := range contents {
		original := n.GetServers()[0].GetRecords(simtest.OldVersion, content)[0]
		converted := record.NewRecord(simulation.GetScheme(simtest.NewVersion), n.Config.ID, content, original.Entry.Claim, original.Lease)
		n.PutRecords(simtest.NewVersion, provider.Key.ID(), []record.Record{converted}, n.GetServers()...)
	}
	stepBackToServeBoth(n)
	provider.Start()
	withdrawAndWait(n, provider, contents)
	expectNoLiveCopy(n, contents)
}

func TestDowngradedProviderWithdrawsInV2(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 6)
	expectCopiesIn(n, simtest.NewVersion, contents[0])
	restartAs(provider, simtest.OldVersion)
	n.Run(time.Minute)
	withdrawAndWait(n, provider, contents[:3])
	expectNoLiveCopy(n, contents[:3])

	provider.Crash()
	provider.WipeDisk()
	provider.Start()
	provideAgain(n, provider, contents[3:])
	withdrawAndWait(n, provider, contents[3:])
	expectNoLiveCopy(n, contents)
}

func TestProviderThatCrashesAfterAnAnnounceWithdrawsInV1(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	contents := n.Store(provider, 3)
	provider.Crash()
	expectCopiesIn(n, simtest.OldVersion, contents[0])
	n.WaitForNewOnly()
	provider.Start()
	withdrawAndWait(n, provider, contents)
	expectNoLiveCopy(n, contents)
}

func TestFailedWalkConfirmsNoWithdrawal(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 4, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 6)
	n.Run(time.Minute)
	expectCopiesIn(n, simtest.NewVersion, contents[0])
	provider.Crash()
	n.Partition(listUpgradedServers(n))
	provider.Start()
	n.Run(20 * time.Second)
	n.Withdraw(provider, contents)
	if n.Run(time.Minute); countPendingWithdrawals(provider) != len(contents) {
		t.Fatalf("%d withdrawals are pending while v2 is cut off, expected %d", countPendingWithdrawals(provider), len(contents))
	}
	n.Heal()
	n.Run(time.Minute)
	waitUntilWithdrawn(n, provider)
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}

func TestWithdrawalEndsWithItsRecordsIfV2HasDeparted(t *testing.T) {
	n := simtest.NewNetwork(t, 9, 1, simtest.UseShortLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 6)
	n.Run(time.Second)
	expectCopiesIn(n, simtest.NewVersion, contents[0])
	restartAs(listUpgradedServers(n)[0], simtest.OldVersion)
	n.Withdraw(provider, contents)
	n.Run(n.Config.RecordLifetime / 2)
	getExpiry := func() int64 { return n.GetServers()[0].GetRecords(simtest.OldVersion, contents[0])[0].Lease.Expiry }
	expiry := getExpiry()
	restartAs(provider, simtest.NewVersion)
	if n.Run(n.Config.RecordLifetime / 4); getExpiry() != expiry || countPendingWithdrawals(provider) != len(contents) {
		t.Errorf("v1's withdrawal was extended by %d ms, and %d are pending; expected 0 and %d", getExpiry()-expiry, countPendingWithdrawals(provider), len(contents))
	}
	if n.Run(n.Config.RecordLifetime); countPendingWithdrawals(provider) > 0 {
		t.Errorf("%d withdrawals are pending after their records' expiry, expected 0", countPendingWithdrawals(provider))
	}
}

func TestWithdrawalDoesNotAwaitAKeyspaceThatNeverHadServers(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.NewClient, 3)
	restartAs(n.NewClient, simtest.NewVersion)
	withdrawAndWait(n, n.NewClient, contents)
	expectNoLiveCopy(n, contents)
}

func TestDowngradedProviderFindsASparseV2(t *testing.T) {
	n := simtest.NewNetwork(t, 120, 3, simtest.UseProductionLifetime)
	contents := n.Store(n.NewClient, 6)
	n.Run(time.Second)
	expectCopiesIn(n, simtest.NewVersion, contents[0])
	restartAs(n.NewClient, simtest.OldVersion)
	withdrawAndWait(n, n.NewClient, contents)
	expectNoLiveCopy(n, contents)
}

func TestRestoredProviderWithdrawsInV1WhatItWroteAfterItsBackup(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Store(provider, 1)
	backup := provider.Disk.CopyFiles()
	provider.Crash()
	provider.Start()
	later := n.Store(provider, 3)
	expectCopiesIn(n, simtest.OldVersion, later[0])
	provider.Crash()
	n.WaitForNewOnly()
	stepBackFromNewOnly(n) // old readers are served, and v1 is not written
	provider.Disk = backup
	provider.Start()
	provideAgain(n, provider, later)
	withdrawAndWait(n, provider, later)
	expectNoLiveCopy(n, later)
}

func TestUnconvertedWithdrawalEndsWithItsRecords(t *testing.T) {
	const lifetime = 20 * time.Second
	n := simtest.NewNetwork(t, 12, 12, simtest.UseLifetime(lifetime, lifetime/3))
	provider := n.NewClient
	contents := n.Store(provider, 2)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConvert := request.(*wire.Convert)
		return isConvert
	})
	restartAs(provider, simtest.OldVersion)
	n.Withdraw(provider, contents)
	isEnded := func() bool { return provider.Peer.GetStatus().Provider.PendingWithdrawalCount == 0 }
	if n.WaitUntil(lifetime/2, isEnded) || !n.WaitUntil(lifetime/2+7*time.Second, isEnded) {
		t.Errorf("the status is %+v at %v, expected pending withdrawals for about the lifetime of %v", provider.Peer.GetStatus().Provider, n.Elapsed(), lifetime)
	}
}

// The last claim is never sent to v2, and v1 cannot name the first one.
func TestDowngradedProviderWithdrawsAnEarlierClaimThatOnlyV2Has(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := storeOnlyInV2(n)
	restartAs(provider, simtest.OldVersion)
	n.Run(time.Minute)
	provideAgain(n, provider, contents)
	withdrawAndWait(n, provider, contents)
	expectNoLiveCopy(n, contents)
}

// The provider has no view of v2, and its walk there fails.
func TestWithdrawalHidesAnEarlierClaimInV2AfterAFailedWalk(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 4, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := storeOnlyInV2(n)
	provider.Crash()
	n.Partition(listUpgradedServers(n))
	restartAs(provider, simtest.OldVersion)
	n.Run(20 * time.Second)
	provideAgain(n, provider, contents)
	n.Withdraw(provider, contents)
	n.Run(time.Minute)
	n.Heal()
	n.Run(time.Minute)
	waitUntilWithdrawn(n, provider)
	n.Run(2 * n.Config.RepairInterval)
	expectNoLiveCopy(n, contents)
}
