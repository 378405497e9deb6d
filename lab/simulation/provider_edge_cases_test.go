package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestCatalogCheckIgnoresServersThatReportNoLeases(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	content := n.newContents(1)[0]
	n.contentCount-- // failBack stores it too
	for _, server := range n.getReplicas(oldVersion, content)[:6] {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isExtend := message.(*wire.ExtendReply); isExtend {
					reply.StoredLeases = nil // as in an earlier release
				}
				send(message)
			})
		}))
	}
	n.expectAddress(n.failBack(n.oldClient), n.oldClient.GetProviderAddress())
}

func TestEmptyCatalogReplacesTheAddressOfALostRun(t *testing.T) {
	for _, cause := range []string{"fast clock", "lowered lifetime"} {
		t.Run(cause, func(t *testing.T) {
			n := newNetwork(t, 8, 0, useProductionLifetime, func(p *config.Parameters) { p.ClockTolerance = 5 * time.Minute })
			if cause == "fast clock" {
				n.oldClient.Host.SetClockOffset(2 * time.Minute)
			}
			contents := n.store(n.oldClient, 5)
			if cause == "lowered lifetime" {
				n.configure(newChange(t, "record_lifetime=24h"))
			}
			n.oldClient.Crash()
			n.oldClient.WipeDisk()
			restartAtPort(n.oldClient, 1)
			n.waitUntilReady()
			if _, err := n.oldClient.Provide(contents...); err != nil {
				t.Fatal(err)
			}
			n.Run(8 * time.Second)
			n.expectAddress(contents, n.oldClient.GetProviderAddress())
		})
	}
}

// storeInFullKey returns an id of the old client that is stored under an earlier serial.
func (n *network) storeInFullKey(rate int) [][]byte {
	for _, server := range n.getServers() {
		server.Crash()
		for version := range server.Disk.Stores {
			server.Disk.Stores[version] = memory.NewRecords(store.Quota{MaxEntriesPerKey: 1})
		}
		server.Start()
		n.waitUntilReady()
	}
	contents := n.storeAtRate(rate, 1)
	n.withdraw(n.oldClient, contents)
	if results, err := n.oldClient.Provide(contents...); err != nil || !results[0].IsStored {
		n.t.Fatalf("the announce returned %+v and error %v, expected STORED", results, err)
	}
	return contents
}

func TestFullKeyGetsANewAddressDuringALongTransfer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "restarted"}[restarts], func(t *testing.T) {
			n := newNetwork(t, 8, 0, useProductionLifetime)
			contents, address := n.storeInFullKey(slowTransferRate), n.newClient.GetProviderAddress()
			if n.startLongTransfer(); restarts {
				n.oldClient.Crash()
				n.oldClient.Start()
			} else {
				n.oldClient.Peer.GetProvider().SetAddresses([][]byte{n.getServers()[0].GetProviderAddress()}, func() {})
			}
			n.Run(5 * time.Second)
			n.oldClient.Peer.GetProvider().SetAddresses([][]byte{address}, func() {})
			n.Run(5 * time.Second)
			n.expectAddress(contents, address)
		})
	}
}

func TestWithdrawnRecordOfAFullKeyGetsItsFinalLease(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.waitForPhase("prefer-new")
	contents := n.storeInFullKey(0)
	n.Run(time.Minute)
	later := n.store(n.oldClient, 1)[0]
	n.withdraw(n.oldClient, contents)
	n.Run(5 * time.Second)
	for version := oldVersion; version <= newVersion; version++ {
		if expiry, expected := n.getStoredExpiry(version, contents[0]), n.getStoredExpiry(version, later); expiry.Before(expected) {
			t.Errorf("the record lasts until %v in v%d, expected the provider's highest expiry %v", expiry, version, expected)
		}
	}
}

func TestShortStreamDoesNotEndThePacingOfConversions(t *testing.T) {
	const idCount = 4000
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.store(n.oldClient, idCount)
	convertedCount := 0
	interceptRequests(n.getServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if conversion, isConversion := request.(*wire.Convert); isConversion {
			convertedCount += len(conversion.Entries)
		}
		return false
	})
	n.waitForPhase("prefer-new")
	n.Run(10 * time.Second)
	progress := n.provideInBulk(n.oldClient, n.newContents(1))
	if n.Run(10 * time.Second); progress.StoredCount != 1 || convertedCount > idCount/2 {
		t.Errorf("%d ids were stored and bridges converted %d, expected 1 and at most %d", progress.StoredCount, convertedCount, idCount/2)
	}
}

func TestFullKeyIsRenewedOnTheSurvivorsOfAnOutage(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "restarted"}[restarts], func(t *testing.T) {
			// A minority of the replicas renews records only for the write grace.
			n := newNetwork(t, 10, 0, useLifetime(2*time.Minute, 55*time.Second), func(p *config.Parameters) { p.WriteGrace = 5 * p.RecordLifetime })
			contents := n.storeInFullKey(0)
			n.Run(2 * n.Config.MembershipLease)
			crash(n.getServers()[4:]...)
			if crash(n.Coordinators...); restarts {
				n.oldClient.Crash()
				n.oldClient.Start()
			}
			n.expectFindableFor(3*n.Config.RecordLifetime, contents)
			n.withdraw(n.oldClient, contents)
			if n.Run(n.Config.RecordLifetime + time.Second); n.getFindableExpiry(contents[0]).After(n.Now()) {
				t.Error("the record outlasts its withdrawal by more than the lifetime")
			}
		})
	}
}

func TestSavedStateLosesTheExpiredSerialOfAFullKey(t *testing.T) {
	for _, stops := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "stopped"}[stops], func(t *testing.T) {
			n := newNetwork(t, 8, 0, useShortLifetime)
			getState := func() []byte {
				state, err := n.oldClient.Disk.Catalog.LoadState()
				if err != nil {
					t.Fatal(err)
				}
				return state
			}
			n.withdraw(n.oldClient, n.storeInFullKey(0))
			n.Run(n.Config.RecordLifetime / 2) // the rotation ends
			size := len(getState())
			if stops {
				n.oldClient.Crash()
			}
			if n.Run(n.Config.RecordLifetime / 2); stops {
				n.oldClient.Start()
			}
			if n.Run(2 * time.Second); len(getState()) >= size {
				t.Errorf("the state has %d bytes, expected fewer than the %d with the stored serial", len(getState()), size)
			}
		})
	}
}
