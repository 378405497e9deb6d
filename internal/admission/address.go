package admission

import "net/netip"

var (
	// sharedRange is that of carrier-grade NAT and of overlay networks (RFC 6598).
	sharedRange = netip.MustParsePrefix("100.64.0.0/10")
	// benchmarkRange is reserved for test networks (RFC 2544).
	benchmarkRange = netip.MustParsePrefix("198.18.0.0/15")
)

// IsRoutable reports whether a host anywhere on the Internet might have address. It lists
// the local ranges, so that any unassigned or translated address counts as routable.
func IsRoutable(address netip.AddrPort) bool {
	ip := address.Addr().Unmap()
	return !ip.IsLoopback() && !ip.IsPrivate() && !ip.IsLinkLocalUnicast() && !sharedRange.Contains(ip) && !benchmarkRange.Contains(ip)
}
