package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func addProviders(n *simtest.Network, count int) (providers []*simulation.Node) {
	for range count {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.OldVersion))
	}
	n.WaitUntilReady()
	return providers
}

// announceInTurns has providerCount providers start callCount calls of 30 ids, 10 ms apart. It returns
// one server's writes and syncs, and the longest time for which it has held a write.
func announceInTurns(t *testing.T, providerCount, callCount int) (writeCount, syncCount int, maxHoldTime time.Duration) {
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	providers := addProviders(n, providerCount)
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

func TestForgedLeaseFailsOnlyItsOwnWriteOfAGroup(t *testing.T) {
	const providerCount, idCount = 60, 30
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionTimers)
	providers, server := addProviders(n, providerCount), n.GetServers()[0]
	forger, otherCount := providers[providerCount-10].Key.ID(), 0
	var forgerReply wire.Message
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		if store, isStore := request.(*wire.Store); isStore && caller.ID == forger {
			forged, lease := *store, *store.Batch.Leases[0]
			lease.Signature[0] ^= 1
			forged.Batch.Leases = []*record.Lease{&lease}
			request = &forged
		}
		server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
			if _, isStore := request.(*wire.Store); isStore && caller.ID == forger {
				forgerReply = reply
			} else if _, isStored := reply.(*wire.StoreReply); isStored {
				otherCount++
			}
			send(reply)
		})
	}))
	for _, provider := range providers {
		provider.Peer.Provide(n.NewContents(idCount), 0, func([]announce.Result, error) {})
		n.Run(5 * time.Millisecond)
	}
	if !n.RunUntil(5*time.Second, func() bool { return forgerReply != nil && otherCount >= providerCount-1 }) {
		t.Fatalf("the server has stored %d other requests, expected %d", otherCount, providerCount-1)
	}
	failure, _ := forgerReply.(*wire.Failure)
	if count := server.Disk.Stores[simtest.OldVersion].GetCount(); failure == nil || failure.Reason != wire.FailureInvalid || count != (providerCount-1)*idCount {
		t.Errorf("the forged request got %+v and the server has %d entries, expected a refusal and only those of the others", forgerReply, count)
	}
}
