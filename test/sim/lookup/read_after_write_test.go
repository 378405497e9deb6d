package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// Each lookup starts in the callback that reports STORED, so no two clocks are compared.
// The servers that get a write first answer a lookup last, and queries overtake the other writes.
func TestLookupAtTheInstantOfStoredFindsTheRecord(t *testing.T) {
	const roundCount, roundsPerReplacement = 200, 20
	n := simtest.NewNetwork(t, 40, 25, simtest.UseProductionLeases)
	providers := []*simulation.Node{n.AddPeer(config.RoleClient, simtest.OldVersion), n.AddPeer(config.RoleClient, simtest.NewVersion)}
	n.WaitUntilReady()
	providerNeighbors := n.SelectServers(4)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		isNeighbor := slices.ContainsFunc(providerNeighbors, func(server *simulation.Node) bool { return server.Endpoint == to })
		isProvider := from == providers[0].Endpoint || from == providers[1].Endpoint
		isReader := from == n.OldClient.Endpoint || from == n.NewClient.Endpoint
		if isProvider && !isNeighbor || isReader && isNeighbor {
			return 100*time.Millisecond + time.Duration(n.Random().Int64N(int64(200*time.Millisecond))), true
		}
		return time.Millisecond, true
	}
	counts := map[lookup.Outcome]int{}
	for round := range roundCount {
		if round%roundsPerReplacement == 0 {
			n.SelectServers(1)[0].Crash()
			n.AddPeer(config.RoleServer, simtest.NewVersion)
		}
		contents := n.NewContents(1)
		providers[round%2].Peer.Provide(contents, 0, func(results []announce.Result, err error) {
			if err != nil || !results[0].IsStored {
				t.Fatalf("the announce of round %d returned %+v, %v, expected STORED", round, results, err)
			}
			for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
				reader.Peer.Find(contents[0], lookup.Options{}, func(result lookup.Result) { counts[result.Outcome]++ })
			}
		})
		n.Run(time.Second)
	}
	if n.Run(time.Minute); counts[lookup.Found] != 2*roundCount {
		t.Errorf("the outcomes are %v, expected %d times FOUND", counts, 2*roundCount)
	}
}
