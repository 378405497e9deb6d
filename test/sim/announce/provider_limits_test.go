package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestWithdrawnRecordLastsEquallyLongInBothKeyspaces(t *testing.T) {
	n := simtest.NewNetwork(t, 45, 45, simtest.UseLowGates, simtest.UseShortLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.WaitForPhase("prefer-new")
	n.WaitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	contents := n.Store(n.NewClient, 40)
	n.Run(n.Config.RecordLifetime)
	n.WithdrawAtExpiry(n.NewClient, contents)
	n.Run(5 * time.Second)
	for _, content := range contents {
		if oldExpiry, newExpiry := n.GetStoredExpiry(simtest.OldVersion, content), n.GetStoredExpiry(simtest.NewVersion, content); !oldExpiry.Equal(newExpiry) {
			t.Fatalf("a withdrawn record lasts until %v in v1 and until %v in v2", oldExpiry, newExpiry)
		}
	}
}

func TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	n.ExpectAddress(failBack(n, n.OldClient), n.OldClient.GetProviderAddress())
}

func TestRestoredCatalogReplacesAnAddressThatReachedOnlyOneRegion(t *testing.T) {
	n := simtest.NewNetwork(t, 120, 0, simtest.UseProductionLifetime)
	provider := n.OldClient
	contents, port := n.Store(provider, 40), provider.Endpoint.Address.Port()
	for index := range 6 {
		backup := takeBackup(n, provider)
		restartAtPort(provider, 1)
		// This run is lost before it renews its catalog.
		if results, err := provider.Provide(contents[index]); err != nil || !results[0].IsStored {
			t.Fatalf("the announce returned %+v and error %v, expected STORED", results, err)
		}
		provider.Crash()
		provider.Disk = backup
		restartAtPort(provider, port)
		n.Run(10 * time.Second)
		n.ExpectAddress(contents, provider.GetProviderAddress())
	}
}

func TestFinalLeasesOutlastAnOutageAndARestartOfAnOldProvider(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseMinuteInterval, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	provider := n.OldClient
	contents := n.Store(provider, 10)
	n.WaitForPhase("prefer-new")
	n.WaitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	n.Run(2 * n.Config.ReannounceInterval)
	getExpiries := func() []time.Time {
		return []time.Time{n.GetStoredExpiry(simtest.OldVersion, contents[0]), n.GetStoredExpiry(simtest.NewVersion, contents[0])}
	}
	n.Partition([]*simulation.Node{provider})
	n.WithdrawAtExpiry(provider, contents)
	before, maxExpiry := getExpiries(), n.Now().Add(n.Config.RecordLifetime)
	if before[0].Equal(before[1]) {
		t.Fatal("both keyspaces have one expiry before the withdrawal, expected two")
	}
	n.Run(5 * time.Second)
	provider.Crash()
	provider.Start()
	n.Run(20 * time.Second)
	n.Heal()
	traffic := n.ObserveWrites(provider)
	n.Run(time.Minute)
	if after := getExpiries(); !after[0].Equal(after[1]) || after[0].After(maxExpiry) || traffic.EntryCount > 0 {
		t.Errorf("the expiries are %v after %d entries were sent, expected one of at most %v and no entry", after, traffic.EntryCount, maxExpiry)
	}
	traffic = n.ObserveWrites(provider)
	if n.Run(time.Minute); traffic.ByteCount > 0 {
		t.Errorf("the provider sent %d more bytes, expected none", traffic.ByteCount)
	}
}

func TestDowngradedProviderDropsTheScheduleOfAnUnwrittenKeyspace(t *testing.T) {
	const idCount = 1000
	n := simtest.NewNetwork(t, 8, 8, simtest.UseShortLifetime)
	for range 6 { // so that adoption reaches the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	provider := n.NewClient
	n.Store(provider, idCount)
	n.Run(5 * time.Second)
	provider.Crash()
	provider.Version = simtest.OldVersion
	provider.Start()
	n.Run(2 * n.Config.RecordLifetime)
	traffic := n.ObserveWrites(provider)
	if err := n.Execute(policy.CommandResume); err != nil || !n.WaitUntil(5*time.Minute, func() bool { return traffic.ConvertedCount > 0 }) {
		t.Fatalf("no conversion began, with error %v", err)
	}
	status := provider.Peer.GetStatus().Provider
	if n.Run(n.Config.ReannounceInterval / 8); status.IsAtRisk || traffic.EntryCount > 8*idCount/2 {
		t.Errorf("the status was %+v and %d entries were sent in an eighth of the interval, expected no risk and under half of the copies", status, traffic.EntryCount)
	}
}

func TestWithdrawnRecordLapsesWithinALoweredLifetime(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseLifetime(4*time.Minute, 22*time.Second))
	contents := n.Store(n.OldClient, 1)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=48s"))
	n.Withdraw(n.OldClient, contents)
	n.Run(time.Minute)
	if result := n.NewClient.Find(contents[0]); len(result.Providers) > 0 {
		t.Error("a record is found over a record_lifetime after its withdrawal")
	}
}
