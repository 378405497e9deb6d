package coordinator_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// listCoordinatorsByName restarts all processes, so that they use n.LookupHost, and lists each coordinator
// under a host name. It adds to addresses the used and an unused address of each name.
func listCoordinatorsByName(n *simtest.Network, addresses map[string][]netip.Addr) {
	for _, node := range slices.Concat(n.Coordinators, n.Peers) {
		node.Crash()
		node.Start()
	}
	n.WaitUntilReady()
	for _, node := range n.Coordinators {
		name := config.HostName{Name: node.Name + ".test", Port: node.Endpoint.Address.Port()}
		addresses[name.Name] = []netip.Addr{node.Endpoint.Address.Addr(), n.NewCoordinator().Endpoint.Address.Addr()}
		n.MustConfigure(config.Change{Replaced: node.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: identity.Endpoint{ID: node.Key.ID()}, HostName: name}})
		n.Run(2 * time.Second)
	}
}

// During a partition, each process alternates between the used and the unused address of a name.
func TestNetworkRecoversFromAPartitionDuringADNSOutage(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{30 * time.Second, 31 * time.Second, 32 * time.Second} {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			n := simtest.NewNetwork(t, 9, 0)
			addresses := map[string][]netip.Addr{}
			n.LookupHost = func(name string) ([]netip.Addr, error) {
				if addresses[name] == nil {
					return nil, errors.New("the DNS server is unavailable")
				}
				return slices.Clone(addresses[name]), nil
			}
			listCoordinatorsByName(n, addresses)
			isConnected := false
			n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return time.Millisecond, isConnected }
			n.Run(duration)
			clear(addresses)
			isConnected = true
			n.WaitUntilReady()
		})
	}
}
