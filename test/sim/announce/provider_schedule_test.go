package announce_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// useQuickPages shortens the time over which a renewal is spread.
func useQuickPages(p *config.Parameters) { p.RepairInterval = 4 * time.Second }

func TestProviderThatMissedAStepFillsTheRequiredKeyspaceAtOnce(t *testing.T) {
	t.Run("forward", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, useQuickPages, simtest.UseLifetime(240*time.Second, 110*time.Second))
		contents := n.StoreAndAwaitRenewal(n.OldClient, 300)
		n.OldClient.Crash()
		n.WaitForPhase("prefer-new")
		n.WaitForPolicy("a complete v2", func(p *policy.Policy) bool { return p.Complete.Contains(simtest.NewVersion) })
		n.OldClient.Start()
		n.Run(5 * time.Second)
		n.ExpectFindableFor(n.Config.ReannounceInterval, contents)
		n.ExpectFound(contents[:20], n.OldClient, n.NewClient)
	})
	t.Run("back", func(t *testing.T) {
		n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, useQuickPages, simtest.UseLifetime(240*time.Second, 110*time.Second))
		n.WaitForPhase("new-only")
		n.WaitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(simtest.OldVersion) })
		provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
		n.WaitUntilReady()
		contents := n.StoreAndAwaitRenewal(provider, 300)
		provider.Crash()
		n.MustExecute(policy.CommandStepBack)
		n.WaitForPolicy("prefer-new", func(p *policy.Policy) bool { return p.MinReadVersion == simtest.OldVersion })
		n.Run(2 * n.Config.MembershipLease)
		n.MustExecute(policy.CommandResumeOldWrites)
		n.Run(n.GetStoredExpiry(simtest.NewVersion, contents[0]).Sub(n.Now()) - 8*time.Second)
		provider.Start()
		if n.ExpectFindableFor(8*time.Second, contents); n.CountLapsed(simtest.OldVersion, contents) > 0 {
			t.Error("v1 lacks ids at their last confirmed expiry in v2")
		}
		n.ExpectFindableFor(n.Config.ReannounceInterval, contents)
		n.ExpectFound(contents[:20], provider, n.OldClient)
	})
}

// The peer's saved policy is older than its schedules after a crash between their saves.
func TestFillDeadlineSurvivesARestartWithAnOlderPolicy(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, useQuickPages, simtest.UseLifetime(240*time.Second, 110*time.Second))
	contents := n.StoreAndAwaitRenewal(n.OldClient, 2000)
	n.Run(n.Config.ReannounceInterval * 2 / 3)
	expiry := n.GetStoredExpiry(simtest.OldVersion, contents[0])
	n.WaitForPhase("prefer-new")
	if !n.GetStoredExpiry(simtest.OldVersion, contents[0]).Equal(expiry) {
		t.Fatal("the provider renewed before the step")
	}
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.GetStoredExpiry(simtest.OldVersion, contents[0]).After(expiry) })
	n.Run(3 * time.Second)
	n.OldClient.Crash()
	n.OldClient.Disk.State = memory.NewState()
	n.Partition([]*simulation.Node{n.OldClient})
	n.OldClient.Start()
	n.Run(time.Second)
	n.Heal()
	n.Run(8 * time.Second)
	if n.CountLapsed(simtest.NewVersion, contents) == 0 {
		t.Fatal("the provider has already filled v2")
	}
	if reported := n.OldClient.Peer.GetStatus().Provider.EarliestExpiry; reported.After(expiry) {
		t.Errorf("earliest_expiry is %v, and ids that v2 lacks were stored until %v", reported, expiry)
	}
}

func TestProviderThatWasPausedAcrossTheStepsRenewsInTime(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, useQuickPages, simtest.UseLifetime(240*time.Second, 110*time.Second))
	contents := n.StoreAndAwaitRenewal(n.OldClient, 300)
	n.OldClient.Host.Pause()
	n.WaitForPhase("new-only")
	n.WaitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(simtest.OldVersion) })
	n.Run(n.GetStoredExpiry(simtest.OldVersion, contents[0]).Sub(n.Now()) - 8*time.Second)
	n.OldClient.Host.Resume()
	n.ExpectFindableFor(n.Config.ReannounceInterval, contents)
}

// The longest backoff is 60 s here.
func TestRetryDoesNotWaitBeyondTheExpiry(t *testing.T) {
	for _, isLinkOutage := range []bool{true, false} {
		t.Run(fmt.Sprint("link outage ", isLinkOutage), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseLifetime(1300*time.Second, 960*time.Second))
			var providers []*simulation.Node
			var contents [][]byte
			for range 4 {
				providers = append(providers, n.AddPeer(config.RoleClient, simtest.OldVersion))
				contents = append(contents, n.Store(providers[len(providers)-1], 5)...)
			}
			expiry := n.GetStoredExpiry(simtest.OldVersion, contents[0])
			if isLinkOutage {
				n.Partition(providers)
			} else {
				n.RefuseWrites()
			}
			n.Run(expiry.Sub(n.Now()) - 5*time.Second)
			n.Heal()
			n.AcceptWrites()
			n.ExpectFindableFor(time.Minute, contents)
		})
	}
}

func TestRetryFollowsAReconnection(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	n.Partition([]*simulation.Node{n.OldClient})
	contents := n.NewContents(1)
	if results, err := n.OldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("a provider without a link got %+v and %v", results, err)
	}
	n.Run(10 * time.Minute)
	n.Heal()
	n.Run(10 * time.Second)
	n.ExpectFound(contents, n.OldClient)
}

func TestAddressChangeDoesNotWaitForTheBackoff(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents := n.Store(n.OldClient, 3)
	n.RefuseWrites()
	if results, err := n.OldClient.Provide(n.NewContents(1)...); err != nil || results[0].IsStored {
		t.Fatalf("a refused provider got %+v and %v", results, err)
	}
	n.Run(10 * time.Minute)
	n.AcceptWrites()
	n.SetAddress(n.OldClient, n.NewClient.GetProviderAddress())
	n.Run(5 * time.Second)
	n.ExpectAddress(contents, n.NewClient.GetProviderAddress())
}

func TestLifetimeThatRisesDuringACallLosesNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	n.StoreAndAwaitRenewal(n.OldClient, 5)
	n.Partition([]*simulation.Node{n.OldClient})
	changeLifetime(n, time.Hour)
	contents, isStored := n.NewContents(20), false
	n.Heal()
	n.OldClient.Peer.Provide(contents, 0, func(results []announce.Result, _ error) { isStored = results[0].IsStored })
	// The revision arrives while the ids are being saved.
	n.OldClient.Peer.Router.Directory.Configuration.Absorb(new(n.GetServers()[0].Peer.Router.Directory.Configuration.NewUpdate(0)))
	if !n.WaitUntil(20*time.Second, func() bool { return isStored }) {
		t.Fatal("the ids were not stored")
	}
	for range 20 {
		expectTrueEarliestExpiry(n, n.OldClient, contents[0])
		n.ExpectFindableFor(5*time.Second, contents)
	}
}

// changeLifetime returns once the servers have the revision.
func changeLifetime(n *simtest.Network, lifetime time.Duration) {
	n.T.Helper()
	if err := n.Configure(simtest.NewChange(n.T, "record_lifetime="+lifetime.String())); err != nil {
		n.T.Fatal(err)
	}
	if !n.WaitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool { return server.Peer.Router.Network.RecordLifetime != lifetime })
	}) {
		n.T.Fatalf("the servers did not adopt the lifetime %v", lifetime)
	}
}

func TestFirstCallAfterALoweredLifetimeIsStored(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	changeLifetime(n, time.Hour)
	n.Run(2 * time.Minute)
	provider, contents := n.AddPeer(config.RoleClient, simtest.NewVersion), n.NewContents(3)
	if lifetime := provider.Peer.Router.Network.RecordLifetime; lifetime != 48*time.Hour {
		t.Fatalf("the provider starts with the lifetime %v, expected that of the network file", lifetime)
	}
	results, err := provider.Provide(contents...)
	if err != nil || !results[0].IsStored || !results[0].Expiry.Equal(n.GetStoredExpiry(simtest.OldVersion, contents[0])) {
		t.Fatalf("got %+v and %v, expected STORED until %v", results, err, n.GetStoredExpiry(simtest.OldVersion, contents[0]))
	}
	n.ExpectFound(contents, provider)
}

func TestRaisedLifetimeKeepsTheRenewalPaced(t *testing.T) {
	n := simtest.NewNetwork(t, 90, 0, simtest.UseLifetime(240*time.Second, 110*time.Second))
	contents := n.Store(n.OldClient, 200)
	traffic := n.ObserveWrites(n.OldClient)
	changeLifetime(n, time.Hour)
	n.Run(3 * time.Second)
	n.OldClient.Crash()
	n.OldClient.Start()
	if n.Run(10 * time.Second); traffic.ExtendCount > len(n.GetServers())/2 || n.OldClient.Peer.GetStatus().Provider.IsAtRisk {
		t.Errorf("%d of %d servers got a renewal at once, and the status is %+v", traffic.ExtendCount, len(n.GetServers()), n.OldClient.Peer.GetStatus().Provider)
	}
	n.Run(110 * time.Second)
	for _, content := range contents {
		if remaining := n.GetStoredExpiry(simtest.OldVersion, content).Sub(n.Now()); remaining < 30*time.Minute {
			t.Fatalf("a record has %v left after the former re-announce interval", remaining)
		}
	}
}

func TestProviderWithASlowClockKeepsItsRecords(t *testing.T) {
	for _, offset := range []time.Duration{-72 * time.Hour, -40 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
			provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
			provider.Host.SetClockOffset(offset)
			contents := n.Store(provider, 5)
			n.ExpectFindableFor(3*n.Config.RecordLifetime, contents)
			if status := provider.Peer.GetStatus().Provider; status.IsAtRisk || status.EarliestExpiry.After(n.GetStoredExpiry(simtest.OldVersion, contents[0])) {
				t.Errorf("the status is %+v at %v", status, n.Now())
			}
		})
	}
}
