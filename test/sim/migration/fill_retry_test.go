package migration_test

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

// restartAfterFailedPage cuts provider off until a renewal has failed. It provides added meanwhile.
func restartAfterFailedPage(n *simtest.Network, provider *simulation.Node, added [][]byte) {
	n.T.Helper()
	n.Partition([]*simulation.Node{provider})
	provider.Peer.Provide(added, 0, func([]announce.Result, error) {})
	if !n.WaitUntil(3*time.Minute, func() bool { return provider.Peer.GetStatus().Provider.UnconfirmedCount > len(added) }) {
		n.T.Fatal("no page has failed")
	}
	restartAtRate(n, provider, provider.MaxAnnounceRate)
	n.Heal()
}

// dropConversions lasts until AcceptWrites.
func dropConversions(n *simtest.Network) {
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConversion := request.(*wire.Convert)
		return isConversion
	})
}

func TestRestartAfterAFailedPageKeepsTheFillOfV1Paced(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
	contents, added := startFillAtRate(n, n.OldClient, simtest.OldVersion, 0), n.NewContents(100)
	restartAfterFailedPage(n, n.OldClient, added)
	n.Run(10 * time.Second)
	if unfilledCount, missingCount := n.CountLapsed(simtest.OldVersion, contents), n.CountLapsed(simtest.OldVersion, added); unfilledCount < len(contents)/2 || missingCount > 0 {
		t.Errorf("v1 lacks %d of %d stored ids and %d added ones after the restart, expected at least half and 0", unfilledCount, len(contents), missingCount)
	}
	n.ExpectFound(contents[:20], n.OldClient)
	n.Run(n.Config.ReannounceInterval)
	if missingCount := n.CountLapsed(simtest.OldVersion, contents); missingCount > 0 {
		t.Errorf("v1 lacks %d ids at the end of the fill", missingCount)
	}
}

// With 8 servers, the whole catalog is one cell.
func TestRetryResendsOnlyTheDifferingRangesOfACell(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseLifetime(10*time.Minute, 270*time.Second))
	contents := startFillAtRate(n, n.OldClient, simtest.OldVersion, 0)
	n.Run(n.Config.ReannounceInterval * 3 / 4)
	restartAfterFailedPage(n, n.OldClient, nil)
	entryCount := 0
	simtest.InterceptRequests(n.GetServers()[:1], func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if store, isStore := request.(*wire.Store); isStore && caller.ID == n.OldClient.Key.ID() {
			entryCount += len(store.Batch.Entries)
		}
		return false
	})
	n.Run(10 * time.Second)
	if status := n.OldClient.Peer.GetStatus().Provider; entryCount == 0 || entryCount > len(contents)/2 || status.UnconfirmedCount > 0 {
		t.Errorf("a server got %d entries, expected 1 to %d; the status is %+v", entryCount, len(contents)/2, status)
	}
	n.Run(n.Config.ReannounceInterval / 3)
	if missingCount := n.CountLapsed(simtest.OldVersion, contents); missingCount > 0 {
		t.Errorf("v1 lacks %d ids at the end of the fill", missingCount)
	}
}

func TestFailingConversionStallsNoRetainedRotation(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(time.Minute, 27*time.Second))
	n.MoveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	converted := n.Store(n.OldClient, 20)
	n.StoreWithoutSavedConversion()
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConversion := request.(*wire.Convert)
		_, isStore := request.(*wire.Store)
		return isConversion || isStore
	})
	resumeOldWritesInServeBoth(n)
	waitForRequired(n, n.OldClient, simtest.OldVersion)
	for range 24 {
		n.Run(5 * time.Second)
		if lapsedCount := n.CountLapsed(simtest.NewVersion, converted); lapsedCount > 0 {
			t.Fatalf("%d converted ids have lapsed in v2 at %v", lapsedCount, n.Elapsed())
		}
	}
	dropConversions(n)
	n.Run(3 * n.Config.RecordLifetime)
	if unfilledCount, lapsedCount := n.CountLapsed(simtest.OldVersion, converted), n.CountLapsed(simtest.NewVersion, converted); unfilledCount > 0 || lapsedCount != len(converted) {
		t.Errorf("v1 lacks %d ids and v2 lacks %d, expected 0 and %d", unfilledCount, lapsedCount, len(converted))
	}
}

// A page sends the records below a transfer's first serial, and only leases for the others. Its
// Stores are held back here, so that the transfer and any deferred sweep end before the page.
func TestDeferredSweepCoversTheRunningPageOfAFill(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(10*time.Minute, 270*time.Second), func(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.99 })
	provider := n.OldClient
	early, late := n.Store(provider, 600), n.NewContents(1100)
	serials, err := provider.Disk.Catalog.Get(early[len(early)-1:])
	if err != nil {
		t.Fatal(err)
	}
	n.WaitForPhase("prefer-new")
	// Pages are up to 28 s apart, and one must defer the late ids before the crash.
	n.Run(n.Config.ReannounceInterval/2 - 25*time.Second)
	traffic := n.ObserveWrites(provider)
	if !n.WaitUntil(time.Minute, func() bool { return traffic.EntryCount > 0 }) {
		t.Fatal("the fill has sent no page")
	}
	n.Run(15 * time.Second)
	dropsEarly, dropsLate := false, true
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		store, isStore := request.(*wire.Store)
		return isStore && slices.ContainsFunc(store.Batch.Entries, func(entry record.Entry) bool {
			return dropsEarly && entry.Claim.Serial <= serials[0] || dropsLate && entry.Claim.Serial > serials[0]
		})
	})
	provider.Peer.Provide(late, 0, func([]announce.Result, error) {})
	n.Run(25 * time.Second)
	provider.Crash()
	n.Run(30 * time.Second) // a page becomes due
	dropsEarly, dropsLate = true, false
	provider.Start()
	n.Run(14 * time.Second)
	dropsEarly = false
	n.Run(30 * time.Second)
	if count := n.CountLapsed(simtest.NewVersion, late); count > 0 {
		t.Errorf("v2 lacks %d ids of the transfer, expected 0; the status is %+v", count, provider.Peer.GetStatus().Provider)
	}
}
