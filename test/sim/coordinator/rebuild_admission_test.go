package coordinator_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// addRoutableServer starts a server without a certificate in a range for documentation.
func addRoutableServer(n *simtest.Network) *simulation.Node {
	server := n.AddPeer(config.RoleServer, simtest.OldVersion)
	server.Crash()
	server.Endpoint.Address = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0, byte(len(n.Peers)), 15: 1}), server.Endpoint.Address.Port())
	server.Start()
	return server
}

func TestRebuildWithoutADiskKeepsTheAdmissionOfListedServers(t *testing.T) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(simtest.RecordLifetime)
	parameters.RequireCertificates, parameters.MixedAddressFamilies = false, true
	n := &simtest.Network{Cluster: simulation.NewCluster(1, parameters, 3), T: t}
	var servers []*simulation.Node
	for range 100 { // several regions
		servers = append(servers, addRoutableServer(n))
	}
	n.WaitUntilReady()
	// The coordinators remove a server that keeps a view which lists it.
	outdated, down := servers[0], servers[1]
	outdated.Crash()
	n.MustConfigure(simtest.NewChange(t, "require_certificates=true"))
	n.Run(5 * n.Config.MembershipLease)

	simtest.RestartWiped(n.Coordinators...)
	simtest.Crash(servers[1:]...)
	for _, server := range servers {
		if server != down {
			server.Start()
		}
	}
	stranger := addRoutableServer(n)
	mustRebuild(n, n.Coordinators[0], coordinator.RebuildRequest{IgnoresSilentServers: true})
	waitForRejoins(n, servers[2:])
	simtest.Crash(n.Coordinators...)
	for _, node := range append(n.Coordinators[:3:3], down) {
		node.Start()
	}
	waitForRejoins(n, servers[1:])
	for _, server := range []*simulation.Node{outdated, stranger} {
		member := server.Peer.GetHolder(simtest.OldVersion).Member
		if !n.WaitUntil(time.Minute, func() bool {
			err := member.GetRenewalError()
			return err != nil && strings.Contains(err.Error(), "needs a certificate")
		}) {
			t.Errorf("%s has the renewal error %v, expected a refusal", server.Name, member.GetRenewalError())
		}
	}
}
