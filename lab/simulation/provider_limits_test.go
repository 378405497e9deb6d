package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

func TestWithdrawnRecordLastsEquallyLongInBothKeyspaces(t *testing.T) {
	n := newNetwork(t, 45, 45, useLowGates, useShortLifetime, func(p *config.Parameters) { p.NewOnlyGate = 0.95 })
	n.waitForPhase("prefer-new")
	n.waitForPolicy("two required keyspaces", func(p *policy.Policy) bool { return len(p.Required.List()) == 2 })
	contents := n.store(n.newClient, 40)
	n.Run(n.Config.RecordLifetime)
	n.withdraw(n.newClient, contents)
	n.Run(5 * time.Second)
	for _, content := range contents {
		if oldExpiry, newExpiry := n.getStoredExpiry(oldVersion, content), n.getStoredExpiry(newVersion, content); !oldExpiry.Equal(newExpiry) {
			t.Fatalf("a withdrawn record lasts until %v in v1 and until %v in v2", oldExpiry, newExpiry)
		}
	}
}

func TestRestoredOldProviderInNewOnlyReplacesTheAddressOfALaterRun(t *testing.T) {
	n := newNetwork(t, 8, 8, useLowGates, useProductionLifetime)
	n.waitForNewOnly()
	n.expectAddress(n.failBack(n.oldClient), n.oldClient.GetProviderAddress())
}

func TestRestoredCatalogReplacesAnAddressThatReachedOnlyOneRegion(t *testing.T) {
	n := newNetwork(t, 120, 0, useProductionLifetime)
	provider := n.oldClient
	contents, port := n.store(provider, 40), provider.Endpoint.Address.Port()
	for quarter := range byte(4) {
		backup := n.takeBackup(provider)
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			return time.Millisecond, from.ID != provider.Key.ID() || from.Address.Port() == port || to.ID.Position()[0]>>6 == quarter
		}
		restartAtPort(provider, 1)
		if _, err := provider.Provide(contents...); err != nil {
			t.Fatal(err)
		}
		provider.Crash()
		provider.Disk = backup
		restartAtPort(provider, port)
		n.Run(10 * time.Second)
		n.expectAddress(contents, provider.GetProviderAddress())
	}
}
