package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Servers that lose their leases in a split all start a repair, which delays their replies once.
func TestShortStallInASplitCostsNoLookupOfAReachableRegion(t *testing.T) {
	for _, markedCount := range []int{0, 3} {
		for _, stall := range []struct{ offset, duration time.Duration }{
			{2137 * time.Millisecond, 500 * time.Millisecond},
			{2274 * time.Millisecond, 500 * time.Millisecond},
			{4 * time.Second, 500 * time.Millisecond},
			{2137 * time.Millisecond, time.Second},
		} {
			stallOffset, stallDuration := stall.offset, stall.duration
			t.Run(fmt.Sprintf("%d saturated replies after a stall of %v at %v", markedCount, stallDuration, stallOffset), func(t *testing.T) {
				n := simtest.NewNetwork(t, 56, 0, simtest.UseProductionLeases)
				reader, contents := n.OldClient, n.Store(n.OldClient, 400)
				isNear := func(position keyspace.Position) bool { return position.Bit(0) == 0 }
				farServers := slices.DeleteFunc(n.GetRunning(config.RoleServer), func(server *simulation.Node) bool { return isNear(server.Key.ID().Position()) })
				n.Partition(append(farServers, n.Coordinators...))

				getSplitLink, stallStart := n.Link, n.Elapsed()+stallOffset
				n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
					delay, isUp := getSplitLink(from, to)
					// The servers' queues grow, and then drain at once.
					if elapsed := n.Elapsed() - stallStart; to == reader.Endpoint && elapsed >= 0 && elapsed < stallDuration {
						delay += min(flow.LateDelay+elapsed, stallDuration-elapsed)
					}
					return delay, isUp
				}
				failureCounts, foundCount := map[string]int{}, 0
				for end := stallStart + 5*time.Second; n.Elapsed() < end; n.Run(20 * time.Millisecond) {
					if sinceStall := n.Elapsed() - stallStart - stallDuration; sinceStall >= 0 && sinceStall < 20*time.Millisecond {
						for range markedCount {
							reader.Peer.Router.Limiter.AddReply(stallDuration, flow.Saturated)
						}
					}
					content := contents[n.Random().IntN(len(contents))]
					reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
						if result.Outcome == lookup.Found {
							foundCount++
						} else if isNear(simulation.GetScheme(simtest.OldVersion).Locate(content)) {
							failureCounts[result.Reason]++
						}
					})
				}
				if n.Run(lookup.DefaultTimeout); len(failureCounts) > 0 || foundCount == 0 {
					t.Errorf("%d lookups of reachable records succeeded, and these failed: %v", foundCount, failureCounts)
				}
			})
		}
	}
}
