package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// announceInTurns has providerCount providers start callCount calls of 30 ids, 10 ms apart. It returns
// one server's writes and syncs, and the longest time for which it has held a write.
func announceInTurns(t *testing.T, providerCount, callCount int) (writeCount, syncCount int, maxHoldTime time.Duration) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	var providers []*simulation.Node
	for range providerCount {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.OldVersion))
	}
	n.WaitUntilReady()
	server := n.GetServers()[0]
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		arrivalTime := n.Elapsed()
		server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
			switch reply.(type) {
			case *wire.StoreReply, *wire.IntentReply:
				writeCount, maxHoldTime = writeCount+1, max(maxHoldTime, n.Elapsed()-arrivalTime)
			}
			send(reply)
		})
	}))
	records, storedCount := server.Disk.Stores[simtest.OldVersion], 0
	previousCount := records.GetCommitCount()
	for i := range callCount {
		providers[i%providerCount].Peer.Provide(n.NewContents(30), 0, func(results []announce.Result, err error) {
			if err == nil && !slices.ContainsFunc(results, func(result announce.Result) bool { return !result.IsStored }) {
				storedCount++
			}
		})
		n.Run(10 * time.Millisecond)
	}
	if !n.RunUntil(time.Minute, func() bool { return storedCount == callCount && records.GetCount() == 30*callCount }) {
		t.Fatalf("%d of %d calls are stored, and the server has %d entries", storedCount, callCount, records.GetCount())
	}
	return writeCount, int(records.GetCommitCount() - previousCount), maxHoldTime
}

func TestWritesOfManyProvidersShareSyncs(t *testing.T) {
	writeCount, syncCount, maxHoldTime := announceInTurns(t, 100, 100)
	if syncCount > writeCount/3 || maxHoldTime > wire.MaxGroupDelay*5/4 {
		t.Errorf("%d writes took %d syncs and up to %v, expected at most a third as many and about %v", writeCount, syncCount, maxHoldTime, wire.MaxGroupDelay)
	}
}

func TestWritesOfFewProvidersWaitForNoOthers(t *testing.T) {
	if _, _, maxHoldTime := announceInTurns(t, 8, 100); maxHoldTime > wire.MaxGroupDelay/5 {
		t.Errorf("a write took %v, expected only the time of its sync", maxHoldTime)
	}
}
