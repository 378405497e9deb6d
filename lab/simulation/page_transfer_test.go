package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
)

func TestPageTransferDelaysNoRenewal(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	early := n.store(n.oldClient, 3000)
	n.Run(3 * time.Second)   // or the restart would retry these ids, which defers them
	n.storeAtRate(20_000, 1) // resending the catalog takes over two lifetimes
	n.Run(n.Config.ReannounceInterval)
	traffic := n.observeWrites(n.oldClient)
	n.WaitUntil(n.Config.ReannounceInterval, func() bool { return traffic.extendCount > 0 })
	n.Run(n.Config.ReannounceInterval - 2*time.Second)
	// The next page has these ids before any holder does.
	n.oldClient.Peer.Provide(n.newContents(1000), 0, func([]announce.Result, error) {})
	n.expectFindableFor(3*n.Config.RecordLifetime, early[:20])
	isConfirmed := func() bool {
		status := n.oldClient.Peer.GetStatus().Provider
		return status.UnconfirmedCount == 0 && !status.IsAtRisk
	}
	if !n.WaitUntil(10*n.Config.RecordLifetime, isConfirmed) {
		t.Errorf("the status after the transfer is %+v, expected no unconfirmed id and no risk", n.oldClient.Peer.GetStatus().Provider)
	}
}

func TestFullKeyCausesNoResendOfOtherRecords(t *testing.T) {
	const idCount = 200
	n := newNetwork(t, 8, 0, useShortLifetime)
	contents := append(n.storeInFullKey(0), n.store(n.oldClient, idCount)...)
	traffic := n.observeWrites(n.oldClient)
	n.expectFindableFor(2*n.Config.RecordLifetime, contents[:20])
	if traffic.entryCount >= idCount {
		t.Errorf("the renewals sent %d entries, expected fewer than the catalog's %d", traffic.entryCount, idCount)
	}
}

func TestLeasesOfAFragmentedCatalogWaitBehindNoStore(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	var kept, withdrawn [][]byte
	for pair := range slices.Chunk(n.store(n.oldClient, 6000), 2) {
		kept, withdrawn = append(kept, pair[0]), append(withdrawn, pair[1])
	}
	n.withdraw(n.oldClient, withdrawn)
	n.Run(3 * time.Second)
	n.storeAtRate(100_000, 1)
	for range 16 {
		n.oldClient.Peer.Provide(n.newContents(1100), time.Hour, func([]announce.Result, error) {})
	}
	n.expectFindableFor(2*n.Config.RecordLifetime, kept[:20])
}
