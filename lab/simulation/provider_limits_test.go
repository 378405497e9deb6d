package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestWithdrawnRecordLastsEquallyLongInBothKeyspaces(t *testing.T) {
	n := newNetwork(t, 45, 45, useLowGates, useShortLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.waitForPhase("prefer-new")
	n.waitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	contents := n.store(n.newClient, 40)
	n.Run(n.Config.RecordLifetime)
	n.withdraw(n.newClient, contents)
	n.Run(5 * time.Second)
	for _, content := range contents {
		if oldExpiry, newExpiry := n.getStoredExpiry(oldVersion, content), n.getStoredExpiry(newVersion, content); !oldExpiry.Equal(newExpiry) {
			t.Fatalf("a withdrawn record lasts until %v in v1 and until %v in v2", oldExpiry, newExpiry)
		}
	}
}

func TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.waitForNewOnly()
	n.expectAddress(n.failBack(n.oldClient), n.oldClient.GetProviderAddress())
}

func TestRestoredCatalogReplacesAnAddressThatReachedOnlyOneRegion(t *testing.T) {
	n := newNetwork(t, 120, 0, useProductionLifetime)
	provider := n.oldClient
	contents, port := n.store(provider, 40), provider.Endpoint.Address.Port()
	for index := range 6 {
		backup := n.takeBackup(provider)
		restartAtPort(provider, 1)
		// This run is lost before it renews its catalog.
		if results, err := provider.Provide(contents[index]); err != nil || !results[0].IsStored {
			t.Fatalf("the announce returned %+v and error %v, expected STORED", results, err)
		}
		provider.Crash()
		provider.Disk = backup
		restartAtPort(provider, port)
		n.Run(10 * time.Second)
		n.expectAddress(contents, provider.GetProviderAddress())
	}
}

func TestFinalLeasesOutlastAnOutageAndARestartOfAnOldProvider(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useMinuteInterval, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	provider := n.oldClient
	contents := n.store(provider, 10)
	n.waitForPhase("prefer-new")
	n.waitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	n.Run(2 * n.Config.ReannounceInterval)
	getExpiries := func() []time.Time {
		return []time.Time{n.getStoredExpiry(oldVersion, contents[0]), n.getStoredExpiry(newVersion, contents[0])}
	}
	n.Partition([]*simulation.Node{provider})
	n.withdraw(provider, contents)
	before, maxExpiry := getExpiries(), n.Now().Add(n.Config.RecordLifetime)
	if before[0].Equal(before[1]) {
		t.Fatal("both keyspaces have one expiry before the withdrawal, expected two")
	}
	n.Run(5 * time.Second)
	provider.Crash()
	provider.Start()
	n.Run(20 * time.Second)
	n.Heal()
	traffic := n.observeWrites(provider)
	n.Run(time.Minute)
	if after := getExpiries(); !after[0].Equal(after[1]) || after[0].After(maxExpiry) || traffic.entryCount > 0 {
		t.Errorf("the expiries are %v after %d entries were sent, expected one of at most %v and no entry", after, traffic.entryCount, maxExpiry)
	}
	traffic = n.observeWrites(provider)
	if n.Run(time.Minute); traffic.byteCount > 0 {
		t.Errorf("the provider sent %d more bytes, expected none", traffic.byteCount)
	}
}

func TestDowngradedProviderDropsTheScheduleOfAnUnwrittenKeyspace(t *testing.T) {
	const idCount = 1000
	n := newNetwork(t, 8, 8, useShortLifetime)
	for range 6 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, newVersion)
	}
	provider := n.newClient
	n.store(provider, idCount)
	n.Run(5 * time.Second)
	provider.Crash()
	provider.Version = oldVersion
	provider.Start()
	n.Run(2 * n.Config.RecordLifetime)
	traffic := n.observeWrites(provider)
	if err := n.Execute(policy.CommandResume); err != nil || !n.WaitUntil(5*time.Minute, func() bool { return traffic.convertedCount > 0 }) {
		t.Fatalf("no conversion began, with error %v", err)
	}
	status := provider.Peer.GetStatus().Provider
	if n.Run(n.Config.ReannounceInterval / 8); status.IsAtRisk || traffic.entryCount > 8*idCount/2 {
		t.Errorf("the status was %+v and %d entries were sent in an eighth of the interval, expected no risk and under half of the copies", status, traffic.entryCount)
	}
}

func TestWithdrawnRecordLapsesWithinALoweredLifetime(t *testing.T) {
	n := newNetwork(t, 8, 0, useLifetime(4*time.Minute, 22*time.Second))
	contents := n.store(n.oldClient, 1)
	n.configure(newChange(t, "record_lifetime=48s"))
	n.withdraw(n.oldClient, contents)
	n.Run(time.Minute)
	result := n.newClient.Find(contents[0])
	knownbug.ExpectFailure(t, 11, func(t testing.TB) {
		if len(result.Providers) > 0 {
			t.Error("a record is found over a record_lifetime after its withdrawal")
		}
	})
}
