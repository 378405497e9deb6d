package node_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// No test dials these addresses.
const reportedAddress, otherAddress = "/dns4/files.example.com/tcp/443", "/dns4/other.example.com/tcp/443"

func parseAddresses(texts ...string) (addresses []multiaddr.Multiaddr) {
	for _, text := range texts {
		addresses = append(addresses, multiaddr.StringCast(text))
	}
	return addresses
}

var contentCount atomic.Int64

// getPublishedAddresses returns the addresses in a record that provider announces now.
func getPublishedAddresses(t *testing.T, network *nodetest.Network, provider *node.Node) (texts []string) {
	t.Helper()
	multihashes := newMultihashes(fmt.Sprint("published-", contentCount.Add(1), "-"), 1)
	provideAll(t, provider, multihashes)
	result, err := network.Servers[0].Find(t.Context(), multihashes[0], lookup.Options{Timeout: nodetest.ReadyTimeout})
	if err != nil || len(result.Providers) != 1 {
		t.Fatalf("Find returned %+v and error %v, expected one provider", result, err)
	}
	for _, encoded := range result.Providers[0].Addresses {
		texts = append(texts, multiaddr.Cast(encoded).String())
	}
	return texts
}

func flipLastBit(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	storetest.RequireNoError(t, err)
	data[len(data)-1] ^= 1
	storetest.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestNoFaultReplacesReportedAddressesWithTheDefault(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	for name, restart := range map[string]func(t *testing.T, stopped *node.Node, c node.Config) *node.Node{
		"catalog restored alone": func(t *testing.T, _ *node.Node, c node.Config) *node.Node {
			backup := os.DirFS(filepath.Join(c.DataDirectory, "catalog"))
			c.DataDirectory = t.TempDir()
			storetest.RequireNoError(t, os.CopyFS(filepath.Join(c.DataDirectory, "catalog"), backup))
			return startNode(t, c)
		},
		"damaged file": func(t *testing.T, _ *node.Node, c node.Config) *node.Node {
			flipLastBit(t, filepath.Join(c.DataDirectory, "addresses.state"))
			return startNode(t, c)
		},
		"canceled report": func(t *testing.T, _ *node.Node, c node.Config) *node.Node {
			provider := startNode(t, c)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			if err := provider.SetProviderAddresses(ctx, parseAddresses(otherAddress)); !errors.Is(err, context.Canceled) {
				t.Errorf("SetProviderAddresses returned %v, expected context.Canceled", err)
			}
			time.Sleep(2 * c.Network.ProbeInterval) // the address watcher runs
			return provider
		},
		"report after Close": func(t *testing.T, stopped *node.Node, c node.Config) *node.Node {
			for _, address := range []string{reportedAddress, otherAddress} {
				if err := stopped.SetProviderAddresses(t.Context(), parseAddresses(address)); !errors.Is(err, node.ErrClosed) {
					t.Errorf("SetProviderAddresses of %s returned %v, expected ErrClosed", address, err)
				}
			}
			return startNode(t, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfig(t, network.Config, config.RoleClient)
			provider := startNode(t, c)
			storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(reportedAddress)))
			getPublishedAddresses(t, network, provider)
			closeNode(t, provider)
			if published := getPublishedAddresses(t, network, restart(t, provider, c)); !slices.Equal(published, []string{reportedAddress}) {
				t.Errorf("the record has addresses %v, expected %s", published, reportedAddress)
			}
		})
	}
}

func TestOnlyDamagedAddressFilePreventsTheStart(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	provider := startNode(t, c)
	storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(reportedAddress)))
	closeNode(t, provider)
	flipLastBit(t, filepath.Join(c.DataDirectory, "addresses.state"))
	restarted, err := node.Start(c)
	if err == nil {
		closeNode(t, restarted)
	}
	if err == nil || !strings.Contains(err.Error(), "restore addresses.state") {
		t.Errorf("Start returned %v, expected an error with the remedy", err)
	}
}

func TestOneHostWithManyPortsDisplacesNoOtherAddress(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	provider, reported := startNode(t, newConfig(t, network.Config, config.RoleClient)), []string{"/dns6/files.example.com/tcp/443/tls/ws"}
	for port := range 40 {
		reported = append(reported, fmt.Sprint("/dns4/ports.example.com/tcp/", 4000+port))
	}
	storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(reported...)))
	if published := getPublishedAddresses(t, network, provider); len(published) != 16 || !slices.Contains(published, reported[0]) {
		t.Errorf("the record has addresses %v, expected 16 with %s", published, reported[0])
	}
}

// The provider's only coordinator has a host name. Its bootstrap server keeps it connected.
func TestDefaultAddressDoesNotDependOnACoordinatorsName(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	coordinator := network.Config.Coordinators[0]
	for name, laterIPs := range map[string][]netip.Addr{"unresolved": nil, "other address family": {netip.IPv6Loopback()}} {
		t.Run(name, func(t *testing.T) {
			file := network.Config.Clone()
			file.Coordinators[0].Address, file.Bootstrap = netip.AddrPort{}, []identity.Endpoint{network.Servers[0].Endpoint()}
			file.HostNames = map[identity.PeerID]config.HostName{coordinator.ID: {Name: "coordinator.test", Port: coordinator.Address.Port()}}
			c := newConfig(t, file, config.RoleClient)
			c.Settings.Listen = netip.MustParseAddrPort("0.0.0.0:0")
			c.Hooks.IsInterfaceAddress = func(netip.Addr) bool { return true }
			c.Hooks.GetSourceIP = func(destination netip.AddrPort) (netip.Addr, error) {
				switch {
				case destination == coordinator.Address:
					return netip.MustParseAddr("192.0.2.9"), nil
				case destination == file.Bootstrap[0].Address:
					return netip.Addr{}, errors.New("no route")
				case destination.Addr().Is6():
					return netip.MustParseAddr("2001:db8::9"), nil
				}
				return netip.MustParseAddr("127.0.0.1"), nil // as the kernel answers for no address
			}
			for _, ips := range [][]netip.Addr{{coordinator.Address.Addr()}, laterIPs} {
				c.Hooks.LookupHost = func(context.Context, string) ([]netip.Addr, error) { return slices.Clone(ips), nil }
				provider := startNode(t, c)
				expected := fmt.Sprint("/ip4/192.0.2.9/udp/", provider.Endpoint().Address.Port())
				if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, []string{expected}) {
					t.Errorf("with coordinator addresses %v the record has addresses %v, expected %s", ips, published, expected)
				}
				closeNode(t, provider)
			}
		})
	}
}

// The network gets an IPv6 address, and the provider's host loses the IPv4 address.
func TestDefaultAddressLeavesALostIPv4Address(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	c := newConfig(t, network.Config.Clone(), config.RoleClient)
	c.Network.Bootstrap, c.Settings.Listen = []identity.Endpoint{network.Servers[0].Endpoint()}, netip.MustParseAddrPort("0.0.0.0:0")
	for _, local := range []netip.Addr{netip.MustParseAddr("192.0.2.9"), netip.MustParseAddr("2001:db8::9")} {
		if local.Is6() {
			c.Network.Bootstrap = append(c.Network.Bootstrap, identity.Endpoint{ID: identity.GenerateKey().ID(), Address: netip.AddrPortFrom(netip.IPv6Loopback(), network.Servers[0].Endpoint().Address.Port())})
		}
		c.Hooks.IsInterfaceAddress = func(ip netip.Addr) bool { return ip == local }
		c.Hooks.GetSourceIP = func(destination netip.AddrPort) (netip.Addr, error) {
			if destination.Addr().Is6() != local.Is6() {
				return netip.Addr{}, errors.New("no route")
			}
			return local, nil
		}
		provider := startNode(t, c)
		if published := getPublishedAddresses(t, network, provider); len(published) != 1 || !strings.Contains(published[0], local.String()) {
			t.Errorf("the record has addresses %v, expected one with %s", published, local)
		}
		closeNode(t, provider)
	}
}

func TestFailedCopyOfTheAddressesDoesNotFailClose(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	c.Network.ProbeInterval = c.Network.RefreshInterval // the address watcher does not make the copy first
	provider := startNode(t, c)
	storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(reportedAddress)))
	_, err := provider.Provide(t.Context(), newMultihashes("content", 1), time.Millisecond)
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, os.MkdirAll(filepath.Join(c.DataDirectory, "catalog", "addresses.state", "obstacle"), 0o700))
	closeNode(t, provider)
}

// No test dials these addresses.
func TestReportOfAnOfflineHostKeepsItsRoutableAddresses(t *testing.T) {
	t.Parallel()
	const loopback, otherLoopback = "/ip4/127.0.0.1/tcp/4001", "/ip4/127.0.0.1/tcp/4002"
	const private, bridge = "/ip4/192.168.1.5/tcp/4001", "/ip4/172.17.0.1/tcp/4001"
	network := nodetest.StartForTest(t)
	var full []string
	for port := range 16 {
		full = append(full, fmt.Sprint("/dns4/ports.example.com/tcp/", 4000+port))
	}
	for name, test := range map[string]struct{ first, second, expected []string }{
		"only loopback remains":     {[]string{private, loopback}, []string{loopback}, []string{private, loopback}},
		"restart while offline":     {[]string{private, loopback}, []string{otherLoopback}, []string{private, otherLoopback}},
		"only a bridge remains":     {[]string{reportedAddress, bridge}, []string{bridge}, []string{reportedAddress, bridge}},
		"move behind a NAT":         {[]string{reportedAddress}, []string{private}, []string{reportedAddress, private}},
		"move to another LAN":       {[]string{bridge}, []string{private}, []string{private}},
		"move from a full list":     {full, []string{private}, append(slices.Clone(full[:15]), private)},
		"a bridge beside a LAN":     {[]string{bridge, private}, []string{bridge}, []string{bridge, private}},
		"a bridge that had no room": {append([]string{bridge}, full...), []string{bridge}, append(slices.Clone(full[:15]), bridge)},
	} {
		t.Run(name, func(t *testing.T) {
			provider := startNode(t, newConfig(t, network.Config, config.RoleClient))
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(test.first...)))
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(test.second...)))
			if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, test.expected) {
				t.Errorf("the record has addresses %v, expected %v", published, test.expected)
			}
		})
	}
}

func TestAddressThatIsMissingForALifetimeIsRemoved(t *testing.T) {
	t.Parallel()
	const bridge = "/ip4/172.17.0.1/tcp/4001"
	network := nodetest.StartForTest(t)
	provider := startNode(t, newConfig(t, network.Config, config.RoleClient))
	storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(reportedAddress, otherAddress, bridge)))
	storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(otherAddress, bridge)))
	provider.BackdateAddressLoss(network.Config.RecordLifetime)
	storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(bridge)))
	if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, []string{otherAddress, bridge}) {
		t.Errorf("the record has addresses %v, expected only %s and %s", published, otherAddress, bridge)
	}
}

func TestSetProviderAddressesRemovesAnAddressAtOnce(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	provider := startNode(t, newConfig(t, network.Config, config.RoleClient))
	for _, addresses := range [][]string{{reportedAddress, otherAddress}, {otherAddress}} {
		storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(addresses...)))
	}
	if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, []string{otherAddress}) {
		t.Errorf("the record has addresses %v, expected only %s", published, otherAddress)
	}
}

func TestAddressesThatHadNoRoomReplaceNoLostOne(t *testing.T) {
	t.Parallel()
	const private = "/ip4/192.168.1.5/tcp/4001"
	var bridges []string
	for port := range 16 {
		bridges = append(bridges, fmt.Sprint("/ip4/172.17.0.1/tcp/", 4000+port))
	}
	network := nodetest.StartForTest(t)
	c := newConfig(t, network.Config, config.RoleClient)
	provider := startNode(t, c)
	for index, addresses := range [][]string{append([]string{private}, bridges...), bridges, bridges, bridges} {
		if index == 3 {
			closeNode(t, provider)
			provider = startNode(t, c)
		}
		storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(addresses...)))
	}
	if published := getPublishedAddresses(t, network, provider); !slices.Contains(published, private) {
		t.Errorf("the record has addresses %v, expected %s among them", published, private)
	}
}
