package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestRestartAroundARaiseOfTheLifetimeKeepsTheRenewalPaced(t *testing.T) {
	t.Parallel()
	for name, hasRefreshedFile := range map[string]bool{"crash after the revision": false, "refreshed network file": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 90, 0, simtest.UseLifetime(240*time.Second, 110*time.Second))
			provider := n.OldClient
			n.Store(provider, 200)
			n.Run(2 * n.Config.ProbeInterval)
			if hasRefreshedFile {
				provider.Crash()
				changeLifetime(n, 2*time.Hour)
				provider.NetworkFile = n.GetLiveNetwork()
			} else {
				directory := provider.Peer.Router.Directory
				onRevision := directory.OnRevision
				directory.OnRevision = func() {
					onRevision()
					n.AfterFunc(n.Config.ProbeInterval/10, provider.Crash)
				}
				changeLifetime(n, 2*time.Hour)
				n.Run(n.Config.ProbeInterval)
			}
			traffic := n.ObserveWrites(provider)
			provider.Start()
			n.Run(3 * time.Second)
			provider.Crash() // the peer's state no longer has the former revision
			provider.Start()
			if n.Run(7 * time.Second); traffic.ExtendCount > len(n.GetServers())/2 || provider.Peer.GetStatus().Provider.IsAtRisk {
				t.Errorf("%d of %d servers got a renewal at once, and the status is %+v", traffic.ExtendCount, len(n.GetServers()), provider.Peer.GetStatus().Provider)
			}
		})
	}
}

func TestRestartAfterAFailedPageKeepsTheFillPaced(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(20*time.Minute, 9*time.Minute), func(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.99 })
	provider := n.OldClient
	contents := n.Store(provider, 2000)
	n.MustExecute(policy.CommandResume)
	n.WaitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval / 4)
	n.Partition([]*simulation.Node{provider})
	if !n.WaitUntil(2*time.Minute, func() bool { return provider.Peer.GetStatus().Provider.UnconfirmedCount > 0 }) {
		t.Fatal("no page has failed")
	}
	n.Run(2 * n.Config.ProbeInterval)
	provider.Crash()
	n.Heal()
	provider.Start()
	n.Run(10 * time.Second)
	if missingCount, status := n.CountLapsed(simtest.NewVersion, contents), provider.Peer.GetStatus().Provider; missingCount < len(contents)/2 || status.UnconfirmedCount > 0 {
		t.Errorf("v2 lacks %d of %d ids after the restart, expected at least half; the status is %+v", missingCount, len(contents), status)
	}
	n.Run(n.Config.ReannounceInterval * 7 / 8)
	if missingCount := n.CountLapsed(simtest.NewVersion, contents); missingCount > 0 {
		t.Errorf("v2 lacks %d ids at the end of the fill", missingCount)
	}
}

func TestRetryAfterARestartSkipsNoCompleteKeyspace(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(4*time.Minute, 110*time.Second), func(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.99 })
	n.MustExecute(policy.CommandResume)
	if !n.WaitUntil(10*time.Minute, func() bool {
		return n.NewClient.Peer.Router.Directory.GetPolicy().Complete.Contains(simtest.NewVersion)
	}) {
		t.Fatal("v2 is not complete")
	}
	expectRetryAfterRestart(n, n.AddPeer(config.RoleClient, simtest.OldVersion), simtest.NewVersion)
}

func TestRetryAfterARestartNeverSkipsV1(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(4*time.Minute, 110*time.Second), simtest.UseLowGates)
	n.MoveToNewOnly()
	n.Partition([]*simulation.Node{n.NewClient})
	n.MustExecute(policy.CommandStepBack)
	n.MustExecute(policy.CommandResumeOldWrites)
	expectRetryAfterRestart(n, n.NewClient, simtest.OldVersion)
}

// expectRetryAfterRestart checks that ids that provider gets while it is offline reach version soon after a restart.
func expectRetryAfterRestart(n *simtest.Network, provider *simulation.Node, version keyspace.Version) {
	t, contents := n.T, n.NewContents(800)
	n.Partition([]*simulation.Node{provider})
	if _, err := provider.Provide(contents...); err != nil || !n.WaitUntil(3*time.Minute, func() bool { return provider.Peer.GetStatus().Provider.IsAtRisk }) {
		t.Fatalf("the announce returned %v, expected no error and then a failed page", err)
	}
	n.Run(2 * n.Config.ProbeInterval)
	provider.Crash()
	n.Heal()
	provider.Start()
	n.Run(10 * time.Second)
	if missingCount := n.CountLapsed(version, contents); missingCount > 0 {
		t.Errorf("v%d lacks %d ids, and the status is %+v", version, missingCount, provider.Peer.GetStatus().Provider)
	}
}

func TestIDsAddedDuringAFillOfV1ReachV2AtThePaceOfAFill(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(20*time.Minute, 9*time.Minute), simtest.UseLowGates)
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	n.Store(n.OldClient, 300)
	n.MustExecute(policy.CommandStepBack)
	n.MustExecute(policy.CommandStepBack)
	n.Run(6 * n.Config.MembershipLease)
	n.MustExecute(policy.CommandResumeOldWrites)
	if !n.WaitUntil(time.Minute, func() bool {
		return !n.OldClient.Peer.Router.Directory.GetPolicy().Required.Contains(simtest.NewVersion)
	}) {
		t.Fatal("serve-both still requires v2")
	}
	extendCounts := map[keyspace.Version]int{}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if extend, isExtend := message.(*wire.Extend); isExtend && from == n.OldClient.Endpoint && len(extend.Leases) > 0 {
			extendCounts[extend.Context.Keyspace]++
		}
	}
	n.Run(n.Config.ReannounceInterval / 3)
	// Up to 3 pages of the fill and one of the retained rotation are due, and each server gets a page twice at most.
	for version, pageCount := range map[keyspace.Version]int{simtest.OldVersion: 3, simtest.NewVersion: 1} {
		if maxCount := 2 * pageCount * len(n.GetServers()); extendCounts[version] > maxCount {
			t.Errorf("the provider sent %d renewals to v%d in a third of an interval, expected at most %d", extendCounts[version], version, maxCount)
		}
	}
	// Otherwise holders would convert the ids at the step.
	if err := n.ExecuteCommand(policy.Command{Kind: policy.CommandWaiveProvider, Provider: n.OldClient.Key.ID()}); err != nil {
		t.Fatal(err)
	}
	contents := n.Store(n.OldClient, 2000)
	n.MustExecute(policy.CommandResume)
	missingCount := len(contents)
	for range 2 * n.Config.ReannounceInterval / (20 * time.Second) {
		previousCount := missingCount
		n.Run(20 * time.Second)
		if missingCount = n.CountLapsed(simtest.NewVersion, contents); previousCount-missingCount > len(contents)/2 {
			t.Fatalf("%d of %d ids reached v2 within 20 s", previousCount-missingCount, len(contents))
		}
	}
	if missingCount > 0 {
		t.Errorf("v2 lacks %d ids after two re-announce intervals", missingCount)
	}
}
