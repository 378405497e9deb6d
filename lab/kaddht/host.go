package main

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"time"

	"github.com/libp2p/go-libp2p"
	coreconnmgr "github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/connmgr"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"
	quicgo "github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/world"
)

// Kubo's defaults for the connection manager.
const (
	lowWatermark  = 32
	highWatermark = 96
	gracePeriod   = 20 * time.Second
)

// sourceSelector makes every dial use the listening socket.
type sourceSelector struct{ ip net.IP }

// PreferredSourceIPForDestination implements quicreuse.SourceIPSelector.
func (s sourceSelector) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return s.ip, nil
}

// newHost returns a QUIC host whose only socket is conn. It has no resource
// manager, so that no limit throttles it.
func newHost(seed world.KeySeed, conn net.PacketConn, hasConnectionLimits bool) (host.Host, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	var manager coreconnmgr.ConnManager = &coreconnmgr.NullConnMgr{}
	if hasConnectionLimits {
		if manager, err = connmgr.NewConnManager(lowWatermark, highWatermark, connmgr.WithGracePeriod(gracePeriod)); err != nil {
			return nil, err
		}
	}
	local := conn.LocalAddr().(*net.UDPAddr)
	address, err := quicreuse.ToQuicMultiaddr(local, quicgo.Version1)
	if err != nil {
		return nil, err
	}
	listen := func(_ string, requested *net.UDPAddr) (net.PacketConn, error) {
		if !requested.IP.Equal(local.IP) || requested.Port != local.Port {
			return nil, fmt.Errorf("libp2p asked for a socket at %v, expected %v", requested, local)
		}
		return conn, nil
	}
	return libp2p.New(
		libp2p.Identity(key), libp2p.ListenAddrs(address), libp2p.Transport(quic.NewTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager, quicreuse.OverrideListenUDP(listen),
			quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return sourceSelector{local.IP}, nil })),
		libp2p.ConnectionManager(manager), libp2p.ResourceManager(&network.NullResourceManager{}),
		// With QUIC alone, a few dials to crashed servers would make the detector block all dials.
		libp2p.UDPBlackHoleSuccessCounter(nil), libp2p.IPv6BlackHoleSuccessCounter(nil),
		libp2p.DisableRelay(), libp2p.DisableMetrics(),
	)
}

func convertEndpoint(endpoint identity.Endpoint) (peer.AddrInfo, error) {
	id, err := peer.Decode(endpoint.ID.String())
	if err != nil {
		return peer.AddrInfo{}, err
	}
	address, err := quicreuse.ToQuicMultiaddr(net.UDPAddrFromAddrPort(endpoint.Address), quicgo.Version1)
	return peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{address}}, err
}
