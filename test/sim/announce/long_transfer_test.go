package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// slowTransferRate makes the ids of startLongTransfer take over 100 s.
const slowTransferRate = 20_000

func startLongTransfer(n *simtest.Network) {
	n.OldClient.Peer.GetProvider().Provide(n.NewContents(3000), 0, func([]announce.Result, error) {})
	n.Run(time.Second)
}

func TestRestartDuringALongTransferDelaysNoRenewal(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	early := n.StoreAtRate(slowTransferRate, 5)
	startLongTransfer(n)
	n.OldClient.Crash()
	n.Run(n.Config.ReannounceInterval)
	n.OldClient.Start()
	n.ExpectFindableFor(2*n.Config.RecordLifetime, early)
}

func TestFailedRenewalDoesNotWaitForALongTransfer(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 120*time.Second, 70*time.Second })
	early := n.StoreAtRate(slowTransferRate, 5)
	firstExpiry := n.GetStoredExpiry(simtest.OldVersion, early[0])
	if !n.WaitUntil(n.Config.RecordLifetime, func() bool { return n.GetStoredExpiry(simtest.OldVersion, early[0]).After(firstExpiry) }) {
		t.Fatal("the records were not renewed")
	}
	// The renewal fails during the retry of the new ids, which is still under way when the link returns.
	n.Run(66 * time.Second)
	n.Partition([]*simulation.Node{n.OldClient})
	startLongTransfer(n)
	n.Run(27 * time.Second)
	n.Heal()
	n.ExpectFindableFor(n.Config.ReannounceInterval, early)
}

func TestAddressChangeDoesNotWaitForALongTransfer(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	early, address := n.StoreAtRate(slowTransferRate, 5), n.NewClient.GetProviderAddress()
	startLongTransfer(n)
	n.OldClient.Crash()
	n.OldClient.Start()
	n.Run(5 * time.Second)
	n.OldClient.Peer.GetProvider().SetAddresses([][]byte{address}, func() {})
	n.Run(5 * time.Second)
	n.ExpectAddress(early, address)
}
