package node

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store"
)

const sourceIPName = "source-ip.state"

var errNoRoute = errors.New("this host has no route to the network")

// sourceIP is the local address in the records of a peer that listens on all interfaces.
// It is saved, so that a start without a route or without DNS changes no record.
type sourceIP struct {
	state store.State
	// ip is invalid until there has been a route.
	ip netip.Addr
}

func (s *sourceIP) load(state store.State) error {
	s.state = state
	saved, err := state.LoadState()
	if err != nil {
		return err
	}
	return s.ip.UnmarshalBinary(saved)
}

// getDefaultAddresses returns the binary multiaddr of this peer's own socket.
func (n *Node) getDefaultAddresses() ([][]byte, error) {
	ip, port := n.endpoint.Address.Addr(), n.endpoint.Address.Port()
	if ip.IsUnspecified() {
		routed, err := n.listSourceIPs()
		if ip = selectSourceIP(n.sourceIP.ip, n.hooks.isInterfaceAddress(n.sourceIP.ip), routed); !ip.IsValid() {
			return nil, errors.Join(errNoRoute, err)
		}
		if ip != n.sourceIP.ip {
			if err := n.sourceIP.state.SaveState(ip.AsSlice()); err != nil {
				n.logger.Warn("cannot save the local address", "error", err)
			}
			n.sourceIP.ip = ip
		}
	}
	address, err := manet.FromNetAddr(&net.UDPAddr{IP: ip.AsSlice(), Port: int(port)})
	if err != nil {
		return nil, err
	}
	return [][]byte{address.Bytes()}, nil
}

// listSourceIPs returns the local address that routes to each coordinator and bootstrap
// server, which is invalid where the socket cannot send, and the last routing error.
func (n *Node) listSourceIPs() (ips []netip.Addr, lastErr error) {
	endpoints, lastErr := evaluate(context.Background(), &n.process, func() ([]identity.Endpoint, error) {
		return slices.Concat(n.live.Coordinators, n.live.Bootstrap), nil
	})
	ips = make([]netip.Addr, len(endpoints))
	// Calls go to both address families, so a client on 0.0.0.0 can be in an IPv6 network.
	for i, endpoint := range endpoints {
		if !endpoint.Address.IsValid() {
			continue
		}
		if ip, err := n.hooks.getSourceIP(endpoint.Address); err != nil {
			lastErr = err
		} else {
			ips[i] = ip.Unmap()
		}
	}
	return ips, lastErr
}

// selectSourceIP follows the first of routed, the route to the first coordinator. While that
// is unknown, local or of another family it keeps previous if isAssigned, because a change
// renews every record. Only otherwise do the other routes count, first those of its family. previous may be invalid.
func selectSourceIP(previous netip.Addr, isAssigned bool, routed []netip.Addr) netip.Addr {
	isRemote := func(ip netip.Addr) bool { return ip.IsValid() && !ip.IsLoopback() }
	if isAssigned && isRemote(previous) && (len(routed) == 0 || !isRemote(routed[0]) || routed[0].BitLen() != previous.BitLen()) {
		return previous
	}
	isRemoteOfSameFamily := func(ip netip.Addr) bool { return isRemote(ip) && ip.BitLen() == previous.BitLen() }
	for _, isUsable := range []func(netip.Addr) bool{isRemoteOfSameFamily, isRemote, netip.Addr.IsValid} {
		if index := slices.IndexFunc(routed, isUsable); index >= 0 {
			return routed[index]
		}
	}
	return previous
}

func isInterfaceAddress(ip netip.Addr) bool {
	addresses, _ := net.InterfaceAddrs() // after an error there is no evidence for ip
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		return err == nil && prefix.Addr() == ip
	})
}

// getSourceIP asks the kernel which local address routes to destination. It
// sends no packet.
func getSourceIP(destination netip.AddrPort) (netip.Addr, error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), nil
}
