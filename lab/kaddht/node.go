package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/provider"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/fleet/link"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// node is one start of a node.
type node struct {
	spec      world.NodeSpec
	directory string
	conn      *link.StandardConn
	// socket is conn, or the plain socket beneath it.
	socket net.PacketConn
	// context ends when the node stops.
	context context.Context
	cancel  context.CancelFunc

	// join sets the fields below.
	host   host.Host
	store  datastore.Batching
	router routing.ContentRouting
	// dht is router on a standard node, and nil otherwise.
	dht *dht.IpfsDHT
	// settle is the part of warmUp that depends on the router.
	settle func(context.Context) error
	// closers is in order of creation.
	closers []io.Closer

	// sweeper starts with the first bulk call. providedCount is its count of keys at the end of the latest one.
	sweeper       *provider.SweepingProvider
	providedCount int64
	readers       worker.ReaderPool
}

// stop closes the socket first unless isGraceful, so that no peer is told.
func (n *node) stop(isGraceful bool) (err error) {
	n.cancel()
	if isGraceful {
		for _, connection := range n.host.Network().Conns() {
			_ = connection.Close() // the other side may have closed it
		}
	}
	// A listener logs an error if its socket closes first.
	n.host.Network().(*swarm.Swarm).ListenClose(n.host.Network().ListenAddresses()...)
	err = n.conn.Close()
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func newCID(content world.Content) cid.Cid { return cid.NewCidV1(cid.Raw, world.NewMultihash(content)) }

// findProviders takes an empty result before the timeout as NOT_FOUND, because
// the DHT reports no errors.
func (n *node) findProviders(content world.Content, options world.FindOptions) (result world.FindResult, err error) {
	ctx, cancel := context.WithTimeout(n.context, cmp.Or(options.Timeout, lookup.DefaultTimeout))
	defer cancel()
	for found := range n.router.FindProvidersAsync(ctx, newCID(content), cmp.Or(options.Limit, lookup.DefaultLimit)) {
		if result.FirstProviderTime.IsZero() {
			result.FirstProviderTime = time.Now()
		}
		id, err := identity.ParsePeerID(found.ID.String())
		if err != nil {
			return result, err
		}
		// Leaving the loop cancels the requests in flight, as a caller with enough providers does.
		if result.Providers = append(result.Providers, lookup.Provider{ID: id}); len(result.Providers) == options.Limit {
			break
		}
	}
	result.EndTime = time.Now()
	switch {
	case len(result.Providers) > 0:
		result.Outcome = lookup.Found
	case ctx.Err() == nil:
		result.Outcome = lookup.NotFound
	default:
		result.Outcome = lookup.Unavailable
	}
	return result, nil
}
