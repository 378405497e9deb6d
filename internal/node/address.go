package node

import (
	"errors"
	"net"
	"net/netip"

	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/wayfern/wayfern/internal/config"
)

var errNoRoute = errors.New("this host has no route to the network")

// getProviderAddresses returns the binary multiaddrs for this peer's records.
func (n *Node) getProviderAddresses(settings config.Peer) ([][]byte, error) {
	if len(settings.ProviderAddresses) > 0 {
		return settings.EncodeProviderAddresses()
	}
	ip, port := n.endpoint.Address.Addr(), n.endpoint.Address.Port()
	if ip.IsUnspecified() {
		var err error
		if ip, err = n.hooks.getSourceIP(n.getCoordinators()[0].Address); err != nil {
			return nil, errors.Join(errNoRoute, err)
		}
	}
	address, err := manet.FromNetAddr(&net.UDPAddr{IP: ip.AsSlice(), Port: int(port)})
	if err != nil {
		return nil, err
	}
	return [][]byte{address.Bytes()}, nil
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
