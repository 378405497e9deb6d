package stored_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/fleet/fleettest"
	"github.com/wayfern/wayfern/lab/world"
)

// Announces arrive faster than the provider's disk commits them, for longer than a record lifetime.
func TestRecordsOutlastSlowFsyncsUnderAnnounces(t *testing.T) {
	t.Parallel()
	const fsyncDelay, callerCount, recordCount = 1200 * time.Millisecond, 64, 50
	parameters := config.NewProductionParameters()
	parameters.StartHeld, parameters.RecordLifetime, parameters.ReannounceInterval, parameters.ClockTolerance = true, 2*time.Minute, 40*time.Second, 2*time.Second
	network := fleettest.NewNetwork(t, parameters, 1, processPerNode)
	servers, clients := network.StartNodes(t, config.RoleServer, 8, 0), network.StartNodes(t, config.RoleClient, 2, 0)
	provider, reader := clients[0], clients[1]
	fleettest.WaitUntilReady(t, fleettest.Timeout, slices.Concat(servers, clients)...)
	contents := fleettest.NewContents(0, recordCount)
	fleettest.Store(t, provider, contents)
	firstExpiry := time.Now().Add(parameters.RecordLifetime + parameters.ClockTolerance)

	for _, node := range append(servers, provider) {
		fleettest.RequireNoError(t, node.SetConditions(world.Conditions{FsyncDelay: fsyncDelay}))
	}
	var callers sync.WaitGroup
	defer func() { // the crash ends the calls
		fleettest.RequireNoError(t, provider.Stop(world.StopCrash))
		callers.Wait()
	}()
	for caller := range callerCount {
		callers.Go(func() {
			for id := recordCount + caller; ; id += callerCount {
				if _, err := provider.Provide(fleettest.NewContents(id, 1), fleettest.Timeout); err != nil {
					return
				}
			}
		})
	}

	time.Sleep(time.Until(firstExpiry))
	for _, content := range contents {
		_, err := fleettest.CheckLookup(reader, content, provider)
		fleettest.RequireNoError(t, err)
	}
}
