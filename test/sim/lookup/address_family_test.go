package lookup_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The links model dual-stack coordinators, added servers with IPv6, and other peers with only IPv4.
func TestServersOfAnotherAddressFamilyDoNotPreventNotFound(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12)
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, from.Address.Addr().Is6() == to.Address.Addr().Is6() || slices.ContainsFunc(n.Coordinators, func(node *simulation.Node) bool {
			return node.Endpoint == from || node.Endpoint == to
		})
	}
	contents := n.NewContents(1)
	n.ExpectAbsent(contents, n.NewClient)
	var added []*simulation.Node
	for index := range quorum.MinHolderCount {
		server := n.AddPeer(config.RoleServer, simtest.NewVersion)
		server.Crash()
		server.Endpoint.Address = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfd, 15: byte(index + 1)}), 4100)
		server.Start()
		added = append(added, server)
	}
	n.Run(time.Minute)
	n.ExpectAbsent(contents, n.NewClient)
	if status := added[0].Peer.GetStatus(); status.IsReady || !strings.Contains(status.Keyspaces[0].LeaseError, "mixed_address_families") {
		t.Errorf("the IPv6 server has the status %+v, expected a refusal that names the parameter", status)
	}

	n.Heal()
	n.MustConfigure(simtest.NewChange(t, "mixed_address_families=true"))
	n.WaitUntilReady()
	n.MustConfigure(simtest.NewChange(t, "mixed_address_families=false"))
	n.Run(3 * n.Config.MembershipLease)
	if !n.IsReady() {
		t.Error("a listed IPv6 server has lost its lease")
	}
}
