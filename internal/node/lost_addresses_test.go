package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// No test dials these addresses.
const lanAddress, bridgeAddress = "/ip4/192.168.1.5/tcp/4001", "/ip4/172.17.0.1/tcp/4001"

func TestOnlyAnAddressWithARouteReplacesALostOne(t *testing.T) {
	t.Parallel()
	const linkLocal = "/ip4/169.254.7.7/tcp/4001"
	network := nodetest.StartForTest(t)
	for name, test := range map[string]struct {
		sourceIP, gained string
		expected         []string
	}{
		"link-local":   {"169.254.7.7", linkLocal, []string{linkLocal, lanAddress}},
		"a new bridge": {"", bridgeAddress, []string{bridgeAddress, lanAddress}},
		"a stale list": {"192.168.1.5", bridgeAddress, []string{bridgeAddress, lanAddress}},
		"another LAN":  {"172.17.0.1", bridgeAddress, []string{bridgeAddress}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfig(t, network.Config, config.RoleClient)
			c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) { return netip.ParseAddr(test.sourceIP) }
			c.Hooks.IsInterfaceAddress = func(netip.Addr) bool { return true }
			provider := startNode(t, c)
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(lanAddress)))
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(test.gained)))
			if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, test.expected) {
				t.Errorf("the record has addresses %v, expected %v", published, test.expected)
			}
		})
	}
}

func TestLoopbackOnlyReportKeepsALinkLocalAddress(t *testing.T) {
	t.Parallel()
	const loopback, linkLocal, nextLinkLocal = "/ip4/127.0.0.1/tcp/4001", "/ip4/169.254.7.7/tcp/4001", "/ip4/169.254.8.8/tcp/4001"
	network := nodetest.StartForTest(t)
	provider := startNode(t, newConfig(t, network.Config, config.RoleClient))
	for _, step := range []struct{ reported, expected []string }{
		{[]string{linkLocal, loopback}, []string{linkLocal, loopback}},
		{[]string{loopback}, []string{linkLocal, loopback}},
		{[]string{nextLinkLocal, loopback}, []string{nextLinkLocal, loopback}},
		{[]string{lanAddress, loopback}, []string{lanAddress, loopback}},
	} {
		storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(step.reported...)))
		if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, step.expected) {
			t.Errorf("the addresses are %v after a report of %v, expected %v", published, step.reported, step.expected)
		}
	}
}

func TestFollowedAddressOutlastsALinkOutage(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	var isOffline atomic.Bool
	c := newConfig(t, network.Config, config.RoleClient)
	c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) {
		if isOffline.Load() {
			return netip.Addr{}, syscall.ENETUNREACH
		}
		return netip.MustParseAddr("192.168.1.5"), nil
	}
	provider := startNode(t, c)
	provider.FollowProviderAddresses(func() []multiaddr.Multiaddr { return nil })
	storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(bridgeAddress, lanAddress)))
	for _, step := range []struct {
		isOffline, isKept bool
		elapsed           time.Duration
	}{{true, true, 0}, {true, true, time.Hour}, {false, true, 0}, {false, false, 2 * time.Minute}} {
		isOffline.Store(step.isOffline)
		provider.BackdateAddressLoss(step.elapsed)
		storetest.RequireNoError(t, provider.SetProviderAddresses(t.Context(), parseAddresses(bridgeAddress)))
		if published := provider.GetReportedAddresses(); slices.Contains(published, lanAddress) != step.isKept {
			t.Errorf("the addresses are %v after the step %+v", published, step)
		}
	}
}

func TestLostAddressStaysForTheRecordLifetimeInForce(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	outdated := network.Config.Clone()
	outdated.RecordLifetime *= 100
	provider := startNode(t, newConfig(t, outdated, config.RoleClient))
	waitUntil(t, "the provider has the first revision", func() bool {
		status, err := provider.GetStatus(t.Context())
		return err == nil && status.Configuration.Revision == 1
	})
	for _, addresses := range [][]string{{bridgeAddress, lanAddress}, {bridgeAddress}, {bridgeAddress}} {
		provider.BackdateAddressLoss(network.Config.RecordLifetime)
		storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(addresses...)))
	}
	if published := getPublishedAddresses(t, network, provider); !slices.Equal(published, []string{bridgeAddress}) {
		t.Errorf("the record has addresses %v, expected only %s", published, bridgeAddress)
	}
}

func TestBridgesDisplaceNoAddressWithARoute(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	for _, bridgeCount := range []int{8, 16} {
		var public, bridges []string
		for index := range bridgeCount {
			public, bridges = append(public, fmt.Sprint("/dns4/ports.example.com/tcp/", 4000+index)), append(bridges, fmt.Sprintf("/ip4/172.17.%d.1/tcp/4001", index))
		}
		c := newConfig(t, network.Config, config.RoleClient)
		c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) { return netip.ParseAddr("192.168.1.5") }
		provider := startNode(t, c)
		storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(public[:16-bridgeCount]...)))
		storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(append(bridges, lanAddress)...)))
		if published := getPublishedAddresses(t, network, provider); !slices.Contains(published, lanAddress) {
			t.Errorf("the record has addresses %v, expected %s among them", published, lanAddress)
		}
	}
}

func TestOfflineHostKeepsItsLastRoutedAddress(t *testing.T) {
	t.Parallel()
	network := nodetest.StartForTest(t)
	var bridges []string
	for index := range 16 {
		bridges = append(bridges, fmt.Sprintf("/ip4/172.17.%d.1/tcp/4001", index))
	}
	for name, test := range map[string]struct{ online, offline []string }{
		"a deleted bridge":             {nil, []string{bridgeAddress}},
		"a public address":             {nil, []string{reportedAddress}},
		"16 bridges":                   {bridges, bridges},
		"a restart":                    {bridges, bridges},
		"a restart with a cached list": {bridges, append([]string{lanAddress}, bridges...)},
	} {
		t.Run(name, func(t *testing.T) {
			var sourceIP atomic.Pointer[string]
			sourceIP.Store(new("192.168.1.5"))
			c := newConfig(t, network.Config, config.RoleClient)
			c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) { return netip.ParseAddr(*sourceIP.Load()) }
			provider := startNode(t, c)
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(append([]string{lanAddress}, test.online...)...)))
			sourceIP.Store(new(""))
			if strings.HasPrefix(name, "a restart") {
				closeNode(t, provider)
				provider = startNode(t, c)
			}
			storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(test.offline...)))
			if addresses := provider.GetReportedAddresses(); !slices.Contains(addresses, lanAddress) {
				t.Errorf("the addresses are %v, expected %s among them", addresses, lanAddress)
			}
		})
	}
}

func TestCachedListJustAfterAnOutageReplacesNoAddress(t *testing.T) {
	t.Parallel()
	var isOffline atomic.Bool
	var failureCount atomic.Int64
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	c.Hooks.GetSourceIP = func(netip.AddrPort) (netip.Addr, error) {
		if isOffline.Load() {
			failureCount.Add(1)
			return netip.Addr{}, syscall.ENETUNREACH
		}
		return netip.ParseAddr("192.168.1.5")
	}
	provider := startNode(t, c)
	storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(lanAddress)))
	isOffline.Store(true)
	waitUntil(t, "the outage is noticed", func() bool { return failureCount.Load() > 0 })
	isOffline.Store(false)
	storetest.RequireNoError(t, provider.ReportProviderAddresses(t.Context(), parseAddresses(reportedAddress)))
	if addresses := provider.GetReportedAddresses(); !slices.Equal(addresses, []string{reportedAddress, lanAddress}) {
		t.Errorf("the addresses are %v, expected %s and %s", addresses, reportedAddress, lanAddress)
	}
}
