package node

import (
	"net/netip"
	"testing"
)

func TestSourceIPChangesOnlyOnEvidence(t *testing.T) {
	var unknown netip.Addr
	first, second, ipv6, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("127.0.0.1")
	for name, testCase := range map[string]struct {
		previous   netip.Addr
		isAssigned bool
		routed     []netip.Addr
		expected   netip.Addr
	}{
		"first start":                  {unknown, false, []netip.Addr{unknown, loopback, second}, second},
		"first start on one host":      {unknown, false, []netip.Addr{loopback}, loopback},
		"offline":                      {first, false, []netip.Addr{unknown}, first},
		"one route is unknown":         {first, true, []netip.Addr{unknown, second}, first},
		"one name moved to IPv6":       {first, true, []netip.Addr{ipv6, second}, first},
		"only local routes":            {first, true, []netip.Addr{loopback}, first},
		"every route has changed":      {first, true, []netip.Addr{second, second}, second},
		"the uplink has returned":      {second, true, []netip.Addr{first, second}, first},
		"the address is gone":          {first, false, []netip.Addr{unknown, second}, second},
		"a remote route has appeared":  {loopback, true, []netip.Addr{unknown, loopback, first}, first},
		"a new address of the family":  {first, false, []netip.Addr{ipv6, second}, second},
		"the host has moved into IPv6": {first, false, []netip.Addr{ipv6}, ipv6},
	} {
		if selected := selectSourceIP(testCase.previous, testCase.isAssigned, testCase.routed); selected != testCase.expected {
			t.Errorf("%s: selected %s, expected %s", name, selected, testCase.expected)
		}
	}
}
