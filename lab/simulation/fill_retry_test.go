package simulation_test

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
)

// restartAfterFailedPage cuts provider off until a renewal has failed. It provides added meanwhile.
func (n *network) restartAfterFailedPage(provider *simulation.Node, added [][]byte) {
	n.t.Helper()
	n.Partition([]*simulation.Node{provider})
	provider.Peer.Provide(added, 0, func([]announce.Result, error) {})
	if !n.WaitUntil(3*time.Minute, func() bool { return provider.Peer.GetStatus().Provider.UnconfirmedCount > len(added) }) {
		n.t.Fatal("no page has failed")
	}
	n.restartAtRate(provider, provider.MaxAnnounceRate)
	n.Heal()
}

// dropConversions lasts until acceptWrites.
func (n *network) dropConversions() {
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConversion := request.(*wire.Convert)
		return isConversion
	})
}

func TestRestartAfterAFailedPageKeepsTheFillOfV1Paced(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(10*time.Minute, 270*time.Second))
	contents, added := n.startFillAtRate(n.oldClient, oldVersion, 0), n.newContents(100)
	n.restartAfterFailedPage(n.oldClient, added)
	n.Run(10 * time.Second)
	if unfilledCount, missingCount := n.countLapsed(oldVersion, contents), n.countLapsed(oldVersion, added); unfilledCount < len(contents)/2 || missingCount > 0 {
		t.Errorf("v1 lacks %d of %d stored ids and %d added ones after the restart, expected at least half and 0", unfilledCount, len(contents), missingCount)
	}
	n.expectFound(contents[:20], n.oldClient)
	n.Run(n.Config.ReannounceInterval)
	if missingCount := n.countLapsed(oldVersion, contents); missingCount > 0 {
		t.Errorf("v1 lacks %d ids at the end of the fill", missingCount)
	}
}

// With 8 servers, the whole catalog is one cell.
func TestRetryResendsOnlyTheDifferingRangesOfACell(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useLifetime(10*time.Minute, 270*time.Second))
	contents := n.startFillAtRate(n.oldClient, oldVersion, 0)
	n.Run(n.Config.ReannounceInterval * 3 / 4)
	n.restartAfterFailedPage(n.oldClient, nil)
	entryCount := 0
	interceptRequests(n.getServers()[:1], func(caller host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if store, isStore := request.(*wire.Store); isStore && caller.ID == n.oldClient.Key.ID() {
			entryCount += len(store.Batch.Entries)
		}
		return false
	})
	n.Run(10 * time.Second)
	if status := n.oldClient.Peer.GetStatus().Provider; entryCount == 0 || entryCount > len(contents)/2 || status.UnconfirmedCount > 0 {
		t.Errorf("a server got %d entries, expected 1 to %d; the status is %+v", entryCount, len(contents)/2, status)
	}
	n.Run(n.Config.ReannounceInterval / 3)
	if missingCount := n.countLapsed(oldVersion, contents); missingCount > 0 {
		t.Errorf("v1 lacks %d ids at the end of the fill", missingCount)
	}
}

func TestFailingConversionStallsNoRetainedRotation(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(time.Minute, 27*time.Second))
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	converted := n.store(n.oldClient, 20)
	n.storeWithoutSavedConversion()
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isConversion := request.(*wire.Convert)
		_, isStore := request.(*wire.Store)
		return isConversion || isStore
	})
	n.resumeOldWritesInServeBoth()
	n.waitForRequired(n.oldClient, oldVersion)
	for range 24 {
		n.Run(5 * time.Second)
		if lapsedCount := n.countLapsed(newVersion, converted); lapsedCount > 0 {
			t.Fatalf("%d converted ids have lapsed in v2 at %v", lapsedCount, n.Elapsed())
		}
	}
	n.dropConversions()
	n.Run(3 * n.Config.RecordLifetime)
	if unfilledCount, lapsedCount := n.countLapsed(oldVersion, converted), n.countLapsed(newVersion, converted); unfilledCount > 0 || lapsedCount != len(converted) {
		t.Errorf("v1 lacks %d ids and v2 lacks %d, expected 0 and %d", unfilledCount, lapsedCount, len(converted))
	}
}

// A page sends the records below a transfer's first serial, and only leases for the others. Its
// Stores are held back here, so that the transfer and any deferred sweep end before the page.
func TestDeferredSweepCoversTheRunningPageOfAFill(t *testing.T) {
	n := newNetwork(t, 8, 8, useLifetime(10*time.Minute, 270*time.Second), func(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.99 })
	provider := n.oldClient
	early, late := n.store(provider, 600), n.newContents(1100)
	serials, err := provider.Disk.Catalog.Get(early[len(early)-1:])
	if err != nil {
		t.Fatal(err)
	}
	n.waitForPhase("prefer-new")
	n.Run(n.Config.ReannounceInterval / 2)
	dropsEarly, dropsLate := false, true
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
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
	// The fill has passed one range of positions, which may wrap around.
	scheme, boundaryCount := simulation.GetScheme(newVersion), 0
	slices.SortFunc(late, func(a, b []byte) int { return scheme.Locate(a).Compare(scheme.Locate(b)) })
	isStored := func(index int) bool { return len(n.GetHolders(newVersion, late[index%len(late)])) > 0 }
	for index := range late {
		if isStored(index) != isStored(index+1) {
			boundaryCount++
		}
	}
	if boundaryCount != 2 {
		t.Errorf("v2 lacks %d ranges of positions, expected 1; the status is %+v", boundaryCount/2, provider.Peer.GetStatus().Provider)
	}
}
