package simulation_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
)

// restartAtPort restarts provider, whose records then have another address.
func restartAtPort(provider *simulation.Node, port uint16) {
	provider.Crash()
	provider.Endpoint.Address = netip.AddrPortFrom(provider.Endpoint.Address.Addr(), port)
	provider.Start()
}

// takeBackup returns a copy of the disk after the provider has saved its state.
func (n *network) takeBackup(provider *simulation.Node) simulation.Disk {
	n.Run(3 * n.Config.ProbeInterval)
	return provider.Disk.Clone()
}

func (n *network) waitForNewOnly() {
	n.t.Helper()
	n.waitForPhase("new-only")
	n.waitForPolicy("no v1 writes", func(p *policy.Policy) bool { return !p.Required.Contains(oldVersion) })
}

func TestNewIDHasTheNewAddressAfterALoweredLifetime(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	contents, address := n.store(n.oldClient, 1), n.newClient.GetProviderAddress()
	n.configure(newChange(t, "record_lifetime=24h"))
	n.setAddress(n.oldClient, address)
	contents = append(contents, n.store(n.oldClient, 1)...)
	n.Run(5 * time.Second)
	n.expectAddress(append(contents, n.store(n.oldClient, 1)...), address)
}

func TestNewAddressWinsAfterAClockStepWithinTheTolerance(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime, func(p *config.Parameters) { p.ClockTolerance = 5 * time.Minute })
	n.oldClient.Host.SetClockOffset(2 * time.Minute)
	contents := n.store(n.oldClient, 5)
	restartAtPort(n.oldClient, 1)
	n.Run(5 * time.Second)
	n.expectAddress(contents, n.oldClient.GetProviderAddress())
}

func TestRestoredCatalogReplacesLongerLeasesThatItDoesNotKnow(t *testing.T) {
	for _, phase := range []string{"serve-both", "new-only"} {
		t.Run(phase, func(t *testing.T) {
			n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
			if phase == "new-only" {
				n.waitForNewOnly()
			}
			contents := n.store(n.oldClient, 20)
			backup := n.takeBackup(n.oldClient)
			n.renew(n.oldClient)
			n.configure(newChange(t, "record_lifetime=24h"))
			n.oldClient.Crash()
			n.oldClient.Disk = backup
			restartAtPort(n.oldClient, 1)
			n.Run(8 * time.Second)
			n.expectAddress(contents, n.oldClient.GetProviderAddress())
		})
	}
}

// failBack moves provider to another address, and restores it at the first one.
func (n *network) failBack(provider *simulation.Node) [][]byte {
	contents, port := n.store(provider, 20), provider.Endpoint.Address.Port()
	backup := n.takeBackup(provider)
	restartAtPort(provider, 1)
	n.Run(5 * time.Second)
	n.expectAddress(contents, provider.GetProviderAddress())
	provider.Crash()
	provider.Disk = backup
	restartAtPort(provider, port)
	n.Run(8 * time.Second)
	return contents
}

func TestRestoredCatalogReplacesTheAddressOfALaterRun(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.expectAddress(n.failBack(n.oldClient), n.oldClient.GetProviderAddress())
	n.waitForNewOnly()
	provider := n.AddPeer(config.RoleClient, newVersion)
	n.expectAddress(n.failBack(provider), provider.GetProviderAddress())
}

func TestRestartBeforeTheCatalogCheckReplacesTheAddressOfALaterRun(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	provider := n.oldClient
	contents, port := n.store(provider, 20), provider.Endpoint.Address.Port()
	backup := n.takeBackup(provider)
	restartAtPort(provider, 1)
	n.Run(5 * time.Second)
	lostAddress := provider.GetProviderAddress()
	provider.Crash()
	provider.Disk = backup
	restartAtPort(provider, port)
	n.store(provider, 1) // saves counters above those of the lost run
	provider.Crash()
	provider.Start()
	n.expectAddress(contents[:1], lostAddress)
	n.Run(8 * time.Second)
	n.expectAddress(contents, provider.GetProviderAddress())
}

func TestRestoredCatalogReusesNoSerialAfterAFastClock(t *testing.T) {
	n := newNetwork(t, 8, 0, useShortLifetime)
	provider := n.oldClient
	// A start with a fast clock leaves the serials ahead of the right one.
	provider.Crash()
	provider.StartWithClockOffset(8 * time.Hour)
	provider.Host.SetClockOffset(0)
	kept := n.store(provider, 10)
	backup := n.takeBackup(provider)
	provider.Crash()
	provider.Start()
	withdrawn := n.store(provider, 10)
	n.withdraw(provider, withdrawn)
	provider.Crash()
	provider.Disk = backup
	provider.Start()
	kept = append(kept, n.store(provider, 10)...)
	n.Run(2 * n.Config.RecordLifetime)
	n.expectFound(kept, provider, n.newClient)
	for _, content := range withdrawn {
		n.expectOutcome(n.newClient, content, lookup.NotFound)
	}
}

func TestOldProviderAnnouncesSavedConversionsUnderANewPeerID(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.waitForNewOnly()
	contents := n.store(n.oldClient, 50)
	n.renew(n.oldClient) // saves the conversions
	backup := n.takeBackup(n.oldClient)
	n.oldClient.Crash()
	provider := n.AddPeerWithKey(config.RoleClient, oldVersion, virtual.NewKey(1))
	provider.Crash()
	provider.Disk.Catalog = backup.Catalog
	n.deleteEverywhere(newVersion, contents...)
	provider.Start()
	n.waitUntilReady()
	n.renew(provider)
	n.expectFound(contents, provider, n.newClient)
}
