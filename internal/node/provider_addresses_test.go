package node_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/record"
	software "github.com/wayfern/wayfern/internal/software/v2"
)

func TestReportedAddressesReachEveryRecordAndSurviveARestart(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	c := node.Config{
		Network: network.Config, Settings: nodetest.NewSettings(config.RoleClient), Key: identity.GenerateKey(), DataDirectory: t.TempDir(), Software: software.NewSoftware(),
	}
	var provider *node.Node
	restart := func() {
		if provider != nil {
			_ = provider.Close()
		}
		var err error
		if provider, err = node.Start(c); err != nil {
			t.Fatal(err)
		}
	}
	defer func() { _ = provider.Close() }()
	provide := func(content string) {
		if results, err := provider.Provide(t.Context(), [][]byte{nodetest.NewCID(content).Hash()}, nodetest.ReadyTimeout); err != nil || !results[0].IsStored {
			t.Fatalf("Provide = %+v, %v", results, err)
		}
	}
	hasAddresses := func(content string, expected ...multiaddr.Multiaddr) bool {
		result, err := network.Servers[0].Find(t.Context(), nodetest.NewCID(content).Hash(), lookup.Options{Timeout: nodetest.ReadyTimeout})
		return err == nil && len(result.Providers) == 1 &&
			slices.EqualFunc(result.Providers[0].Addresses, expected, func(a []byte, b multiaddr.Multiaddr) bool { return bytes.Equal(a, b.Bytes()) })
	}
	// None of these addresses is ever dialed.
	expected := []multiaddr.Multiaddr{multiaddr.StringCast("/dns/files.example.com/tcp/443")}
	for port := 1; port < record.MaxAddressCount; port++ {
		expected = append(expected, multiaddr.StringCast(fmt.Sprint("/ip4/10.0.0.1/tcp/", port)))
	}
	reported := slices.Concat(expected, expected, []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0/tcp/1"), multiaddr.StringCast("/ip4/127.0.0.1/tcp/1"), nil})
	slices.Reverse(reported)

	restart()
	provide("earlier")
	if err := provider.SetProviderAddresses(t.Context(), reported); err != nil {
		t.Fatal(err)
	}
	if provide("later"); !hasAddresses("later", expected...) {
		t.Error("a new record lacks the selected addresses")
	}
	for deadline := time.Now().Add(nodetest.ReadyTimeout); !hasAddresses("earlier", expected...); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the earlier record kept its address")
		}
	}

	restart()
	if provide("restarted"); !hasAddresses("restarted", expected...) {
		t.Error("a restart lost the addresses")
	}

	c.Settings.ProviderAddresses = []string{"/ip4/127.0.0.1/tcp/2"}
	restart()
	if err := provider.SetProviderAddresses(t.Context(), reported); err != nil {
		t.Fatal(err)
	}
	if provide("configured"); !hasAddresses("configured", multiaddr.StringCast(c.Settings.ProviderAddresses[0])) {
		t.Error("reported addresses replaced the configured one")
	}
}

func TestDefaultAddressFollowsTheLocalAddress(t *testing.T) {
	t.Parallel()
	network, multihashes := nodetest.StartForTest(t), newMultihashes("content", 1)
	var lastByte atomic.Uint32 // 0 stands for a host without a route
	c := newConfig(t, network.Config, config.RoleClient)
	c.Settings.Listen = netip.MustParseAddrPort("0.0.0.0:0")
	c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) {
		if value := lastByte.Load(); value != 0 {
			return netip.AddrFrom4([4]byte{127, 0, 0, byte(value)}), nil
		}
		return netip.Addr{}, syscall.ENETUNREACH
	}
	provider := startNode(t, c)
	provideAll(t, provider, multihashes)
	for _, value := range []uint32{2, 3} {
		lastByte.Store(value)
		expected := multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.%d/udp/%d", value, provider.Endpoint().Address.Port()))
		waitUntil(t, "the record has "+expected.String(), func() bool {
			result, err := network.Servers[0].Find(t.Context(), multihashes[0], lookup.Options{})
			return err == nil && len(result.Providers) == 1 && slices.EqualFunc(result.Providers[0].Addresses, [][]byte{expected.Bytes()}, bytes.Equal)
		})
	}
}

func TestLongProbeIntervalOfTheFileDelaysNoAddressCheck(t *testing.T) {
	t.Parallel()
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	c.Network.ProbeInterval = c.Network.RecordLifetime
	var isChecked atomic.Bool
	startNode(t, c).FollowProviderAddresses(func() []multiaddr.Multiaddr {
		isChecked.Store(true)
		return nil
	})
	waitUntil(t, "the addresses are checked", isChecked.Load)
}
