package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// One provider is on all replicas, and another only on the 3 that answer last.
func TestListIncludesAProviderOnThreeHolders(t *testing.T) {
	for name, c := range map[string]struct {
		holderDelay time.Duration
		isSaturated bool
	}{
		"saturated servers": {20 * time.Millisecond, true},
		"distant holders":   {300 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 20, 0, useProductionLeases)
			content := n.store(n.newClient, 1)[0]
			holders := n.getReplicas(oldVersion, content)[:3]
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				if from == n.oldClient.Endpoint && slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Endpoint == to }) {
					return c.holderDelay, true
				}
				return time.Millisecond, true
			}
			if c.isSaturated {
				n.saturateServers(0)
				n.expectAbsent(n.newContents(5), n.oldClient)
			}
			n.plant(content, holders)
			if result := n.expectOutcome(n.oldClient, content, lookup.Found); len(result.Providers) != 2 || result.IsPartial {
				t.Errorf("got %d providers with IsPartial %t, expected a complete list of 2", len(result.Providers), result.IsPartial)
			}
		})
	}
}
