package announce_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestNewAddressReplacesLeasesOfServersThatMissedALoweredLifetime(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"split", "cut-off coordinators", "move before the heal"} {
		t.Run(variant, func(t *testing.T) {
			n, farSide := simtest.NewLongSplitNetwork(t, 3)
			provider, reader := n.NewClient, n.GetServers()[0]
			contents := n.Store(provider, 5)
			if variant == "cut-off coordinators" {
				farSide = n.Peers
			}
			n.LowerLifetimeInSplit(farSide, 0)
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
			n.ExpectFound(contents, provider, reader)
		})
	}
}
