package policy

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MaxSelectionLength bounds each list of a Selection.
const MaxSelectionLength = 4096

// Selection names servers by peer id or by their last address. A host is a subnet of one address.
type Selection struct {
	Servers []identity.PeerID
	Subnets []netip.Prefix
}

// Code implements codec.Value.
func (s *Selection) Code(c *codec.Codec) {
	codec.Slice(c, &s.Servers, MaxSelectionLength)
	codec.SliceFunc(c, &s.Subnets, MaxSelectionLength, func(subnet *netip.Prefix) {
		address := netip.AddrPortFrom(subnet.Addr(), uint16(max(subnet.Bits(), 0)))
		if identity.CodeAddress(c, &address); c.IsDecoding() {
			if *subnet = netip.PrefixFrom(address.Addr(), int(address.Port())); !subnet.IsValid() {
				c.Fail("subnet of %s has %d bits", address.Addr(), address.Port())
			}
		}
	})
}

// IsEmpty reports whether s names nothing.
func (s *Selection) IsEmpty() bool { return len(s.Servers)+len(s.Subnets) == 0 }

// NewMatcher returns whether s names a server.
func (s *Selection) NewMatcher() func(identity.Endpoint) bool {
	isNamed, subnets := map[identity.PeerID]bool{}, map[netip.Prefix]bool{}
	for _, id := range s.Servers {
		isNamed[id] = true
	}
	var lengths []int
	for _, subnet := range s.Subnets {
		if subnets[subnet.Masked()] = true; !slices.Contains(lengths, subnet.Bits()) {
			lengths = append(lengths, subnet.Bits())
		}
	}
	return func(server identity.Endpoint) bool {
		return isNamed[server.ID] || slices.ContainsFunc(lengths, func(length int) bool {
			return subnets[netip.PrefixFrom(server.Address.Addr().Unmap(), length).Masked()]
		})
	}
}

// String returns the flags with which an operator selects the same servers.
func (s *Selection) String() string {
	var flags []string
	for _, id := range s.Servers {
		flags = append(flags, "--server "+id.String())
	}
	for _, subnet := range s.Subnets {
		if subnet.IsSingleIP() {
			flags = append(flags, "--host "+subnet.Addr().String())
		} else {
			flags = append(flags, "--subnet "+subnet.String())
		}
	}
	return strings.Join(flags, " ")
}
