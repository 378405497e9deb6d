package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestLaterProvidersRankAboveThoseThatHaveStopped(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	content, live := n.newContents(1)[0], []*simulation.Node{}
	provide := func(provider *simulation.Node) {
		if results, err := provider.Provide(content); err != nil || !results[0].IsStored {
			t.Fatalf("Provide returned %+v and error %v, expected a stored id", results, err)
		}
	}
	for range 9 {
		live = append(live, n.AddPeer(config.RoleClient, oldVersion))
		n.store(live[len(live)-1], 1) // which leaves a lease that covers unused serials
	}
	for range 2 * lookup.DefaultLimit {
		stopped := n.AddPeer(config.RoleClient, oldVersion)
		provide(stopped)
		stopped.Crash()
	}
	for _, provider := range live {
		provide(provider)
	}
	found := n.expectOutcome(n.oldClient, content, lookup.Found)
	if missing := slices.DeleteFunc(live, func(provider *simulation.Node) bool {
		return slices.ContainsFunc(found.Providers, func(p lookup.Provider) bool { return p.ID == provider.Key.ID() })
	}); len(missing) > 0 || !found.IsPartial {
		t.Errorf("%d of 9 live providers are missing and IsPartial is %t, expected none and true", len(missing), found.IsPartial)
	}
}

func TestFoundWithoutAQuorumIsPartial(t *testing.T) {
	n := newNetwork(t, 20, 0)
	content, servers := n.store(n.oldClient, 1)[0], n.getServers()
	expectPartial := func(situation string, expected bool) {
		t.Helper()
		if found := n.expectOutcome(n.oldClient, content, lookup.Found); found.IsPartial != expected {
			t.Errorf("%s: IsPartial is %t, expected %t", situation, found.IsPartial, expected)
		}
	}
	expectPartial("every replica answers", false)
	delayRequests(servers[:2], n.oldClient, time.Hour)
	expectPartial("18 replicas answer", false)
	delayRequests(servers[:3], n.oldClient, time.Hour)
	expectPartial("17 replicas answer", true)
	delayRequests(servers[:15], n.oldClient, time.Hour)
	expectPartial("5 replicas answer", true)
}

func TestFoundWithoutAuthorityIsPartial(t *testing.T) {
	n := newNetwork(t, 20, 0)
	content := n.store(n.oldClient, 1)[0]
	crash(n.Coordinators...)
	n.Run(2 * n.Config.MembershipLease)
	if found := n.expectOutcome(n.oldClient, content, lookup.Found); !found.IsPartial {
		t.Error("IsPartial is false although no replica has a lease")
	}
}
