package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestSingleWithdrawalDoesNotWaitForABulkOne(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider := n.OldClient
	var scattered [][]byte
	for pair := range slices.Chunk(n.Store(provider, announce.MaxCallSize), 2) {
		scattered = append(scattered, pair[0])
	}
	single := n.Store(provider, 2)
	provider.MaxAnnounceRate = 100
	restartAs(provider, simtest.OldVersion)
	n.Withdraw(provider, scattered)
	n.Run(2 * time.Second)
	n.Withdraw(provider, single[:1])
	n.Run(2 * time.Second)
	expectNoLiveCopy(n, single[:1])

	stopDropping := dropWrites(provider, n.GetServers())
	n.Withdraw(provider, single[1:])
	restartAs(provider, simtest.OldVersion)
	n.Run(20 * time.Second)
	stopDropping()
	n.Run(30 * time.Second)
	expectNoLiveCopy(n, single)
	if count := countPendingWithdrawals(provider); count != len(scattered) {
		t.Errorf("%d withdrawals are pending, expected the %d of the bulk call", count, len(scattered))
	}
}

func TestWithdrawalOfRefusedIDsEnds(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	provider, contents := n.NewClient, n.NewContents(20)
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
		_, isStore := request.(*wire.Store)
		if isStore {
			send(wire.NewFailure(wire.FailureQuota, "the store is full"))
		}
		return isStore
	})
	if results, err := provider.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("the announce returned %+v and error %v, expected UNCONFIRMED", results, err)
	}
	withdrawAndWait(n, provider, contents)
	traffic := n.ObserveWrites(provider)
	if n.Run(time.Minute); traffic.EntryCount+traffic.ExtendCount > 0 {
		t.Errorf("the provider has sent %d entries and %d Extends since the confirmation, expected 0", traffic.EntryCount, traffic.ExtendCount)
	}
}

func TestWithdrawalOfAnUnsentListUploadsNothing(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	provider, contents := n.NewClient, n.NewContents(5000)
	n.Store(provider, 1)
	traffic := n.ObserveWrites(provider)
	n.AddToBulk(provider.Peer.GetProvider().NewBulk(0, func(announce.Progress) {}), contents)
	if withdrawAndWait(n, provider, contents); traffic.EntryCount > 0 {
		t.Errorf("the withdrawal has sent %d entries, expected 0", traffic.EntryCount)
	}
}

func TestAbandonedWithdrawalsAreBounded(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider, contents := n.OldClient.Peer.GetProvider(), n.NewContents(announce.MaxCallSize)
	stored, finishedCount := n.Store(n.OldClient, 1), 0
	for range 100 {
		abandon := provider.WithdrawWith(provider.Catalog, contents, func(int, error) { finishedCount++ })
		abandon()
	}
	withdrawAndWait(n, n.OldClient, stored)
	expectNoLiveCopy(n, stored)
	// The first call may have begun its edit.
	if expected := announce.MaxWaitingIDCount / announce.MaxCallSize; finishedCount < expected || finishedCount > expected+1 {
		t.Errorf("%d abandoned calls have run, expected %d or one more", finishedCount, expected)
	}
}
