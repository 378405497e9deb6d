package announce_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// editExtends applies edit to each Extend that servers get, and editReply to their replies.
func editExtends(servers []*simulation.Node, edit func(*wire.Extend), editReply func(*wire.ExtendReply)) {
	for _, server := range servers {
		simtest.InterceptRequests([]*simulation.Node{server}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
			extend, isExtend := request.(*wire.Extend)
			if isExtend {
				edit(extend)
				server.Peer.HandleRequest(caller, extend, func(message wire.Message) {
					if reply, isReply := message.(*wire.ExtendReply); isReply {
						editReply(reply)
					}
					send(message)
				})
			}
			return isExtend
		})
	}
}

func TestWithdrawalOfAnUnsentClaimHidesTheEarlierOnes(t *testing.T) {
	for _, phase := range []string{"serve-both", "new-only"} {
		for _, version := range []keyspace.Version{simtest.OldVersion, simtest.NewVersion} {
			t.Run(fmt.Sprint(phase, " v", version), func(t *testing.T) {
				n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime, func(p *config.Parameters) {
					if phase == "new-only" {
						simtest.UseLowGates(p)
					}
				})
				if phase == "new-only" {
					n.WaitForNewOnly()
				}
				provider := n.AddPeer(config.RoleClient, version)
				ofLostCatalog := n.Store(provider, 3)
				provider.Crash()
				provider.WipeDisk()
				provider.Start()
				contents := n.Store(provider, 4)
				n.WithdrawAtExpiry(provider, contents)
				withdrawn := slices.Concat(ofLostCatalog, contents[1:])
				n.Partition([]*simulation.Node{provider})
				if _, err := provider.Provide(withdrawn...); err != nil {
					t.Fatal(err)
				}
				n.Withdraw(provider, withdrawn)
				n.Heal()
				if exposures := n.CountExposures(func() { waitUntilWithdrawn(n, provider) }); exposures["*wire.Store"]+exposures["*wire.Extend"] > 0 {
					t.Errorf("the withdrawal has revealed multihashes in %v", exposures)
				}
				expectNoLiveCopy(n, withdrawn)
				n.ExpectFound(contents[:1], provider, n.NewClient)
			})
		}
	}
}

func TestManyLaterClaimsNeitherBlockAWithdrawalNorHideAnEarlierOne(t *testing.T) {
	for _, knowsSearch := range []bool{true, false} {
		t.Run(fmt.Sprint("servers know the search: ", knowsSearch), func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
			provider := n.OldClient
			hidden, listed := n.Store(provider, 40), n.Store(provider, wire.MaxRemainingClaimCount+400)
			n.WithdrawAtExpiry(provider, hidden)
			provideAgain(n, provider, hidden)
			isDropping := true
			simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
				extend, isExtend := request.(*wire.Extend)
				if isExtend && !knowsSearch {
					extend.Search = nil
				}
				return isExtend && isDropping
			})
			n.Withdraw(provider, listed)
			provideAgain(n, provider, listed)
			n.Withdraw(provider, slices.Concat(hidden, n.NewContents(1000))) // so that they share a page
			isDropping = false
			waitUntilWithdrawn(n, provider)
			expectNoLiveCopy(n, hidden)
			if count, expected := countLiveCopies(n, listed), len(listed)*len(n.GetServers()); count != expected {
				t.Errorf("the ids that were provided again have %d live copies, expected %d", count, expected)
			}
		})
	}
}

func TestFaultyReplicaCannotKeepAWithdrawalPending(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents, requestCount := n.Store(provider, 6), 0
	serials, err := provider.Disk.Catalog.Get(contents)
	if err != nil {
		t.Fatal(err)
	}
	editExtends(n.GetServers()[:1], func(*wire.Extend) { requestCount++ }, func(reply *wire.ExtendReply) {
		reply.RemainingClaims, reply.Found = make([]wire.RemainingClaim, wire.MaxRemainingClaimCount), &wire.FoundClaims{IsTruncated: true}
		for index := range reply.RemainingClaims {
			reply.RemainingClaims[index] = wire.RemainingClaim{WithdrawnSerial: serials[0], Serial: uint64(index)}
		}
	})
	withdrawAndWait(n, provider, contents)
	if n.Run(time.Second); requestCount != 2 {
		t.Errorf("the replica got %d requests, expected one in each keyspace", requestCount)
	}
}

func TestWithdrawalHidesAnEarlierClaimThatIsStillBeingSent(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider, contents, isDropping := n.OldClient, n.NewContents(3), true
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isStore := request.(*wire.Store)
		return isStore && isDropping
	})
	provider.Peer.Provide(contents, time.Minute, func([]announce.Result, error) {})
	n.WithdrawAtExpiry(provider, contents)
	provider.Peer.Provide(contents[1:], time.Minute, func([]announce.Result, error) {})
	n.Withdraw(provider, contents[1:])
	n.Run(5 * time.Second)
	isDropping = false
	n.Run(30 * time.Second)
	n.ExpectFound(contents[:1], provider)
	waitUntilWithdrawn(n, provider)
	expectNoLiveCopy(n, contents[1:])
}

// The holders have lost the first claim, so its renewal sends it again.
func TestWithdrawalHidesAnEarlierClaimThatARenewalIsSending(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseMinuteInterval)
	provider, isDropping, storeCount := n.OldClient, true, 0
	contents := n.Store(provider, 3)
	for _, server := range n.GetServers() {
		if err := server.Disk.Stores[simtest.OldVersion].Delete(keyspace.FullSet()); err != nil {
			t.Fatal(err)
		}
	}
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		_, isStore := request.(*wire.Store)
		if isStore {
			storeCount++
		}
		return isStore && isDropping
	})
	if !n.WaitUntil(2*time.Minute, func() bool { return storeCount > 0 }) {
		t.Fatal("no renewal has sent a record")
	}
	n.WithdrawAtExpiry(provider, contents[1:])
	provider.Peer.Provide(contents[1:], time.Minute, func([]announce.Result, error) {})
	n.Withdraw(provider, contents[1:])
	n.Run(2 * time.Second)
	isDropping = false
	n.Run(30 * time.Second)
	n.ExpectFound(contents[:1], provider)
	waitUntilWithdrawn(n, provider)
	expectNoLiveCopy(n, contents[1:])
}

func TestEarlierClaimsAreHiddenWhileTheWithdrawalLacksItsQuorum(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider := n.OldClient
	contents := n.Store(provider, 2)
	n.WithdrawAtExpiry(provider, contents)
	provideAgain(n, provider, contents)
	reached, silent := n.GetServers()[:2], n.GetServers()[2:]
	resumeWrites := dropWrites(provider, silent)
	n.Withdraw(provider, contents)
	n.Run(5 * time.Second)
	for _, server := range reached {
		for _, content := range contents {
			if slices.ContainsFunc(server.GetRecords(simtest.OldVersion, content), func(r record.Record) bool { return !r.Lease.IsWithdrawal }) {
				t.Errorf("%s has a live claim 5 s after the withdrawal has reached it, expected none", server.Name)
			}
		}
	}
	if provider.Peer.GetStatus().Provider.PendingWithdrawalCount == 0 {
		t.Error("no withdrawal is pending without a quorum")
	}
	resumeWrites()
	waitUntilWithdrawn(n, provider)
	n.ExpectAbsent(contents, n.OldClient)
}
