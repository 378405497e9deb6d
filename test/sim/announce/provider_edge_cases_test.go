package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestCatalogCheckIgnoresServersThatReportNoLeases(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	content := n.NewContents(1)[0]
	n.ContentCount-- // failBack stores it too
	for _, server := range n.GetReplicas(simtest.OldVersion, content)[:6] {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isExtend := message.(*wire.ExtendReply); isExtend {
					reply.StoredLeases = nil // as in an earlier release
				}
				send(message)
			})
		}))
	}
	n.ExpectAddress(failBack(n, n.OldClient), n.OldClient.GetProviderAddress())
}

func TestEmptyCatalogReplacesTheAddressOfALostRun(t *testing.T) {
	for _, cause := range []string{"fast clock", "lowered lifetime"} {
		t.Run(cause, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime, func(p *config.Parameters) { p.ClockTolerance = 5 * time.Minute })
			if cause == "fast clock" {
				n.OldClient.Host.SetClockOffset(2 * time.Minute)
			}
			contents := n.Store(n.OldClient, 5)
			if cause == "lowered lifetime" {
				n.MustConfigure(simtest.NewChange(t, "record_lifetime=24h"))
			}
			n.OldClient.Crash()
			n.OldClient.WipeDisk()
			restartAtPort(n.OldClient, 1)
			n.WaitUntilReady()
			if _, err := n.OldClient.Provide(contents...); err != nil {
				t.Fatal(err)
			}
			n.Run(8 * time.Second)
			n.ExpectAddress(contents, n.OldClient.GetProviderAddress())
		})
	}
}

// storeInFullKey returns an id of the old client that is stored under an earlier serial.
func storeInFullKey(n *simtest.Network, rate int) [][]byte {
	for _, server := range n.GetServers() {
		server.Crash()
		for version := range server.Disk.Stores {
			server.Disk.Stores[version] = memory.NewRecords(store.Quota{MaxEntriesPerKey: 1})
		}
		server.Start()
		n.WaitUntilReady()
	}
	contents := n.StoreAtRate(rate, 1)
	n.WithdrawAtExpiry(n.OldClient, contents)
	if results, err := n.OldClient.Provide(contents...); err != nil || !results[0].IsStored {
		n.T.Fatalf("the announce returned %+v and error %v, expected STORED", results, err)
	}
	return contents
}

func TestFullKeyGetsANewAddressDuringALongTransfer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "restarted"}[restarts], func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
			contents, address := storeInFullKey(n, slowTransferRate), n.NewClient.GetProviderAddress()
			if startLongTransfer(n); restarts {
				n.OldClient.Crash()
				n.OldClient.Start()
			} else {
				n.OldClient.Peer.GetProvider().SetAddresses([][]byte{n.GetServers()[0].GetProviderAddress()}, func() {})
			}
			n.Run(5 * time.Second)
			n.OldClient.Peer.GetProvider().SetAddresses([][]byte{address}, func() {})
			n.Run(5 * time.Second)
			n.ExpectAddress(contents, address)
		})
	}
}

func TestWithdrawnRecordOfAFullKeyGetsItsFinalLease(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.WaitForPhase("prefer-new")
	contents := storeInFullKey(n, 0)
	n.Run(time.Minute)
	later := n.Store(n.OldClient, 1)[0]
	n.WithdrawAtExpiry(n.OldClient, contents)
	n.Run(5 * time.Second)
	for version := simtest.OldVersion; version <= simtest.NewVersion; version++ {
		if expiry, expected := n.GetStoredExpiry(version, contents[0]), n.GetStoredExpiry(version, later); expiry.Before(expected) {
			t.Errorf("the record lasts until %v in v%d, expected the provider's highest expiry %v", expiry, version, expected)
		}
	}
}

func TestShortStreamDoesNotEndThePacingOfConversions(t *testing.T) {
	const idCount = 4000
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.Store(n.OldClient, idCount)
	convertedCount := 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if conversion, isConversion := request.(*wire.Convert); isConversion {
			convertedCount += len(conversion.Entries)
		}
		return false
	})
	n.WaitForPhase("prefer-new")
	n.Run(10 * time.Second)
	progress := n.ProvideInBulk(n.OldClient, n.NewContents(1))
	if n.Run(10 * time.Second); progress.StoredCount != 1 || convertedCount > idCount/2 {
		t.Errorf("%d ids were stored and bridges converted %d, expected 1 and at most %d", progress.StoredCount, convertedCount, idCount/2)
	}
}

func TestFullKeyIsRenewedOnTheSurvivorsOfAnOutage(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "restarted"}[restarts], func(t *testing.T) {
			// A minority of the replicas renews records only for the write grace.
			n := simtest.NewNetwork(t, 10, 0, simtest.UseLifetime(2*time.Minute, 55*time.Second), func(p *config.Parameters) { p.WriteGrace = 5 * p.RecordLifetime })
			contents := storeInFullKey(n, 0)
			n.Run(2 * n.Config.MembershipLease)
			simtest.Crash(n.GetServers()[4:]...)
			if simtest.Crash(n.Coordinators...); restarts {
				n.OldClient.Crash()
				n.OldClient.Start()
			}
			n.ExpectFindableFor(3*n.Config.RecordLifetime, contents)
			n.WithdrawAtExpiry(n.OldClient, contents)
			if n.Run(n.Config.RecordLifetime + time.Second); n.GetFindableExpiry(contents[0]).After(n.Now()) {
				t.Error("the record outlasts its withdrawal by more than the lifetime")
			}
		})
	}
}
