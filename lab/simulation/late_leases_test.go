package simulation_test

import (
	"net/netip"
	"testing"
	"time"
)

func TestNewAddressReplacesLeasesOfServersThatMissedALoweredLifetime(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"split", "cut-off coordinators", "move before the heal"} {
		t.Run(variant, func(t *testing.T) {
			n, farSide := newLongSplitNetwork(t, 3)
			provider, reader := n.newClient, n.getServers()[0]
			contents := n.store(provider, 5)
			if variant == "cut-off coordinators" {
				farSide = n.Peers
			}
			n.lowerLifetimeInSplit(farSide, 0)
			if variant == "move before the heal" {
				n.Partition(farSide[:len(farSide)-1])
			} else {
				n.Heal()
			}
			n.Run(10 * time.Second)
			provider.Crash()
			provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
			provider.Start()
			n.Run(5 * time.Second)
			n.Heal()
			n.Run(20 * time.Second)
			n.expectFound(contents, provider, reader)
		})
	}
}
