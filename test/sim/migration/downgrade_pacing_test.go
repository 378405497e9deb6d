package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestDowngradedProviderPacesItsConversions(t *testing.T) {
	t.Parallel()
	for phase, newOnlyGate := range map[string]float64{"prefer-new": 0.99, "new-only": 0.15} {
		t.Run(phase, func(t *testing.T) {
			n := simtest.NewNetwork(t, 8, 8, simtest.UseLifetime(5*time.Minute, 135*time.Second), func(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, newOnlyGate })
			provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
			n.WaitForPhase(phase)
			contents := n.StoreAndAwaitRenewal(provider, 1500)
			n.Run(n.Config.ReannounceInterval * 7 / 8) // the next renewal is due during the conversions
			provider.Crash()
			provider.Version = simtest.OldVersion
			provider.Start()
			remainingCount := len(contents)
			for range 30 {
				n.Run(time.Second)
				unconverted, err := provider.Disk.Catalog.ListUnconverted(simtest.NewVersion, len(contents))
				if err != nil || remainingCount-len(unconverted) > len(contents)/5 {
					t.Fatalf("%d of %d ids were converted in 1 s, with error %v", remainingCount-len(unconverted), len(contents), err)
				}
				remainingCount = len(unconverted)
			}
			isAtRisk := n.WaitUntil(n.Config.RecordLifetime, func() bool { return provider.Peer.GetStatus().Provider.IsAtRisk })
			if lapsedCount := n.CountLapsed(simtest.NewVersion, contents); remainingCount > 0 || lapsedCount > 0 || isAtRisk {
				t.Errorf("%d ids were unconverted after 30 s and %d have lapsed; the status is %+v", remainingCount, lapsedCount, provider.Peer.GetStatus().Provider)
			}
		})
	}
}

func TestRestoredCatalogIsDetectedDuringPacedConversions(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, simtest.UseLowGates, simtest.UseProductionLifetime)
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitForNewOnly()
	contents := n.Store(provider, 200)
	n.Run(3 * n.Config.ProbeInterval)
	backup := provider.Disk.Catalog.Clone()
	n.SetAddress(provider, n.OldClient.GetProviderAddress())
	n.Run(10 * time.Second)
	provider.Crash()
	provider.Version, provider.Disk.Catalog = simtest.OldVersion, backup
	provider.Start()
	n.Run(time.Minute) // the first chunk is converted after 19 s
	n.ExpectAddress(contents, provider.GetProviderAddress())
}
