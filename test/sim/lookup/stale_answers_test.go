package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestLaterProvidersRankAboveThoseThatHaveStopped(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	content, live := n.NewContents(1)[0], []*simulation.Node{}
	provide := func(provider *simulation.Node) {
		if results, err := provider.Provide(content); err != nil || !results[0].IsStored {
			t.Fatalf("Provide returned %+v and error %v, expected a stored id", results, err)
		}
	}
	for range 9 {
		live = append(live, n.AddPeer(config.RoleClient, simtest.OldVersion))
		n.Store(live[len(live)-1], 1) // which leaves a lease that covers unused serials
	}
	for range 2 * lookup.DefaultLimit {
		stopped := n.AddPeer(config.RoleClient, simtest.OldVersion)
		provide(stopped)
		stopped.Crash()
	}
	for _, provider := range live {
		provide(provider)
	}
	found := n.ExpectOutcome(n.OldClient, content, lookup.Found)
	if missing := slices.DeleteFunc(live, func(provider *simulation.Node) bool {
		return slices.ContainsFunc(found.Providers, func(p lookup.Provider) bool { return p.ID == provider.Key.ID() })
	}); len(missing) > 0 || !found.IsPartial {
		t.Errorf("%d of 9 live providers are missing and IsPartial is %t, expected none and true", len(missing), found.IsPartial)
	}
}

func TestFoundWithoutAQuorumIsPartial(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content, servers := n.Store(n.OldClient, 1)[0], n.GetServers()
	expectPartial := func(situation string, expected bool) {
		t.Helper()
		if found := n.ExpectOutcome(n.OldClient, content, lookup.Found); found.IsPartial != expected {
			t.Errorf("%s: IsPartial is %t, expected %t", situation, found.IsPartial, expected)
		}
	}
	expectPartial("every replica answers", false)
	simtest.DelayRequests(servers[:2], n.OldClient, time.Hour)
	expectPartial("18 replicas answer", false)
	simtest.DelayRequests(servers[:3], n.OldClient, time.Hour)
	expectPartial("17 replicas answer", true)
	simtest.DelayRequests(servers[:15], n.OldClient, time.Hour)
	expectPartial("5 replicas answer", true)
}

func TestFoundWithoutAuthorityIsPartial(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	content := n.Store(n.OldClient, 1)[0]
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	if found := n.ExpectOutcome(n.OldClient, content, lookup.Found); !found.IsPartial {
		t.Error("IsPartial is false although no replica has a lease")
	}
}
