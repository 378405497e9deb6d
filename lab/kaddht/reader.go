package main

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// newReader returns a host of its own that sends GET_PROVIDERS to the server of load.
func (n *node) newReader(load *worker.QueryLoad) (worker.Reader, error) {
	server, err := convertEndpoint(load.Server)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: n.conn.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return nil, err
	}
	var seed world.KeySeed
	rand.Read(seed[:])
	host, err := newHost(seed, socket, false)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, host)
	host.Peerstore().AddAddrs(server.ID, server.Addrs, peerstore.PermanentAddrTTL)
	// In client mode and without refreshes, the DHT only provides the message sender.
	client, err := dht.New(host, dht.Mode(dht.ModeClient), dht.DisableAutoRefresh(), dht.RoutingTableFilter(func(any, peer.ID) bool { return false }))
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, client)
	messenger, err := pb.NewProtocolMessenger(client.MessageSender())
	if err != nil {
		return nil, err
	}
	read := func(ctx context.Context, content world.Content) (ids []identity.PeerID, err error) {
		if load.IsFirstContact {
			defer host.Network().ClosePeer(server.ID) //nolint:errcheck // the server may have closed it
		}
		providers, _, err := messenger.GetProviders(ctx, server.ID, world.NewMultihash(content))
		for _, provider := range providers {
			id, err := identity.ParsePeerID(provider.ID.String())
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
		}
		return ids, err
	}
	_, err = read(n.context, 0)
	return read, err
}

// padTable adds contacts that do not run. Nothing dials them, since a server does not walk.
func (n *node) padTable(count int) error {
	for index := range count {
		contact, err := convertEndpoint(identity.Endpoint{ID: identity.GenerateKey().ID(), Address: netip.AddrPortFrom(n.conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), uint16(1+index))})
		if err != nil {
			return err
		}
		n.addContact(contact)
	}
	return nil
}
