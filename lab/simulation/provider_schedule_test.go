package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/lab/simulation"
)

// useLowGates lets the network step although some clients are old.
func useLowGates(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.15 }

// useQuickPages shortens the time over which a renewal is spread.
func useQuickPages(p *config.Parameters) { p.RepairInterval = 4 * time.Second }

func useLifetime(lifetime, interval time.Duration) func(*config.Parameters) {
	return func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = lifetime, interval }
}

// getServerPolicy returns the policy of the first server.
func (n *network) getServerPolicy() *policy.Policy {
	return n.getServers()[0].Peer.Router.Directory.GetPolicy()
}

func (n *network) describePolicy() string {
	p := n.getServerPolicy()
	return fmt.Sprintf("policy %d (%s, required %v, complete %v)", p.Sequence, p.Extension, p.Required.List(), p.Complete.List())
}

// storeAndAwaitRenewal returns ids just after the provider has renewed them and saved its state.
func (n *network) storeAndAwaitRenewal(provider *simulation.Node, count int) [][]byte {
	n.t.Helper()
	contents := n.store(provider, count)
	expiry := n.getFindableExpiry(contents[0])
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.getFindableExpiry(contents[0]).After(expiry) }) {
		n.t.Fatal("the provider did not renew")
	}
	n.Run(3 * n.Config.ProbeInterval)
	return contents
}

func (n *network) waitForPolicy(description string, isExpected func(*policy.Policy) bool) {
	n.t.Helper()
	if !n.WaitUntil(5*n.Config.GetHorizon(), func() bool { return isExpected(n.getServerPolicy()) }) {
		n.t.Fatalf("expected %s, got %s", description, n.describePolicy())
	}
}

// getStoredExpiry returns the time until which 3 servers hold a record of content in version.
func (n *network) getStoredExpiry(version keyspace.Version, content []byte) time.Time {
	expiries := make([]time.Time, 3)
	for _, server := range n.getServers() {
		if records := server.GetRecords(version, content); len(records) > 0 {
			expiries = append(expiries, records[0].Lease.GetExpiryTime())
		}
	}
	slices.SortFunc(expiries, time.Time.Compare)
	return expiries[len(expiries)-3]
}

// getFindableExpiry returns the time until which content is in every keyspace that
// can prove its absence alone or, without such a keyspace, in any.
func (n *network) getFindableExpiry(content []byte) time.Time {
	current := n.getServerPolicy()
	versions, choose := current.Complete, slices.MinFunc[[]time.Time]
	if versions == 0 {
		versions, choose = current.Populated, slices.MaxFunc[[]time.Time]
	}
	var expiries []time.Time
	for _, version := range versions.List() {
		expiries = append(expiries, n.getStoredExpiry(version, content))
	}
	return choose(expiries, time.Time.Compare)
}

// expectFindableFor expects contents to stay findable while the network runs for duration.
func (n *network) expectFindableFor(duration time.Duration, contents [][]byte) {
	n.t.Helper()
	for end := n.Elapsed() + duration; n.Elapsed() < end; n.Run(time.Second) {
		for index, content := range contents {
			if !n.getFindableExpiry(content).After(n.Now()) {
				n.t.Fatalf("id %d of %d is not findable at %v under %s", index, len(contents), n.Elapsed(), n.describePolicy())
			}
		}
	}
}

func TestProviderThatMissedAStepFillsTheRequiredKeyspaceAtOnce(t *testing.T) {
	t.Run("forward", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, useQuickPages, useLifetime(240*time.Second, 110*time.Second))
		contents := n.storeAndAwaitRenewal(n.oldClient, 300)
		n.oldClient.Crash()
		n.waitForPhase("prefer-new")
		n.waitForPolicy("a complete v2", func(p *policy.Policy) bool { return p.Complete.Contains(newVersion) })
		n.oldClient.Start()
		n.Run(5 * time.Second)
		n.expectFindableFor(n.Config.ReannounceInterval, contents)
		n.expectFound(contents[:20], n.oldClient, n.newClient)
	})
	t.Run("back", func(t *testing.T) {
		n := newNetwork(t, 8, 8, useLowGates, useQuickPages, useLifetime(240*time.Second, 110*time.Second))
		n.waitForPhase("new-only")
		n.waitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(oldVersion) })
		provider := n.AddPeer(config.RoleClient, newVersion)
		n.waitUntilReady()
		contents := n.storeAndAwaitRenewal(provider, 300)
		provider.Crash()
		n.execute(policy.CommandStepBack)
		n.waitForPolicy("prefer-new", func(p *policy.Policy) bool { return p.MinReadVersion == oldVersion })
		n.Run(2 * n.Config.MembershipLease)
		n.execute(policy.CommandResumeOldWrites)
		n.Run(n.getStoredExpiry(newVersion, contents[0]).Sub(n.Now()) - 8*time.Second)
		provider.Start()
		if n.expectFindableFor(8*time.Second, contents); n.countLapsed(oldVersion, contents) > 0 {
			t.Error("v1 lacks ids at their last confirmed expiry in v2")
		}
		n.expectFindableFor(n.Config.ReannounceInterval, contents)
		n.expectFound(contents[:20], provider, n.oldClient)
	})
}

// The peer's saved policy is older than its schedules after a crash between their saves.
func TestFillDeadlineSurvivesARestartWithAnOlderPolicy(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useQuickPages, useLifetime(240*time.Second, 110*time.Second))
	contents := n.storeAndAwaitRenewal(n.oldClient, 2000)
	n.Run(n.Config.ReannounceInterval * 2 / 3)
	expiry := n.getStoredExpiry(oldVersion, contents[0])
	n.waitForPhase("prefer-new")
	if !n.getStoredExpiry(oldVersion, contents[0]).Equal(expiry) {
		t.Fatal("the provider renewed before the step")
	}
	n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.getStoredExpiry(oldVersion, contents[0]).After(expiry) })
	n.Run(3 * time.Second)
	n.oldClient.Crash()
	n.oldClient.Disk.State = memory.NewState()
	n.Partition([]*simulation.Node{n.oldClient})
	n.oldClient.Start()
	n.Run(time.Second)
	n.Heal()
	n.Run(8 * time.Second)
	if n.countLapsed(newVersion, contents) == 0 {
		t.Fatal("the provider has already filled v2")
	}
	if reported := n.oldClient.Peer.GetStatus().Provider.EarliestExpiry; reported.After(expiry) {
		t.Errorf("earliest_expiry is %v, and ids that v2 lacks were stored until %v", reported, expiry)
	}
}

func TestProviderThatWasPausedAcrossTheStepsRenewsInTime(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useQuickPages, useLifetime(240*time.Second, 110*time.Second))
	contents := n.storeAndAwaitRenewal(n.oldClient, 300)
	n.oldClient.Host.Pause()
	n.waitForPhase("new-only")
	n.waitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(oldVersion) })
	n.Run(n.getStoredExpiry(oldVersion, contents[0]).Sub(n.Now()) - 8*time.Second)
	n.oldClient.Host.Resume()
	n.expectFindableFor(n.Config.ReannounceInterval, contents)
}

// The longest backoff is 60 s here.
func TestRetryDoesNotWaitBeyondTheExpiry(t *testing.T) {
	for _, isLinkOutage := range []bool{true, false} {
		t.Run(fmt.Sprint("link outage ", isLinkOutage), func(t *testing.T) {
			n := newNetwork(t, 8, 0, useLifetime(1300*time.Second, 960*time.Second))
			var providers []*simulation.Node
			var contents [][]byte
			for range 4 {
				providers = append(providers, n.AddPeer(config.RoleClient, oldVersion))
				contents = append(contents, n.store(providers[len(providers)-1], 5)...)
			}
			expiry := n.getStoredExpiry(oldVersion, contents[0])
			if isLinkOutage {
				n.Partition(providers)
			} else {
				n.refuseWrites()
			}
			n.Run(expiry.Sub(n.Now()) - 5*time.Second)
			n.Heal()
			n.acceptWrites()
			n.expectFindableFor(time.Minute, contents)
		})
	}
}

func TestRetryFollowsAReconnection(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	n.Partition([]*simulation.Node{n.oldClient})
	contents := n.newContents(1)
	if results, err := n.oldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("a provider without a link got %+v and %v", results, err)
	}
	n.Run(10 * time.Minute)
	n.Heal()
	n.Run(10 * time.Second)
	n.expectFound(contents, n.oldClient)
}

func TestAddressChangeDoesNotWaitForTheBackoff(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	contents := n.store(n.oldClient, 3)
	n.refuseWrites()
	if results, err := n.oldClient.Provide(n.newContents(1)...); err != nil || results[0].IsStored {
		t.Fatalf("a refused provider got %+v and %v", results, err)
	}
	n.Run(10 * time.Minute)
	n.acceptWrites()
	n.setAddress(n.oldClient, n.newClient.GetProviderAddress())
	n.Run(5 * time.Second)
	n.expectAddress(contents, n.newClient.GetProviderAddress())
}

func TestLifetimeThatRisesDuringACallLosesNoRecord(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	n.storeAndAwaitRenewal(n.oldClient, 5)
	n.Partition([]*simulation.Node{n.oldClient})
	n.changeLifetime(time.Hour)
	contents, isStored := n.newContents(20), false
	n.Heal()
	n.oldClient.Peer.Provide(contents, 0, func(results []announce.Result, _ error) { isStored = results[0].IsStored })
	// The revision arrives while the ids are being saved.
	n.oldClient.Peer.Router.Directory.Configuration.Absorb(new(n.getServers()[0].Peer.Router.Directory.Configuration.NewUpdate(0)))
	if !n.WaitUntil(20*time.Second, func() bool { return isStored }) {
		t.Fatal("the ids were not stored")
	}
	for range 20 {
		n.expectTrueEarliestExpiry(n.oldClient, contents[0])
		n.expectFindableFor(5*time.Second, contents)
	}
}

// changeLifetime returns once the servers have the revision.
func (n *network) changeLifetime(lifetime time.Duration) {
	n.t.Helper()
	if err := n.Configure(newChange(n.t, "record_lifetime="+lifetime.String())); err != nil {
		n.t.Fatal(err)
	}
	if !n.WaitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(n.getServers(), func(server *simulation.Node) bool { return server.Peer.Router.Network.RecordLifetime != lifetime })
	}) {
		n.t.Fatalf("the servers did not adopt the lifetime %v", lifetime)
	}
}

func TestFirstCallAfterALoweredLifetimeIsStored(t *testing.T) {
	n := newNetwork(t, 8, 8, useProductionLifetime)
	n.changeLifetime(time.Hour)
	n.Run(2 * time.Minute)
	provider, contents := n.AddPeer(config.RoleClient, newVersion), n.newContents(3)
	if lifetime := provider.Peer.Router.Network.RecordLifetime; lifetime != 48*time.Hour {
		t.Fatalf("the provider starts with the lifetime %v, expected that of the network file", lifetime)
	}
	results, err := provider.Provide(contents...)
	if err != nil || !results[0].IsStored || !results[0].Expiry.Equal(n.getStoredExpiry(oldVersion, contents[0])) {
		t.Fatalf("got %+v and %v, expected STORED until %v", results, err, n.getStoredExpiry(oldVersion, contents[0]))
	}
	n.expectFound(contents, provider)
}

func TestRaisedLifetimeKeepsTheRenewalPaced(t *testing.T) {
	n := newNetwork(t, 90, 0, useLifetime(240*time.Second, 110*time.Second))
	contents := n.store(n.oldClient, 200)
	traffic := n.observeWrites(n.oldClient)
	n.changeLifetime(time.Hour)
	n.Run(3 * time.Second)
	n.oldClient.Crash()
	n.oldClient.Start()
	if n.Run(10 * time.Second); traffic.extendCount > len(n.getServers())/2 || n.oldClient.Peer.GetStatus().Provider.IsAtRisk {
		t.Errorf("%d of %d servers got a renewal at once, and the status is %+v", traffic.extendCount, len(n.getServers()), n.oldClient.Peer.GetStatus().Provider)
	}
	n.Run(110 * time.Second)
	for _, content := range contents {
		if remaining := n.getStoredExpiry(oldVersion, content).Sub(n.Now()); remaining < 30*time.Minute {
			t.Fatalf("a record has %v left after the former re-announce interval", remaining)
		}
	}
}

func TestProviderWithASlowClockKeepsItsRecords(t *testing.T) {
	for _, offset := range []time.Duration{-72 * time.Hour, -40 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			n := newNetwork(t, 8, 0, useShortLifetime)
			provider := n.AddPeer(config.RoleClient, oldVersion)
			provider.Host.SetClockOffset(offset)
			contents := n.store(provider, 5)
			n.expectFindableFor(3*n.Config.RecordLifetime, contents)
			if status := provider.Peer.GetStatus().Provider; status.IsAtRisk || status.EarliestExpiry.After(n.getStoredExpiry(oldVersion, contents[0])) {
				t.Errorf("the status is %+v at %v", status, n.Now())
			}
		})
	}
}
