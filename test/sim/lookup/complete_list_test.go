package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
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
			n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLeases)
			content := n.Store(n.NewClient, 1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
				if from == n.OldClient.Endpoint && slices.ContainsFunc(holders, func(holder *simulation.Node) bool { return holder.Endpoint == to }) {
					return c.holderDelay, true
				}
				return time.Millisecond, true
			}
			if c.isSaturated {
				saturateServers(n, 0)
				n.ExpectAbsent(n.NewContents(5), n.OldClient)
			}
			n.Plant(content, holders)
			if result := n.ExpectOutcome(n.OldClient, content, lookup.Found); len(result.Providers) != 2 || result.IsPartial {
				t.Errorf("got %d providers with IsPartial %t, expected a complete list of 2", len(result.Providers), result.IsPartial)
			}
		})
	}
}
