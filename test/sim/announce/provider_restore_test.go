package announce_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// restartAtPort restarts provider, whose records then have another address.
func restartAtPort(provider *simulation.Node, port uint16) {
	provider.Crash()
	provider.Endpoint.Address = netip.AddrPortFrom(provider.Endpoint.Address.Addr(), port)
	provider.Start()
}

// takeBackup returns a copy of the disk after the provider has saved its state.
func takeBackup(n *simtest.Network, provider *simulation.Node) simulation.Disk {
	n.Run(3 * n.Config.ProbeInterval)
	return provider.Disk.Clone()
}

func TestNewIDHasTheNewAddressAfterALoweredLifetime(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents, address := n.Store(n.OldClient, 1), n.NewClient.GetProviderAddress()
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=24h"))
	n.SetAddress(n.OldClient, address)
	contents = append(contents, n.Store(n.OldClient, 1)...)
	n.Run(5 * time.Second)
	n.ExpectAddress(append(contents, n.Store(n.OldClient, 1)...), address)
}

func TestNewAddressWinsAfterAClockStepWithinTheTolerance(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime, func(p *config.Parameters) { p.ClockTolerance = 5 * time.Minute })
	n.OldClient.Host.SetClockOffset(2 * time.Minute)
	contents := n.Store(n.OldClient, 5)
	restartAtPort(n.OldClient, 1)
	n.Run(5 * time.Second)
	n.ExpectAddress(contents, n.OldClient.GetProviderAddress())
}

func TestRestoredCatalogReplacesLongerLeasesThatItDoesNotKnow(t *testing.T) {
	for _, phase := range []string{"serve-both", "new-only"} {
		t.Run(phase, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
			if phase == "new-only" {
				n.WaitForNewOnly()
			}
			contents := n.Store(n.OldClient, 20)
			backup := takeBackup(n, n.OldClient)
			n.Renew(n.OldClient)
			n.MustConfigure(simtest.NewChange(t, "record_lifetime=24h"))
			n.OldClient.Crash()
			n.OldClient.Disk = backup
			restartAtPort(n.OldClient, 1)
			n.Run(8 * time.Second)
			n.ExpectAddress(contents, n.OldClient.GetProviderAddress())
		})
	}
}

// failBack moves provider to another address, and restores it at the first one.
func failBack(n *simtest.Network, provider *simulation.Node) [][]byte {
	contents, port := n.Store(provider, 20), provider.Endpoint.Address.Port()
	backup := takeBackup(n, provider)
	restartAtPort(provider, 1)
	n.Run(5 * time.Second)
	n.ExpectAddress(contents, provider.GetProviderAddress())
	provider.Crash()
	provider.Disk = backup
	restartAtPort(provider, port)
	n.Run(8 * time.Second)
	return contents
}

func TestRestoredCatalogReplacesTheAddressOfALaterRun(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.ExpectAddress(failBack(n, n.OldClient), n.OldClient.GetProviderAddress())
	n.WaitForNewOnly()
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.ExpectAddress(failBack(n, provider), provider.GetProviderAddress())
}

func TestRestartBeforeTheCatalogCheckReplacesTheAddressOfALaterRun(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	provider := n.OldClient
	contents, port := n.Store(provider, 20), provider.Endpoint.Address.Port()
	backup := takeBackup(n, provider)
	restartAtPort(provider, 1)
	n.Run(5 * time.Second)
	lostAddress := provider.GetProviderAddress()
	provider.Crash()
	provider.Disk = backup
	restartAtPort(provider, port)
	n.Store(provider, 1) // saves counters above those of the lost run
	provider.Crash()
	provider.Start()
	n.ExpectAddress(contents[:1], lostAddress)
	n.Run(8 * time.Second)
	n.ExpectAddress(contents, provider.GetProviderAddress())
}

func TestRestoredCatalogReusesNoSerialAfterAFastClock(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseShortLifetime)
	provider := n.OldClient
	// A start with a fast clock leaves the serials ahead of the right one.
	provider.Crash()
	provider.StartWithClockOffset(8 * time.Hour)
	provider.Host.SetClockOffset(0)
	kept := n.Store(provider, 10)
	backup := takeBackup(n, provider)
	provider.Crash()
	provider.Start()
	withdrawn := n.Store(provider, 10)
	n.WithdrawAtExpiry(provider, withdrawn)
	provider.Crash()
	provider.Disk = backup
	provider.Start()
	kept = append(kept, n.Store(provider, 10)...)
	n.Run(2 * n.Config.RecordLifetime)
	n.ExpectFound(kept, provider, n.NewClient)
	for _, content := range withdrawn {
		n.ExpectOutcome(n.NewClient, content, lookup.NotFound)
	}
}

func TestOldProviderAnnouncesSavedConversionsUnderANewPeerID(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	n.WaitForNewOnly()
	contents := n.Store(n.OldClient, 50)
	n.Renew(n.OldClient) // saves the conversions
	backup := takeBackup(n, n.OldClient)
	n.OldClient.Crash()
	provider := n.AddPeerWithKey(config.RoleClient, simtest.OldVersion, virtual.NewKey(1))
	provider.Crash()
	provider.Disk.Catalog = backup.Catalog
	deleteEverywhere(n, simtest.NewVersion, contents...)
	provider.Start()
	n.WaitUntilReady()
	n.Renew(provider)
	n.ExpectFound(contents, provider, n.NewClient)
}
