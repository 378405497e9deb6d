package stored_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

// The message that reports STORED starts each lookup in another process, so no two clocks are
// compared. An absence quorum of replicas is next to the readers and far from the provider, so
// a confirmation that came too early would give NOT_FOUND.
func TestLookupThatStoredTriggersInAnotherProcessFindsTheRecord(t *testing.T) {
	t.Parallel()
	const (
		providerRegion, readerRegion = 0, 1
		announceCount, clockOffset   = 200, 25 * time.Millisecond
		near, far                    = time.Millisecond, 300 * time.Millisecond
	)
	parameters := config.NewProductionParameters()
	parameters.StartHeld = true
	network := fleettest.NewNetwork(t, parameters, 1, processPerNode)
	servers := network.StartNodes(t, config.RoleServer, 20, 20)
	providers, readers := network.StartNodes(t, config.RoleClient, 2, 1), network.StartNodes(t, config.RoleClient, 2, 1)
	links := &world.Links{
		RTT:   [][]time.Duration{{near, far}, {far, near}},
		Nodes: slices.Repeat([]world.NodeLink{{Region: readerRegion}}, int(readers[1].Spec.ID)+1),
	}
	for _, node := range slices.Concat(providers, servers[:2]) {
		links.Nodes[node.Spec.ID].Region = providerRegion
	}
	for index := range readers {
		fleettest.RequireNoError(t, providers[index].SetConditions(world.Conditions{ClockOffset: clockOffset}))
		fleettest.RequireNoError(t, readers[index].SetConditions(world.Conditions{ClockOffset: -clockOffset}))
	}
	fleettest.RequireNoError(t, network.SetLinks(links))
	fleettest.WaitUntilReady(t, fleettest.Timeout, slices.Concat(servers, providers, readers)...)

	fleettest.RequireNoError(t, fleettest.ForEach(announceCount, func(index int) error {
		provider, contents := providers[index%len(providers)], fleettest.NewContents(index, 1)
		if err := fleettest.CheckAnnounce(provider, contents); err != nil {
			return err
		}
		return fleettest.ForEach(len(readers), func(readerIndex int) error {
			_, err := fleettest.CheckLookup(readers[readerIndex], contents[0], provider)
			return err
		})
	}))
}
