package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestPageTransferDelaysNoRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	early := n.Store(n.OldClient, 3000)
	n.Run(3 * time.Second)   // or the restart would retry these ids, which defers them
	n.StoreAtRate(20_000, 1) // resending the catalog takes over two lifetimes
	n.Run(n.Config.ReannounceInterval)
	traffic := n.ObserveWrites(n.OldClient)
	n.WaitUntil(n.Config.ReannounceInterval, func() bool { return traffic.ExtendCount > 0 })
	n.Run(n.Config.ReannounceInterval - 2*time.Second)
	// The next page has these ids before any holder does.
	n.OldClient.Peer.Provide(n.NewContents(1000), 0, func([]announce.Result, error) {})
	n.ExpectFindableFor(3*n.Config.RecordLifetime, early[:20])
	isConfirmed := func() bool {
		status := n.OldClient.Peer.GetStatus().Provider
		return status.UnconfirmedCount == 0 && !status.IsAtRisk
	}
	if !n.WaitUntil(10*n.Config.RecordLifetime, isConfirmed) {
		t.Errorf("the status after the transfer is %+v, expected no unconfirmed id and no risk", n.OldClient.Peer.GetStatus().Provider)
	}
}

func TestFullKeyCausesNoResendOfOtherRecords(t *testing.T) {
	const idCount = 200
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	contents := append(storeInFullKey(n, 0), n.Store(n.OldClient, idCount)...)
	traffic := n.ObserveWrites(n.OldClient)
	n.ExpectFindableFor(2*n.Config.RecordLifetime, contents[:20])
	if traffic.EntryCount >= idCount {
		t.Errorf("the renewals sent %d entries, expected fewer than the catalog's %d", traffic.EntryCount, idCount)
	}
}

func TestLeasesOfAFragmentedCatalogWaitBehindNoStore(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	var kept, withdrawn [][]byte
	for pair := range slices.Chunk(n.Store(n.OldClient, 6000), 2) {
		kept, withdrawn = append(kept, pair[0]), append(withdrawn, pair[1])
	}
	n.WithdrawAtExpiry(n.OldClient, withdrawn)
	n.Run(3 * time.Second)
	n.StoreAtRate(100_000, 1)
	for range 16 {
		n.OldClient.Peer.Provide(n.NewContents(1100), time.Hour, func([]announce.Result, error) {})
	}
	n.ExpectFindableFor(2*n.Config.RecordLifetime, kept[:20])
}
