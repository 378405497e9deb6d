package node_test

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/wire"
)

func checkAnnounceAndLookups(t *testing.T, provider, reader *node.Node) {
	t.Helper()
	multihashes := newMultihashes("content", 2)
	provideAll(t, provider, multihashes[:1])
	for index, expected := range []lookup.Outcome{lookup.Found, lookup.NotFound} {
		if result, err := reader.Find(t.Context(), multihashes[index], lookup.Options{}); err != nil || result.Outcome != expected {
			t.Errorf("Find = %+v, %v, expected outcome %v", result, err, expected)
		}
	}
}

func TestNetworkOnIPv6(t *testing.T) {
	t.Parallel()
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	_ = probe.Close()
	network, err := nodetest.StartAt(netip.IPv6Loopback())
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	clientConfig := newConfig(t, network.Config, config.RoleClient)
	clientConfig.Settings.Listen = netip.MustParseAddrPort("[::1]:0")
	checkAnnounceAndLookups(t, network.Servers[0], startNode(t, clientConfig))

	// This is the default of the Go API, whose socket has both families.
	clientConfig = newConfig(t, network.Config, config.RoleClient)
	clientConfig.Settings.Listen = netip.MustParseAddrPort("0.0.0.0:0")
	provider := startNode(t, clientConfig)
	expected := fmt.Sprint("/ip6/::1/udp/", provider.Endpoint().Address.Port())
	if published := getPublishedAddresses(t, network, provider); len(published) != 1 || published[0] != expected {
		t.Errorf("the record has addresses %v, expected %s", published, expected)
	}
}

// heartbeatHost reports the first heartbeat that a server accepts.
type heartbeatHost struct {
	host.Host
	onAccepted func()
}

func (h heartbeatHost) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) func() {
	return h.Host.Call(to, request, options, func(reply wire.Message, err error) {
		if _, isAccepted := reply.(*wire.HeartbeatReply); isAccepted {
			h.onAccepted()
		}
		done(reply, err)
	})
}

func TestServerThatCannotBeDialledStaysAClient(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	// Like a NAT without port forwarding, this socket discards what it receives.
	router, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	isCounted := make(chan struct{})
	serverConfig := newConfig(t, network.Config, config.RoleServer)
	serverConfig.Settings.Advertise = router.LocalAddr().(*net.UDPAddr).AddrPort()
	serverConfig.Hooks.WrapHost = func(loop *eventloop.Loop) host.Host {
		return heartbeatHost{loop, sync.OnceFunc(func() { close(isCounted) })}
	}
	server := startNode(t, serverConfig)
	select {
	case <-isCounted: // two leases have passed, with several attempts to join
	case <-time.After(nodetest.ReadyTimeout):
		t.Fatal("the server sent no client heartbeat")
	}
	checkAnnounceAndLookups(t, server, server)

	if status, err := server.GetStatus(t.Context()); err != nil || status.IsReady || status.Keyspaces[0].IsLeased {
		t.Errorf("status is %+v, %v, expected no lease", status, err)
	}
	status, err := server.GetNetworkStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, space := range status.Keyspaces {
		if space.MemberCount != nodetest.ServerCount {
			t.Errorf("keyspace %d has %d members, expected %d", space.Keyspace, space.MemberCount, nodetest.ServerCount)
		}
	}
	for _, member := range network.Servers {
		if status, err := member.GetStatus(t.Context()); err != nil || status.Keyspaces[0].ContactCount >= nodetest.ServerCount {
			t.Errorf("status of a member is %+v, %v, expected only the other members as contacts", status, err)
		}
	}
}
