package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/simulation"
)

// slowTransferRate makes the ids of startLongTransfer take over 100 s.
const slowTransferRate = 20_000

func (n *network) startLongTransfer() {
	n.oldClient.Peer.GetProvider().Provide(n.newContents(3000), 0, func([]announce.Result, error) {})
	n.Run(time.Second)
}

func TestRestartDuringALongTransferDelaysNoRenewal(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	early := n.storeAtRate(slowTransferRate, 5)
	n.startLongTransfer()
	n.oldClient.Crash()
	n.Run(n.Config.ReannounceInterval)
	n.oldClient.Start()
	n.expectFindableFor(2*n.Config.RecordLifetime, early)
}

func TestFailedRenewalDoesNotWaitForALongTransfer(t *testing.T) {
	n := newNetwork(t, 8, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 120*time.Second, 70*time.Second })
	early := n.storeAtRate(slowTransferRate, 5)
	firstExpiry := n.getStoredExpiry(oldVersion, early[0])
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.getStoredExpiry(oldVersion, early[0]).After(firstExpiry) }) {
		t.Fatal("the records were not renewed")
	}
	// The renewal fails during the retry of the new ids, which is still under way when the link returns.
	n.Run(66 * time.Second)
	n.Partition([]*simulation.Node{n.oldClient})
	n.startLongTransfer()
	n.Run(27 * time.Second)
	n.Heal()
	n.expectFindableFor(n.Config.ReannounceInterval, early)
}

func TestAddressChangeDoesNotWaitForALongTransfer(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	early, address := n.storeAtRate(slowTransferRate, 5), n.newClient.GetProviderAddress()
	n.startLongTransfer()
	n.oldClient.Crash()
	n.oldClient.Start()
	n.Run(5 * time.Second)
	n.oldClient.Peer.GetProvider().SetAddresses([][]byte{address}, func() {})
	n.Run(5 * time.Second)
	n.expectAddress(early, address)
}
